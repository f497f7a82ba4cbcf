#include "capture/sealed_flows.h"

#include <algorithm>
#include <utility>

namespace needlepoint {
namespace {

using Group = std::span<Sighting* const>;

constexpr Nanos kLongestCiphering = 5 * kMillisecond;
constexpr size_t kMostRecordsBetween = 256;
constexpr size_t kNearestRecords = 16;
constexpr size_t kMostLanes = 16'384;
constexpr size_t kGuessesPerFlow = 4;  // Take as much memory.
constexpr size_t kMostRemembered = 25'000 * kGuessesPerFlow;

// A tunnel adds at least an IP header.
LengthRange InnerLengths(const Sighting& outer) {
  constexpr int64_t kMostOverhead = 160;
  return {outer.length - kMostOverhead, int64_t{outer.length} - (outer.is_ipv6 ? 40 : 20)};
}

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
  return !is_outer_end(Likeness::kSource) && !is_outer_end(Likeness::kDestination);
}

}  // namespace

void SealedFlows::Enter(Group sightings) {
  for (const Entry& entry : entries_) lanes_[entry.lane].Forget();
  entries_.clear();
  if (lanes_.size() > kMostLanes) {
    lanes_.clear();
    lane_numbers_.clear();
    suspects_ = {};
  }
  for (const Sighting* seen : sightings) {
    if (seen->place.ttl == 0) continue;
    const auto [number, is_new] = lane_numbers_.try_emplace(LaneOf(seen->place), lanes_.size());
    if (is_new) lanes_.emplace_back();
    const uint32_t lane = number->second;
    entries_.push_back({seen->time, seen, lanes_[lane].Append(seen->length), lane, seen->length});
  }
  near_.resize(lanes_.size());
}

LengthEvidence& SealedFlows::EvidenceOn(const LaneFlow& flow) {
  if (remembered_ >= kMostRemembered) {
    suspects_[1] = std::exchange(suspects_[0], {});
    remembered_ = 0;
  }
  const auto [found, is_new] = suspects_[0].try_emplace(flow);
  if (is_new) {
    if (auto older = suspects_[1].extract(flow)) found->second = std::move(older.mapped());
    remembered_ += kGuessesPerFlow + found->second.guesses();
  }
  return found->second;
}

const Sighting* SealedFlows::FindInner(size_t outer, bool later, LengthEvidence& evidence) {
  const Sighting& seen = *entries_[outer].seen;
  if (seen.place.direction == (later ? Direction::kOut : Direction::kIn)) return nullptr;
  const auto at = [&](size_t step) { return &entries_[later ? outer + step : outer - step]; };
  const size_t most = std::min(evidence.NeedsWideSearch() ? kMostRecordsBetween : kNearestRecords,
                               later ? entries_.size() - 1 - outer : outer);
  const LengthRange lengths = InnerLengths(seen);
  candidates_.clear();
  size_t steps = 0;
  while (steps < most && std::abs(at(steps + 1)->time - seen.time) <= kLongestCiphering) {
    const Entry* inner = at(++steps);
    // Only IPsec shows both sides on one lane.
    if (inner->lane == entries_[outer].lane && !seen.carried.is_esp) continue;
    Neighbors& near = near_[inner->lane];
    if (near.lane == nullptr) {
      near = {&lanes_[inner->lane], inner->lane, later, inner->position, inner->position + 1};
    }
    (later ? near.end : near.first) = inner->position + later;
    if (lengths.Has(inner->length)) candidates_.push_back(inner);
  }
  const auto found = std::ranges::find_if(candidates_, [&](const Entry* inner) {
    return MayHold(seen, *inner->seen) &&
           evidence.Weigh(near_[inner->lane], inner->position, inner->length);
  });
  for (; steps > 0; --steps) near_[at(steps)->lane].lane = nullptr;
  return found == candidates_.end() ? nullptr : (*found)->seen;
}

void SealedFlows::Examine(size_t outer) {
  const Sighting& seen = *entries_[outer].seen;
  const LaneFlow flow = FlowOf(seen);
  if (tunnels_.contains(flow)) return;
  LengthEvidence& evidence = EvidenceOn(flow);
  const size_t guesses = evidence.guesses();
  if (!evidence.Start(seen.length)) return;
  for (const bool later : {true, false}) {
    const Sighting* inner = FindInner(outer, later, evidence);
    if (inner == nullptr) continue;
    // What comes by a core port never counts, so leaving that side out would change nothing.
    const bool has_exit = later && (IsExit(LaneOf(inner->place)) || seen.place.is_core);
    tunnels_[flow] = has_exit;
    if (has_exit) exits_.insert(LaneOf(inner->place));
    return;
  }
  remembered_ = remembered_ + evidence.guesses() - guesses;
}

void SealedFlows::Learn(Group sightings) {
  const bool has_tunnel_device =
      std::ranges::any_of(sightings, [](const Sighting* seen) { return seen->place.is_tunnel; });
  Enter(sightings);
  for (size_t i = 0; i < entries_.size(); ++i) {
    const Sighting& seen = *entries_[i].seen;
    const bool may_be_outer =
        seen.may_be_sealed || (has_tunnel_device && seen.Key(Likeness::kStream) != 0);
    if (may_be_outer && !seen.place.went_out && !seen.IsLikeItsOriginal()) Examine(i);
    lanes_[entries_[i].lane].Count(seen.length);
  }
}

bool SealedFlows::Has(const Sighting& seen) const {
  const auto tunnel = tunnels_.find(FlowOf(seen));
  return (tunnel != tunnels_.end() && !tunnel->second) || exits_.contains(LaneOf(seen.place));
}

}  // namespace needlepoint
