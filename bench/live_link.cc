// The two ends of a virtual link, for bench/live_rate.py.
//
//   live_link send INTERFACE SCENARIO short|whole RATE SECONDS CORE...
//   live_link read INTERFACE SECONDS
//
// `send` sends a scenario's frames from each core, at most RATE a second in all. `read` is the
// least that a reader can do: it looks at each frame's address. Both print how many frames there
// were.
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>

#include <atomic>
#include <span>
#include <thread>

#include "base/hash.h"
#include "live/live_source.h"
#include "live/packet_socket.h"
#include "live/receive_ring.h"
#include "packet/frame_writer.h"
#include "traffic/scenario.h"

namespace needlepoint {
namespace {

constexpr size_t kBurst = 32;
constexpr size_t kFrames = kBurst * 8'192;
constexpr uint32_t kShortFrameBytes = 80;
constexpr uint32_t kLongestFrameBytes = 1'514;

// To 198.18.0.0/15 or 2001:db8::/32. FastNetMon counts only a few networks, which it must be told.
Packet Readdress(const Packet& generated) {
  Packet packet = generated;
  uint32_t& destination = packet.words[kDstWord];
  destination =
      packet.Has(Field::kIpv6Src) ? 0x20010db8 : 0xc6120000 | (Mix(destination) & 0x1ffff);
  return packet;
}

absl::StatusOr<std::vector<std::string>> MakeFrames(const std::string& path, uint32_t most_bytes) {
  NP_ASSIGN_OR_RETURN(const auto scenario, traffic::Scenario::Load(path));
  const Traffic traffic = scenario->traffic();
  NP_ASSIGN_OR_RETURN(const Lanes lanes, traffic.open(0));
  const auto batch = std::make_unique<PacketBatch>();
  std::vector<std::string> frames;
  for (Window window = traffic.timeline.AtOrAfter(0); window != kNever;
       window = traffic.timeline.AtOrAfter(window + 1)) {
    for (const auto& lane : lanes) {
      while (lane->Read((window + 1) * traffic.window_length, *batch).ok() && batch->size > 0) {
        for (uint32_t i = 0; i < batch->size; ++i) {
          const uint32_t bytes = batch->packets[i].Bits(Field::kFrameLen);
          if (bytes > most_bytes) continue;
          frames.emplace_back(WriteFrame(Readdress(batch->packets[i]), batch->Payload(i)))
              .resize(bytes);
          if (frames.size() == kFrames) return frames;
        }
      }
    }
  }
  return BadInput("{} has too few packets at its first switch", path);
}

int64_t SendFrames(int link, std::vector<std::string>& frames, size_t next, int64_t rate,
                   Nanos end) {
  const Descriptor socket = OpenPacketSocket().value();
  NP_CHECK(SetOption(socket, PACKET_QDISC_BYPASS, 1) && Bind(socket, 0, link));
  std::array<iovec, kBurst> pieces = {};
  std::array<mmsghdr, kBurst> burst = {};
  int64_t sent = 0;
  for (Nanos due = 0, now = SystemNow(); now < end; now = SystemNow()) {
    if (now < due) continue;
    for (size_t i = 0; i < kBurst; ++i) {
      std::string& frame = frames[next++ % frames.size()];
      pieces[i] = {frame.data(), frame.size()};
      burst[i].msg_hdr = {.msg_iov = &pieces[i], .msg_iovlen = 1};
    }
    sent += std::max(0, sendmmsg(socket.number(), burst.data(), kBurst, 0));
    due = std::max(due, now - 20 * kMillisecond) + Nanos{kBurst} * kSecond / rate;
  }
  return sent;
}

int Number(const std::string& word) {
  int number = 0;
  NP_CHECK(absl::SimpleAtoi(word, &number));
  return number;
}

absl::StatusOr<int64_t> Send(int link, const std::vector<std::string>& words) {
  NP_ASSIGN_OR_RETURN(auto frames, MakeFrames(words[3], words[4] == "short" ? kShortFrameBytes
                                                                            : kLongestFrameBytes));
  const std::span cores = std::span(words).subspan(7);
  const int64_t rate = std::max<int64_t>(1, Number(words[5]) / std::ssize(cores));
  const Nanos end = SystemNow() + Number(words[6]) * kSecond;
  std::atomic<int64_t> sent = 0;
  std::vector<std::jthread> threads(cores.size());
  for (size_t i = 0; i < cores.size(); ++i) {
    threads[i] = std::jthread([&, i] {
      cpu_set_t core = {};
      CPU_SET(Number(cores[i]), &core);
      NP_CHECK(sched_setaffinity(0, sizeof(core), &core) == 0);
      sent += SendFrames(link, frames, i * kFrames / cores.size(), rate, end);
    });
  }
  threads.clear();
  return sent.load();
}

absl::StatusOr<int64_t> ReadFrames(int link, Nanos end) {
  constexpr size_t kDestinationAt = 30;
  NP_ASSIGN_OR_RETURN(const FrameQueues rings, OpenRings(link, Link::kEthernet, 1));
  FrameQueue& ring = *rings[0];
  int64_t frames = 0;
  for (pollfd readable = {ring.socket(), POLLIN}; SystemNow() < end; poll(&readable, 1, 100)) {
    for (; const FrameQueue::Received* received = ring.Peek(); ring.Advance()) {
      [[maybe_unused]] const volatile char address = received->frame.bytes.at(kDestinationAt);
      ++frames;
    }
  }
  return frames;
}

absl::StatusOr<int64_t> Run(const std::vector<std::string>& words) {
  const int link = words.size() > 3 ? static_cast<int>(if_nametoindex(words[2].c_str())) : 0;
  if (link > 0 && words[1] == "send" && words.size() > 7) return Send(link, words);
  if (link > 0 && words[1] == "read")
    return ReadFrames(link, SystemNow() + Number(words[3]) * kSecond);
  return BadInput("the usage is at the top of bench/live_link.cc");
}

}  // namespace
}  // namespace needlepoint

int main(int count, char** words) {
  const absl::StatusOr<int64_t> frames = needlepoint::Run({words, words + count});
  if (!frames.ok()) {
    fmt::print(stderr, "{}\n", std::string(frames.status().message()));
    return 2;
  }
  fmt::print("{}\n", *frames);
}
