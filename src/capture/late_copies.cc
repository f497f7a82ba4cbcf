#include "capture/late_copies.h"

#include <algorithm>

#include "capture/copy_rules.h"

namespace needlepoint {

void LateCopies::Add(const Sighting& seen, const std::function<void(const Sighting&)>& doubt) {
  const uint64_t packet = seen.Key(Likeness::kPacket);
  if (packet == 0 || seen.place.ttl == 0) return;  // Link protocols repeat themselves.
  for (const Generation& generation : generations_) {
    const auto found = generation.by_packet.find(packet);
    if (found == generation.by_packet.end()) continue;
    for (const Kept& kept : found->second) {
      const Sighting earlier = {kept.time, kept.record, generation.places[kept.place]};
      if (MayBeLateCopy(seen, earlier)) doubt(earlier);
      if (MayBeLateCopy(earlier, seen)) doubt(seen);
    }
  }
  Keep(packet, seen);
}

void LateCopies::Keep(uint64_t packet, const Sighting& seen) {
  constexpr size_t kMostOfAPacket = 32;
  constexpr ptrdiff_t kMostAtAPlace = 8;  // More than a sender retries.
  Generation& newer = generations_[0];
  if (newer.size == kRemembered) generations_[1] = std::exchange(newer, {});
  auto& kept = newer.by_packet[packet];
  if (kept.size() == kMostOfAPacket) return;
  const auto [number, is_new] = newer.place_numbers.try_emplace(seen.place, newer.places.size());
  if (is_new) newer.places.push_back(seen.place);
  if (std::ranges::count(kept, number->second, &Kept::place) == kMostAtAPlace) return;
  kept.push_back({seen.time, seen.record, number->second});
  ++newer.size;
}

}  // namespace needlepoint
