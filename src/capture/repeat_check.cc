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

bool IsAllZero(std::string_view bytes) { return bytes.find_first_not_of('\0') == bytes.npos; }

// What routing and translation leave of an IP packet. Nothing if it has no identification, sequence
// number or payload: such packets are equal by chance, as in generated traffic.
std::optional<uint64_t> RepeatKey(std::string_view ip, bool v4) {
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
  return HashBytes(kind, HashBytes(numbers, header));
}

}  // namespace

// Samples are let go only here, so a capture in time order has each window judged whole.
void RepeatCheck::Enter(Window window) {
  if (samples_.size() >= kMostHeldSamples) CountTwins();
  window_ = window;
  taken_here_ = &taken_[window];
}

void RepeatCheck::Take(const Frame& frame, Nanos time) {
  const Unwrapped found = Unwrap(frame);
  const bool v4 = found.type == kEtherIpv4;
  if (!v4 && found.type != kEtherIpv6) return;
  if (!found.rest.Captured(v4 ? kIpv4HeaderBytes : kIpv6HeaderBytes)) return;
  ++*taken_here_;
  if (const auto key = RepeatKey(found.rest.bytes, v4)) samples_.push_back({window_, *key, time});
}

void RepeatCheck::CountTwins() {
  std::ranges::sort(samples_);
  for (auto first = samples_.begin(), end = first; first != samples_.end(); first = end) {
    end = std::find_if(first, samples_.end(), [&](const Sample& sample) {
      return sample.window != first->window || sample.key != first->key;
    });
    if (end - first < 2 || end - first > kMostFramesOfTwin) continue;
    if (end[-1].time - first->time > kLongestTwin) continue;
    ++twins_;
    if (twin_keys_.size() < kFewestDifferentTwins) twin_keys_.insert(first->key);
    with_twins_.insert(first->window);
  }
  samples_.clear();
}

std::set<Window> RepeatCheck::Finish() {
  CountTwins();
  uint64_t frames = 0;
  for (const auto& [window, taken] : taken_) frames += taken;
  if (twin_keys_.size() < kFewestDifferentTwins || twins_ * kMostFramesPerTwin < frames) return {};
  return with_twins_;
}

}  // namespace needlepoint
