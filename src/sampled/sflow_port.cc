#include "sampled/sflow_port.h"

#include <linux/filter.h>
#include <poll.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <cstring>
#include <mutex>
#include <thread>

#include "base/file.h"
#include "net/trace_clock.h"
#include "sampled/exporter.h"

namespace needlepoint::sampled {
namespace {

namespace ip = boost::asio::ip;

constexpr int kSocketBufferBytes = 32 << 20;
constexpr int kDatagramsAtOnce = 64;
constexpr size_t kLongestDatagram = 16'384;  // More than a jumbo frame holds.
constexpr int kMostReadsInTurn = 1'024;
constexpr int kStopCheckMilliseconds = 100;
// Waking up costs more than a datagram does, so they are left to gather: for as long as this many
// bytes a second take to fill the socket's buffer, at most.
constexpr int64_t kMostBytesPerSecond = 1'000'000'000;
constexpr Nanos kLongestGathering = 50 * kMillisecond;

ip::address Unmapped(const ip::address& address) {
  const bool mapped = address.is_v6() && address.to_v6().is_v4_mapped();
  return mapped ? ip::make_address_v4(ip::v4_mapped, address.to_v6()) : address;
}

bool Enable(const Descriptor& socket, int option, int value = 1) {
  return setsockopt(socket.number(), SOL_SOCKET, option, &value, sizeof(value)) == 0;
}

absl::StatusOr<Descriptor> BindUdp(const ip::udp::endpoint& own, bool shares) {
  Descriptor bound(socket(own.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!bound.is_open() || !Enable(bound, SO_TIMESTAMPNS) || !Enable(bound, SO_REUSEPORT, shares) ||
      bind(bound.number(), own.data(), own.size()) != 0)
    return SystemError(fmt::format("UDP port {} of {}", own.port(), own.address().to_string()));
  // Only root may exceed net.core.rmem_max. What does not fit shows as a gap.
  if (!Enable(bound, SO_RCVBUFFORCE, kSocketBufferBytes))
    Enable(bound, SO_RCVBUF, kSocketBufferBytes);
  return bound;
}

// It gets what no connected socket takes. On their own address it could take theirs too, so it is
// bound to all, and filters.
absl::StatusOr<Descriptor> BindForStrangers(const ip::udp::endpoint& own) {
  NP_ASSIGN_OR_RETURN(Descriptor bound, BindUdp({own.protocol(), own.port()}, true));
  const bool v6 = own.address().is_v6();
  const std::array<uint8_t, 16> address =
      (v6 ? own.address().to_v6() : ip::make_address_v6(ip::v4_mapped, own.address().to_v4()))
          .to_bytes();
  const std::string words(address.end() - (v6 ? 16 : 4), address.end());
  const uint32_t destination_at = SKF_NET_OFF + (v6 ? 24 : 16);
  std::vector<sock_filter> code;
  for (uint32_t at = 0; at < words.size(); at += 4) {
    code.push_back({BPF_LD | BPF_W | BPF_ABS, 0, 0, destination_at + at});
    code.push_back({BPF_JMP | BPF_JEQ | BPF_K, 1, 0, Load32(words, at)});
    code.push_back({BPF_RET | BPF_K, 0, 0, 0});
  }
  code.push_back({BPF_RET | BPF_K, 0, 0, ~0U});
  const sock_fprog filter = {static_cast<uint16_t>(code.size()), code.data()};
  if (setsockopt(bound.number(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) != 0)
    return SystemError("a socket filter");
  return bound;
}

// Room for what one call receives.
class Inbox {
 public:
  // Calls `take` with the sender, the time of arrival and the bytes of each. Gives how many came.
  int Receive(const Descriptor& socket, const auto& take) {
    for (int i = 0; i < used_; ++i) {
      Slot& slot = slots_[i];
      slot.vector = {slot.bytes.data(), slot.bytes.size()};
      headers_[i].msg_hdr = {slot.sender.data(),  static_cast<socklen_t>(slot.sender.capacity()),
                             &slot.vector,        1,
                             slot.control.data(), slot.control.size()};
    }
    used_ = recvmmsg(socket.number(), headers_.data(), kDatagramsAtOnce, 0, nullptr);
    for (int i = 0; i < used_; ++i) {
      const cmsghdr* stamp = CMSG_FIRSTHDR(&headers_[i].msg_hdr);
      if (stamp == nullptr) continue;
      timespec time;
      std::memcpy(&time, CMSG_DATA(stamp), sizeof(time));
      take(Unmapped(slots_[i].sender.address()), time.tv_sec * kSecond + time.tv_nsec,
           std::string_view(slots_[i].bytes.data(), headers_[i].msg_len));
    }
    return used_;
  }

 private:
  struct Slot {
    ip::udp::endpoint sender;
    iovec vector;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control;
    std::array<char, kLongestDatagram> bytes;
  };
  std::array<Slot, kDatagramsAtOnce> slots_;
  std::array<mmsghdr, kDatagramsAtOnce> headers_ = {};
  int used_ = kDatagramsAtOnce;  // Their headers must be filled in again.
};

class UdpSflowPort final : public SflowPort, public std::enable_shared_from_this<UdpSflowPort> {
 public:
  UdpSflowPort(const Options& options, std::optional<ip::address> own,
               std::vector<Descriptor> sockets)
      : listen_(options.listen.ToString()),
        own_(std::move(own)),
        sockets_(std::move(sockets)),
        exporter_(options.name, options.window_length, options.core_ports,
                  options.unsampled_ports) {
    boost::system::error_code ignored;
    for (const std::string& other : options.other_exporters)
      others_.push_back(Unmapped(ip::make_address(other, ignored)));
    thread_ = std::jthread([this](const std::stop_token& stop) { Run(stop); });
  }

  Lanes OpenLanes() override {
    Lanes lanes;
    lanes.push_back(std::make_unique<Lane>(shared_from_this()));
    return lanes;
  }

  WindowSamples Describe(Window window) override {
    const std::scoped_lock lock(mutex_);
    return exporter_.Describe(window);
  }

  void HoldUnit(bool holds) override {
    const std::scoped_lock lock(mutex_);
    exporter_.HoldUnit(holds);
  }

  std::vector<std::string> Problems() override {
    const std::scoped_lock lock(mutex_);
    std::vector<std::string> problems = exporter_.reports().Recent(net::WallNow());
    std::ranges::move(strangers_.Recent(net::WallNow()), std::back_inserter(problems));
    return problems;
  }

 private:
  class Lane final : public PacketSource {
   public:
    explicit Lane(std::shared_ptr<UdpSflowPort> port) : port_(std::move(port)) {}

    void SkipTo(Nanos time) override {
      const std::scoped_lock lock(port_->mutex_);
      port_->exporter_.SkipTo(time);
    }

    // After a pause of the whole process, the port's thread may not have had its turn yet.
    absl::Status Read(Nanos until, PacketBatch& batch) override {
      if (std::exchange(drained_for_, until) != until) port_->Drain();
      const std::scoped_lock lock(port_->mutex_);
      port_->exporter_.Read(until, batch);
      return absl::OkStatus();
    }

   private:
    const std::shared_ptr<UdpSflowPort> port_;
    Nanos drained_for_ = 0;
  };

  void Run(const std::stop_token& stop) {
    std::vector<pollfd> polled;
    for (const Descriptor& socket : sockets_) polled.push_back({socket.number(), POLLIN});
    int buffer_bytes = 0;
    socklen_t size = sizeof(buffer_bytes);
    getsockopt(sockets_[0].number(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &size);
    const std::chrono::nanoseconds gathering(
        std::min(buffer_bytes * kSecond / kMostBytesPerSecond, kLongestGathering));
    while (!stop.stop_requested()) {
      if (poll(polled.data(), polled.size(), kStopCheckMilliseconds) > 0 && Drain())
        std::this_thread::sleep_for(gathering);
    }
  }

  // False if more may be waiting.
  bool Drain() {
    bool more = true;
    for (int reads = 0; more && reads < kMostReadsInTurn; ++reads) {
      more = false;
      const std::scoped_lock lock(mutex_);
      for (const Descriptor& socket : sockets_)
        more |=
            inbox_.Receive(socket, std::bind_front(&UdpSflowPort::Take, this)) == kDatagramsAtOnce;
    }
    return !more;
  }

  void Take(const ip::address& sender, Nanos time, std::string_view bytes) {
    if (own_ ? sender == *own_ : sender.is_loopback()) return exporter_.Receive(time, bytes);
    if (std::ranges::count(others_, sender) > 0) return;
    const std::string address = sender.to_string();
    strangers_.Add(time, address, [address, this](int64_t times) {
      return fmt::format(
          "{} has sent {} datagram{} to {}, but is no switch's exporter. To count it, add a switch "
          "with `--exporter {}`.",
          address, times, times == 1 ? "" : "s", listen_, address);
    });
  }

  const std::string listen_;
  const std::optional<ip::address> own_;
  std::vector<ip::address> others_;
  const std::vector<Descriptor> sockets_;
  std::mutex mutex_;  // For the next three.
  Inbox inbox_;
  Exporter exporter_;
  Reports strangers_;
  std::jthread thread_;
};

}  // namespace

absl::StatusOr<std::shared_ptr<SflowPort>> SflowPort::Open(const Options& options) {
  boost::asio::io_context io;
  boost::system::error_code error;
  const auto found =
      ip::udp::resolver(io).resolve(options.listen.host, std::to_string(options.listen.port),
                                    ip::udp::resolver::numeric_service, error);
  if (error) return BadInput("cannot look up {}: {}", options.listen.host, error.message());
  const ip::udp::endpoint own = *found.begin();
  std::optional<ip::address> exporter;
  if (!options.exporter.empty()) exporter = Unmapped(ip::make_address(options.exporter, error));
  if (error) return BadInput("the exporter must be an IP address, not '{}'", options.exporter);
  // To connect would fix the address of a socket that listens on all.
  const bool shares = exporter && !own.address().is_unspecified();
  std::vector<Descriptor> sockets;
  NP_ASSIGN_OR_RETURN(sockets.emplace_back(), BindUdp(own, shares));
  if (shares) {
    const ip::udp::endpoint any_port(*exporter, 0);
    if (connect(sockets[0].number(), any_port.data(), any_port.size()) != 0)
      return SystemError(
          fmt::format("a route from {} to {}", options.listen.host, options.exporter));
    NP_ASSIGN_OR_RETURN(sockets.emplace_back(), BindForStrangers(own));
  }
  return std::make_shared<UdpSflowPort>(options, exporter, std::move(sockets));
}

}  // namespace needlepoint::sampled
