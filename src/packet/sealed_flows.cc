#include "packet/sealed_flows.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

namespace needlepoint {
namespace {

using Group = std::span<Sighting* const>;

constexpr Nanos kLongestCiphering = 5 * kMillisecond;
constexpr size_t kMostRecordsBetween = 16;
constexpr int64_t kMostPadding = 15;
constexpr double kEnoughBits = 40;  // Chance gives as many once in 2^40 tries.
constexpr size_t kMostRemembered = 100'000;

// A tunnel's own interface shows nothing else there.
bool IsExit(const Lane& lane) {
  const auto& [interface, is_tunnel, direction] = lane.first;
  return is_tunnel && direction == Direction::kIn;
}

// Of two packets, whatever their lengths.
bool MayHold(const Sighting& outer, const Sighting& inner) {
  if (inner.place.ttl == 0 || inner.carried.is_esp) return false;
  // Another rule may have left out this side of a tunnel in UDP or ESP, and one side must stay.
  const bool in_tcp = outer.Key(Likeness::kStream) != 0;
  if (in_tcp ? !inner.place.is_tunnel : inner.fate != Fate::kCounts) return false;
  if (outer.carried.is_esp) return true;
  // An answer may be longer than its question by a fixed amount, as may what a proxy passes on.
  const auto is_outer_end = [&](Likeness end) {
    return inner.Key(end) == outer.Key(Likeness::kSource) ||
           inner.Key(end) == outer.Key(Likeness::kDestination);
  };
  return !is_outer_end(Likeness::kSource) && !is_outer_end(Likeness::kDestination) &&
         LaneOf(inner.place) != LaneOf(outer.place);
}

int64_t Overhead(const Sighting& outer, const Sighting& inner) {
  return int64_t{outer.length} - inner.length;
}

// Calls visit(inner) for the packets on one side of `outer`, nearest first, until it gives true.
template <typename Visit>
void VisitNear(Group sightings, size_t outer, bool later, Visit visit) {
  const Sighting& seen = *sightings[outer];
  if (seen.place.direction == (later ? Direction::kOut : Direction::kIn)) return;
  const size_t count = std::min(kMostRecordsBetween, later ? sightings.size() - 1 - outer : outer);
  for (size_t step = 1; step <= count; ++step) {
    const Sighting& inner = *sightings[later ? outer + step : outer - step];
    if (std::abs(inner.time - seen.time) > kLongestCiphering) return;
    if (MayHold(seen, inner) && visit(inner)) return;
  }
}

}  // namespace

std::optional<SealedFlows::Guess> SealedFlows::GuessFor(Group sightings, size_t outer) {
  const Sighting& seen = *sightings[outer];
  std::optional<Guess> guess;
  Nanos nearest = kNever;
  for (const bool later : {true, false}) {
    VisitNear(sightings, outer, later, [&](const Sighting& inner) {
      const int64_t overhead = Overhead(seen, inner);
      if (!MayBeOverhead(overhead, seen.is_ipv6)) return false;
      if (const Nanos apart = std::abs(inner.time - seen.time); apart < nearest) {
        nearest = apart;
        guess = {LaneOf(inner.place), later, overhead};
      }
      return true;
    });
  }
  return guess;
}

// A sequential test of likelihood. A tunnel's packet has a neighbour of the guessed length at least
// half of the time, and any other packet as often as that length is common on the lane.
bool SealedFlows::Weigh(Group sightings, size_t outer, Suspect& suspect) {
  constexpr size_t kNeighbors = 2;
  const Guess& guess = suspect.guess;
  const int64_t length = sightings[outer]->length - guess.overhead;
  absl::InlinedVector<uint32_t, kNeighbors> neighbors;
  VisitNear(sightings, outer, guess.inner_is_later, [&](const Sighting& inner) {
    if (LaneOf(inner.place) == guess.inner) neighbors.push_back(inner.length);
    return neighbors.size() == kNeighbors;
  });
  const Lengths& lane = lengths_[guess.inner];
  const auto usual = std::span(lane.last).first(std::min(lane.count, lane.last.size()));
  bool holds = false;
  for (const bool padded : {false, true}) {
    Evidence& evidence = suspect.evidence[padded];
    const int64_t slack = padded ? kMostPadding : 0;
    const auto within = [&](int64_t bytes) {
      return [=](int64_t other) { return std::abs(other - length) <= bytes; };
    };
    const bool fits = std::ranges::any_of(neighbors, within(slack));
    // Two flows of steady lengths may keep in step by chance.
    if (std::ranges::none_of(evidence.last_lengths, within(2 * slack))) {
      std::shift_right(evidence.last_lengths.begin(), evidence.last_lengths.end(), 1);
      evidence.last_lengths[0] = length;
      const double chance = static_cast<double>(neighbors.size() *
                                                (1 + std::ranges::count_if(usual, within(slack)))) /
                            static_cast<double>(1 + usual.size());
      evidence.bits = std::max(0.0, evidence.bits - 1 - (fits ? std::log2(chance) : 0));
    }
    holds |= fits || evidence.bits > 0;
  }
  return holds;
}

void SealedFlows::Examine(Group sightings, size_t outer) {
  const Flow flow = FlowOf(*sightings[outer]);
  if (tunnels_.contains(flow)) return;
  const auto found = suspects_.find(flow);
  if (found == suspects_.end() || !Weigh(sightings, outer, found->second)) {
    if (const std::optional<Guess> guess = GuessFor(sightings, outer)) suspects_[flow] = {*guess};
    return;
  }
  const auto& [exact, padded] = found->second.evidence;
  if (std::max(exact.bits, padded.bits) < kEnoughBits) return;
  const Guess& guess = found->second.guess;
  // What comes by a core port never counts, so leaving that side out would change nothing.
  const bool has_exit =
      guess.inner_is_later && (IsExit(guess.inner) || sightings[outer]->place.is_core);
  tunnels_[flow] = has_exit;
  if (has_exit) exits_.insert(guess.inner);
}

void SealedFlows::Learn(Group sightings) {
  const bool has_tunnel_device =
      std::ranges::any_of(sightings, [](const Sighting* seen) { return seen->place.is_tunnel; });
  for (size_t i = 0; i < sightings.size(); ++i) {
    const Sighting& seen = *sightings[i];
    if (seen.place.ttl == 0) continue;
    if (suspects_.size() >= kMostRemembered) suspects_.clear();
    if (lengths_.size() >= kMostRemembered) lengths_.clear();
    const bool may_be_outer =
        seen.may_be_sealed || (has_tunnel_device && seen.Key(Likeness::kStream) != 0);
    if (may_be_outer && !seen.place.went_out && !seen.IsLikeItsOriginal()) Examine(sightings, i);
    Lengths& lane = lengths_[LaneOf(seen.place)];
    lane.last[lane.count++ % lane.last.size()] = seen.length;
  }
}

bool SealedFlows::Has(const Sighting& seen) const {
  const auto tunnel = tunnels_.find(FlowOf(seen));
  return (tunnel != tunnels_.end() && !tunnel->second) || exits_.contains(LaneOf(seen.place));
}

}  // namespace needlepoint
