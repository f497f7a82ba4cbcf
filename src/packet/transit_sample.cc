#include "packet/transit_sample.h"

#include <algorithm>

#include "packet/fingerprint.h"

namespace needlepoint {

void TransitSample::Add(Nanos time, const Frame& frame) {
  const std::optional<IpView> ip = IpView::Of(frame);
  if (!ip || std::ranges::count(core_ports_, frame.in_port) > 0) return;
  const Fingerprint print(*ip);
  // An application may send a datagram again by another way.
  if (!(ip->protocol == kProtoTcp ? print.IsNumbered() : print.HasIdentification())) return;
  const uint64_t hash = Mix(Mix(seed_, print.Key()), ip->Flow());
  if (lowest_.size() == kMostPackets && hash > lowest_.rbegin()->first) return;
  const auto millisecond = static_cast<uint16_t>(time / kMillisecond);
  Add(hash, Seen{{HashBytes(print.FurtherBytes(), hash), static_cast<uint8_t>(ip->hops_left),
                  millisecond},
                 millisecond});
}

void TransitSample::Add(const TransitSample& other) {
  for (const auto& [hash, seen] : other.lowest_) Add(hash, seen);
}

void TransitSample::Add(uint64_t hash, const Seen& seen) {
  const auto [known, is_new] = lowest_.try_emplace(hash, seen);
  if (!is_new) {
    known->second.last_millisecond = seen.last_millisecond;
    known->second.times += seen.times;
  }
  if (lowest_.size() > kMostPackets) lowest_.erase(std::prev(lowest_.end()));
}

std::vector<uint64_t> TransitSample::Marks() const {
  std::vector<uint64_t> marks;
  for (const auto& [hash, seen] : lowest_) {
    if (seen.times <= 2) marks.push_back(seen.mark.Pack());
    if (seen.times == 2)
      marks.push_back(
          PacketMark{seen.mark.hash, seen.mark.hops_left, seen.last_millisecond}.Pack());
  }
  return marks;
}

}  // namespace needlepoint
