#include "capture/repeat_check.h"

#include <algorithm>

#include "base/hash.h"
#include "packet/link_layer.h"

namespace needlepoint {
namespace {

// A twin is a key that occurs two to four times, in this long. A flood repeats more often, and a
// retransmission later.
constexpr ptrdiff_t kMostFramesOfTwin = 4;
constexpr Nanos kLongestTwin = kMillisecond;
// A generator that sends a few of one packet in every window makes twins too, but all alike.
constexpr size_t kFewestDifferentTwins = 8;
constexpr uint64_t kMostFramesPerTwin = 20;
constexpr size_t kMostHeldSamples = 1 << 16;
constexpr size_t kFurtherBytes = 64;  // Enough to reach the numbers of a packet in a tunnel.

bool IsAllZero(std::string_view bytes) { return bytes.find_first_not_of('\0') == bytes.npos; }

struct Fingerprint {
  uint64_t key = 0;
  std::string_view further;
};

// What routing and translation leave of an IP packet. Nothing if it has no identification, sequence
// number or payload: such packets are equal by chance, as in generated traffic.
std::optional<Fingerprint> FingerprintOf(std::string_view ip, bool v4) {
  const uint32_t protocol = Load8(ip, v4 ? 9 : 6);
  const size_t header_bytes = v4 ? (Load8(ip, 0) & 0xf) * 4 : kIpv6HeaderBytes;
  const size_t length = v4 ? Load16(ip, 2) : kIpv6HeaderBytes + Load16(ip, 4);
  const uint32_t identification_and_fragment = v4 ? Load32(ip, 4) : 0;
  const std::string_view rest = After(ip.substr(0, length), header_bytes);
  const bool tcp = protocol == kProtoTcp;
  const std::string_view numbers = tcp ? After(rest, 4).substr(0, 8) : After(rest, 8).substr(0, 12);
  // Some senders give all their packets the identification 0 or 1.
  if (identification_and_fragment >> 16 <= 1 && IsAllZero(numbers)) return std::nullopt;
  // TCP's flags and window, or a type and code.
  const std::string_view kind =
      tcp ? After(rest, 12).substr(0, 4) : rest.substr(0, protocol == kProtoUdp ? 0 : 2);
  const uint64_t header = Mix(length << 8 | protocol, identification_and_fragment);
  // A router may lower the segment size among a SYN's options.
  const bool is_syn = tcp && kind.size() > 1 && (Load8(kind, 1) & 0x02) != 0;
  return Fingerprint{HashBytes(kind, HashBytes(numbers, header)),
                     After(rest, 20).substr(0, is_syn ? 0 : kFurtherBytes)};
}

}  // namespace

// Samples are let go only here, so a capture in time order has each window judged whole.
void RepeatCheck::Enter(Window window) {
  if (samples_.size() >= kMostHeldSamples) CountTwins();
  window_ = window;
  taken_here_ = &taken_[window];
}

bool RepeatCheck::Take(const Frame& frame, Nanos time) {
  const Unwrapped found = Unwrap(frame);
  const bool v4 = found.type == kEtherIpv4;
  if (!v4 && found.type != kEtherIpv6) return false;
  if (!found.rest.Captured(v4 ? kIpv4HeaderBytes : kIpv6HeaderBytes)) return false;
  if (const auto print = FingerprintOf(found.rest.bytes, v4)) {
    samples_.push_back({window_, print->key, time, std::string(print->further)});
  }
  return true;
}

bool RepeatCheck::IsTwin(std::span<const Sample> of_one_key) {
  if (std::ssize(of_one_key) > kMostFramesOfTwin) return false;
  if (of_one_key.back().time - of_one_key.front().time > kLongestTwin) return false;
  for (const Sample& a : of_one_key) {
    for (const Sample& b : of_one_key) {
      if (&a != &b && a.further.starts_with(b.further)) return true;
    }
  }
  return false;
}

void RepeatCheck::CountTwins() {
  std::ranges::sort(samples_);
  for (auto first = samples_.begin(), end = first; first != samples_.end(); first = end) {
    end = std::find_if(first, samples_.end(), [&](const Sample& sample) {
      return sample.window != first->window || sample.key != first->key;
    });
    if (!IsTwin({first, end})) continue;
    ++twins_[first->window];
    if (twin_keys_.size() < kFewestDifferentTwins) twin_keys_.insert(first->key);
  }
  samples_.clear();
}

std::set<Window> RepeatCheck::Finish() {
  CountTwins();
  uint64_t frames = 0;
  for (const auto& [window, taken] : taken_) frames += taken[0] + taken[1];
  uint64_t twins = 0;
  bool one_window_shows_it = false;
  std::set<Window> with_twins;
  for (const auto& [window, count] : twins_) {
    twins += count;
    one_window_shows_it |= count * kMostFramesPerTwin >= kFramesPerWindow;
    with_twins.insert(window);
  }
  const bool all_show_it =
      twin_keys_.size() >= kFewestDifferentTwins && twins * kMostFramesPerTwin >= frames;
  return all_show_it || one_window_shows_it ? with_twins : std::set<Window>();
}

}  // namespace needlepoint
