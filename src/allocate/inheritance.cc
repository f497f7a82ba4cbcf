#include "allocate/inheritance.h"

#include <algorithm>
#include <utility>

namespace needlepoint::allocate {
namespace {

// A tap that counts what the running version's does has its measured load, and what it keeps.
void InheritRoom(const AllocatedQuery& running, const Network& network, AllocatedQuery& next) {
  const auto predecessor = [&](const Tap& tap) -> const Tap* {
    const auto old = std::ranges::find(running.taps, tap.id, &Tap::id);
    const bool alike =
        old != running.taps.end() && old->role == tap.role && old->measure == tap.measure;
    return alike && old->load.IsLive() ? &*old : nullptr;
  };
  if (std::ranges::none_of(next.taps, predecessor)) return;
  const std::vector<Tap> trained = next.taps;
  for (Tap& tap : next.taps) {
    const Tap* old = predecessor(tap);
    if (old == nullptr) continue;
    const Load own = std::exchange(tap.load, old->load);
    // These depend on the threshold.
    tap.load.listed = own.listed;
    for (const auto part : {&Load::heavy_keys, &Load::rows, &Load::row_sightings})
      tap.load.*part = std::max(tap.load.*part, own.*part);
    tap.crowded = old->crowded;
    tap.kept = old->kept;
    tap.kept_spare = old->kept_spare;
    tap.parts = std::max(tap.parts, old->parts);
  }
  Size(next, network);
  // The running version's needs may have had no room to grow with its load.
  for (size_t i = 0; i < trained.size(); ++i) {
    const Tap* old = predecessor(trained[i]);
    for (const auto part : kRoomParts) {
      int64_t& need = next.taps[i].need.*part;
      need = std::min(need, std::max(trained[i].need.*part, old != nullptr ? old->need.*part : 0));
    }
  }
}

}  // namespace

void Inherit(const AllocatedQuery& running, const Network& network, AllocatedQuery& next) {
  InheritRoom(running, network, next);
  const auto carried = [&](int64_t tuples) {
    const int64_t all = tuples + std::max<int64_t>(0, next.trained_tuples - running.trained_tuples);
    return tuples > running.trained_tuples ? all : std::min(all, next.trained_tuples);
  };
  next.reservation = carried(running.reservation);
  next.expected_tuples = carried(running.expected_tuples);
  next.most_reserved = running.most_reserved;
  next.on_trial = running.on_trial;
}

}  // namespace needlepoint::allocate
