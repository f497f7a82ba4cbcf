#include "capture/sealed_links.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "capture/copy_rules.h"

namespace needlepoint {
namespace {

constexpr uint32_t kLeastOverhead = 16, kMostOverhead = 160;
constexpr uint32_t kFullBytes = 1'280;  // Longer ones may have been merged or split on one side.
constexpr int64_t kMostPacketsPerMatch = 3;

uint32_t SizeClass(uint32_t length) { return std::min(length, kFullBytes) / 16; }

// The unreadable packets. Each holds at most one packet of a link, unless offload has merged it.
class OuterPackets {
 public:
  void Add(const Sighting& seen) {
    const Direction own = seen.place.direction;
    for (const Direction way : {Direction::kUnknown, Direction::kIn, Direction::kOut}) {
      if (way != own && way != Direction::kUnknown && own != Direction::kUnknown) continue;
      std::vector<Nanos>& times = times_[{way, SizeClass(seen.length)}];
      times.insert(times.end(), std::max(seen.length / kFullBytes, 1U), seen.time);
    }
  }

  // Uses up one that may hold `inner`, if there is one.
  bool Match(const Sighting& inner) {
    const uint32_t last = SizeClass(inner.length + kMostOverhead);
    for (uint32_t size = SizeClass(inner.length + kLeastOverhead); size <= last; ++size) {
      const auto found = times_.find({inner.place.direction, size});
      if (found == times_.end()) continue;
      const std::vector<Nanos>& times = found->second;
      ptrdiff_t& used = used_[{LinkIdOf(inner.place), size}];
      const auto next =
          std::lower_bound(times.begin() + used, times.end(), inner.time - kLongestForwarding);
      if (next == times.end() || *next > inner.time + kLongestForwarding) continue;
      used = next - times.begin() + 1;
      return true;
    }
    return false;
  }

 private:
  absl::flat_hash_map<std::pair<Direction, uint32_t>, std::vector<Nanos>> times_;
  absl::flat_hash_map<std::pair<LinkId, uint32_t>, ptrdiff_t> used_;
};

}  // namespace

absl::flat_hash_set<LinkId> FindSealedLinks(std::span<Sighting* const> sightings,
                                            const absl::flat_hash_set<const Sighting*>& explained) {
  // An interface that looks like Ethernet needs more of a sign than that there is UDP elsewhere.
  OuterPackets any, open_vpn;
  absl::flat_hash_set<LinkId> below_open_vpn;
  const bool has_tunnel_device =
      std::ranges::any_of(sightings, [](const Sighting* seen) { return seen->place.is_tunnel; });
  for (const Sighting* seen : sightings) {
    if (seen->carried.key == 0 || seen->carried.clue != Clue::kNone || seen->place.went_out ||
        seen->IsLikeItsOriginal()) {
      continue;
    }
    if (has_tunnel_device) any.Add(*seen);
    if (!seen->carried.is_open_vpn) continue;
    open_vpn.Add(*seen);
    below_open_vpn.insert(LinkIdOf(seen->place));
  }
  if (!has_tunnel_device && below_open_vpn.empty()) return {};

  absl::flat_hash_map<LinkId, int64_t> leads;
  for (const Sighting* seen : sightings) {
    const LinkId link = LinkIdOf(seen->place);
    if (explained.contains(seen) || below_open_vpn.contains(link)) continue;
    leads[link] += (seen->place.is_tunnel ? any : open_vpn).Match(*seen) ? kMostPacketsPerMatch : 0;
    --leads[link];
  }
  absl::flat_hash_set<LinkId> links;
  for (const auto& [link, lead] : leads) {
    if (lead < 0) continue;
    links.insert(link);
    // Most of what goes the other way may wait in a queue, or be dropped there.
    const auto& [interface, is_tunnel, direction] = link;
    if (direction == Direction::kIn) links.insert({interface, is_tunnel, Direction::kOut});
  }
  return links;
}

}  // namespace needlepoint
