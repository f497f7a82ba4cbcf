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
  Add(hash, Seen{{HashBytes(print.FurtherBytes(), hash), static_cast<uint8_t>(ip->hops_left),
                  static_cast<uint16_t>(time / kMillisecond)}});
}

void TransitSample::Add(const TransitSample& other) {
  for (const auto& [hash, seen] : other.lowest_) Add(hash, seen);
}

void TransitSample::Add(uint64_t hash, const Seen& seen) {
  const auto [known, is_new] = lowest_.try_emplace(hash, seen);
  known->second.recurs |= !is_new;
  if (lowest_.size() > kMostPackets) lowest_.erase(std::prev(lowest_.end()));
}

std::vector<uint64_t> TransitSample::Marks() const {
  std::vector<uint64_t> marks;
  for (const auto& [hash, seen] : lowest_) {
    if (!seen.recurs) marks.push_back(seen.mark.Pack());
  }
  return marks;
}

}  // namespace needlepoint
