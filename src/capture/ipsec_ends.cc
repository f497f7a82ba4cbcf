#include "capture/ipsec_ends.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "capture/copy_rules.h"

namespace needlepoint {
namespace {

using Group = std::span<Sighting* const>;
using Doubt = std::function<void(Sighting&)>;

constexpr Nanos kLongestEspCiphering = kMillisecond;

bool EspMayHold(const Sighting& esp, const Sighting& next) {
  constexpr uint32_t kLeastOverhead = 16, kMostOverhead = 130;
  return next.time - esp.time <= kLongestEspCiphering &&
         next.length + kLeastOverhead <= esp.length && esp.length <= next.length + kMostOverhead;
}

// ESP that only passes through may be followed by a shorter packet too, but not as a rule.
void FindDecrypted(Group sightings, const Doubt& doubt) {
  constexpr int64_t kLeastLead = 3;
  struct Neighbor {
    const Sighting* last_esp = nullptr;
    std::vector<Sighting*> followers;
    int64_t lead = 0;  // Of ESP packets with a follower, over those without.
  };
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Neighbor> neighbors;
  for (Sighting* seen : sightings) {
    if (seen->place.direction != Direction::kIn) continue;
    Neighbor& from = neighbors[{seen->place.interface, seen->place.sender}];
    const Sighting* esp = std::exchange(from.last_esp, nullptr);
    if (seen->carried.is_esp && !seen->place.went_out) {
      from.last_esp = seen;
      --from.lead;
    } else if (esp != nullptr && EspMayHold(*esp, *seen)) {
      from.followers.push_back(seen);
      from.lead += 1 + (seen->time == esp->time ? kLeastLead : 1);
    }
  }
  for (const auto& [link, from] : neighbors) {
    if (from.lead < kLeastLead) continue;
    for (Sighting* seen : from.followers) doubt(*seen);
  }
}

// What leaves is captured behind the queue, where it may have waited.
void FindEncrypted(Group sightings, const Doubt& doubt) {
  const Sighting* stayed = nullptr;  // The last arrival that was not seen to leave.
  for (Sighting* seen : sightings) {
    const Place& place = seen->place;
    if (!seen->carried.is_esp) {
      if (place.direction == Direction::kIn && !place.went_out && place.ttl != 0) stayed = seen;
    } else if (place.direction == Direction::kOut && stayed != nullptr &&
               seen->time - stayed->time <= kLongestForwarding) {
      seen->queue = Queue{.last_fed = stayed->time};
      doubt(*seen);
    }
  }
}

}  // namespace

void FindIpsecEnds(Group sightings, const Doubt& doubt) {
  if (std::ranges::none_of(sightings, [](const Sighting* seen) { return seen->carried.is_esp; })) {
    return;
  }
  FindDecrypted(sightings, doubt);
  FindEncrypted(sightings, doubt);
}

}  // namespace needlepoint
