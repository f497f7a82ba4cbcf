#include "node/restart_link.h"

#include <poll.h>
#include <sys/socket.h>

#include <boost/endian/conversion.hpp>

#include "base/proto.h"
#include "net/connection.h"
#include "net/trace_clock.h"

namespace needlepoint::node {

absl::StatusOr<std::string> restart::DescribePlace(const deploy::ClusterFile& file,
                                                   uint32_t index) {
  const deploy::SwitchEntry& entry = file.switches[index];
  if (std::ranges::any_of(entry.Interfaces(), &LiveInterface::xdp)) {
    return BadInput("two processes cannot read an interface that has `xdp`");
  }
  return fmt::format("address {}, site '{}' and cluster {}", entry.address.ToString(),
                     file.SiteOf(entry), file.id);
}

void RestartLink::Send(const restart::Message& message) {
  if (!is_open() || unsent_.size() > net::kMaxMessageBytes) return Close();
  net::AppendFrame(unsent_, proto::Encode(message));
  Flush();
}

// A failure shows in reading.
void RestartLink::Flush() {
  if (unsent_.empty()) return;
  const ssize_t sent = send(number(), unsent_.data(), unsent_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent > 0) unsent_.erase(0, sent);
}

bool RestartLink::ReadUpTo(size_t bytes) {
  std::array<char, 16'384> chunk;
  while (frame_.size() < bytes) {
    const ssize_t got =
        recv(number(), chunk.data(), std::min(chunk.size(), bytes - frame_.size()), MSG_DONTWAIT);
    if (got == 0 || (got < 0 && errno != EAGAIN)) Close();
    if (got <= 0) return false;
    frame_.append(chunk.data(), got);
  }
  return true;
}

std::optional<restart::Message> RestartLink::Receive(Nanos patience) {
  constexpr size_t kHeader = sizeof(uint32_t);
  const auto length = [this] {
    return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(frame_.data()));
  };
  for (const Nanos began = net::SteadyNow(); is_open();) {
    Flush();
    if (ReadUpTo(kHeader) && ReadUpTo(kHeader + length())) {
      auto message = proto::Decode<restart::Message>(std::string_view(frame_).substr(kHeader));
      frame_.clear();
      if (message.ok()) return *std::move(message);
      Close();
    }
    const Nanos left = std::min(patience - (net::SteadyNow() - began), kSecond);
    if (left <= 0 || !is_open()) break;
    pollfd awaited{number(), static_cast<int16_t>(unsent_.empty() ? POLLIN : POLLIN | POLLOUT)};
    poll(&awaited, 1, static_cast<int>(left / kMillisecond) + 1);
  }
  return std::nullopt;
}

}  // namespace needlepoint::node
