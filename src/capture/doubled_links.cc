#include "capture/doubled_links.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "capture/copy_rules.h"

namespace needlepoint {
namespace {

using Group = std::span<Sighting* const>;
using FrameAtPlace = std::pair<uint64_t, uint16_t>;

constexpr Nanos kUsualBridging = kMillisecond;     // No sender retries so soon.
constexpr Nanos kUsualRetry = 900 * kMillisecond;  // A second, by a timer that may be early.
constexpr Nanos kQuickestGroupRetry = kMillisecond / 10;
constexpr int64_t kLeastLeadOfFramesSeenAlike = 3;  // Over all other frames.

// The sightings of one frame at one place.
struct Repeats {
  const Sighting* first = nullptr;
  int64_t count = 0;
  Nanos span = 0;
  Nanos pause = 0;  // Since the sender's frame before it.
  bool has_new_content = false;

  // A packet generator sends the same content from many addresses, and repeats itself at its usual
  // pace. What is sent to a group is often sent twice, as nobody acknowledges it.
  bool MayBeBridged() const {
    const Nanos retry = first->Key(Likeness::kDestination) != 0 ? kUsualRetry : kQuickestGroupRetry;
    return count > 1 && count <= kMostSides && span < retry &&
           (has_new_content || 10 * span < pause);
  }
};

// What the frames of a sender, or of an interface, say.
class Tally {
 public:
  void Add(const Repeats& repeats) {
    ++frames_;
    if (repeats.first->is_numbered) {
      lead_of_numbered_pairs_ += repeats.count == 2 && repeats.span <= kUsualBridging ? 1 : -1;
    }
    if (!repeats.MayBeBridged()) return;
    ++by_count_[repeats.count];
    ++(repeats.span > kUsualBridging ? slow_ : quick_);
    sides_ = std::max(sides_, repeats.count);
  }

  // Of how many equal frames one is sure to be no copy; 1 if nothing shows a bridge.
  int64_t OneIn(int64_t least_lead_of_numbered_pairs) const {
    // Frames may pass different numbers of sides. Slow repeats must agree, as retries do not.
    const int64_t alike = std::max(std::ranges::max(by_count_), quick_);
    if (2 * alike - frames_ < kLeastLeadOfFramesSeenAlike) {
      return lead_of_numbered_pairs_ >= least_lead_of_numbered_pairs ? 2 : 1;
    }
    // A slow bridge's copies of a flood may be all that the next window has of it.
    return 2 * slow_ > alike ? INT64_MAX : sides_;
  }

 private:
  int64_t frames_ = 0;
  int64_t lead_of_numbered_pairs_ = 0;
  std::array<int64_t, kMostSides + 1> by_count_ = {};
  int64_t slow_ = 0;
  int64_t quick_ = 0;
  int64_t sides_ = 0;
};

absl::flat_hash_map<FrameAtPlace, Repeats> CountRepeats(Group sightings) {
  absl::flat_hash_map<FrameAtPlace, Repeats> by_frame;
  absl::flat_hash_set<FrameAtPlace> contents;
  absl::flat_hash_map<uint16_t, Nanos> last_new_frame;
  for (const Sighting* seen : sightings) {
    const uint16_t place = seen->place_number;
    if (seen->frame == 0 || seen->place.ttl == 0 || place == kSeveralPlaces) continue;
    Repeats& repeats = by_frame[{seen->frame, place}];
    if (repeats.count++ == 0) {
      repeats.first = seen;
      repeats.has_new_content = contents.insert({seen->content, place}).second;
      repeats.pause = seen->time - std::exchange(last_new_frame[place], seen->time);
    }
    repeats.span = seen->time - repeats.first->time;
  }
  return by_frame;
}

// Tally::OneIn, for the interfaces that may show a bridge.
absl::flat_hash_map<uint64_t, int64_t> DoublingInterfaces(Group sightings) {
  absl::flat_hash_map<Place, Tally> by_sender;
  absl::flat_hash_map<uint64_t, Tally> by_interface;
  for (const auto& [frame, repeats] : CountRepeats(sightings)) {
    Place place = repeats.first->place;
    place.ttl = 0;  // A bridge is blind to it, and small groups of frames agree by chance.
    by_sender[place].Add(repeats);
    by_interface[place.interface].Add(repeats);
  }
  absl::flat_hash_map<uint64_t, int64_t> interfaces;
  for (const auto& [place, tally] : by_sender) {
    // One pair is a sign only if there is little else.
    const int64_t one_in = std::max(tally.OneIn(2), by_interface[place.interface].OneIn(1));
    if (one_in > 1) interfaces[place.interface] = std::max(interfaces[place.interface], one_in);
  }
  return interfaces;
}

}  // namespace

void FindDoubled(Group sightings, const std::function<void(Sighting&)>& doubt) {
  const absl::flat_hash_map<uint64_t, int64_t> interfaces = DoublingInterfaces(sightings);
  if (interfaces.empty()) return;
  struct Run {
    Nanos last = 0;
    int64_t since_counted = 0;  // With the one that counted.
  };
  absl::flat_hash_map<FrameAtPlace, Run> runs;
  for (Sighting* seen : sightings) {
    const auto one_in = interfaces.find(seen->place.interface);
    if (one_in == interfaces.end()) continue;
    const auto [at, is_new] = runs.try_emplace({seen->Key(Likeness::kPacket), seen->place_number});
    Run& run = at->second;
    if (!is_new && run.since_counted < one_in->second &&
        seen->time - run.last <= kLongestForwarding) {
      doubt(*seen);
    }
    run = {seen->time, seen->fate == Fate::kCounts ? 1 : run.since_counted + 1};
  }
}

}  // namespace needlepoint
