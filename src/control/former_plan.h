// Reads a plan that an earlier release stored. An upgrade takes from it the form and the room that
// each query had: a full cluster got those step by step, and a new plan need not fit.
#pragma once

#include <string_view>

#include "allocate/allocation.h"
#include "control/former_types.h"

namespace needlepoint::control {

// These copy what an upgrade keeps, between a former type and today's, in either direction.

template <typename From, typename To>
void CarryShape(const From& from, To& to) {
  to = {.kind = from.kind,
        .match = from.match,
        .keys = from.keys,
        .measures = from.measures,
        .elements = from.elements,
        .common_elements = from.common_elements,
        .carried = from.carried,
        .route_field = from.route_field,
        .zoom_levels = from.zoom_levels,
        .zoom_key = from.zoom_key,
        .anonymous = from.anonymous,
        .pin_bitmaps = from.pin_bitmaps,
        .skip_entries = from.skip_entries};
}

template <typename From, typename To>
void CarryLoad(const From& from, To& to) {
  to = {.packets = from.packets,
        .volume = from.volume,
        .cell_share = from.cell_share,
        .keys = from.keys,
        .busiest_share = from.busiest_share,
        .busiest_keys = from.busiest_keys,
        .key_sightings = from.key_sightings,
        .heavy_keys = from.heavy_keys,
        .rows = from.rows,
        .row_sightings = from.row_sightings,
        .listed = from.listed,
        .crowding = from.crowding,
        .spills = from.spills,
        .struggled = from.struggled,
        .restless = from.restless,
        .hot = from.hot,
        .small = from.small};
}

template <typename From, typename To>
void CarryRoom(const From& from, To& to) {
  to = {.cells = from.cells,
        .pins = from.pins,
        .cache_slots = from.cache_slots,
        .spills = from.spills,
        .burst = from.burst};
}

template <typename From, typename To>
void CarryTap(const From& from, To& to) {
  to = {.id = from.id,
        .role = static_cast<decltype(to.role)>(from.role),
        .measure = from.measure,
        .threshold = from.threshold,
        .exact_counts = from.exact_counts,
        .origins = from.origins,
        .kept_spare = from.kept_spare,
        .isolated = from.isolated,
        .sample_shift = from.sample_shift,
        .thinning = from.thinning,
        .parts = from.parts,
        .crowded = from.crowded};
  CarryLoad(from.load, to.load);
  CarryRoom(from.need, to.need);
  CarryRoom(from.kept, to.kept);
  CarryRoom(from.want, to.want);
}

// The query is split anew from its text, so only the number of its leaves is kept.
template <typename From, typename To>
void CarryQuery(const From& from, To& to) {
  to = {.name = from.name,
        .version = from.version,
        .text = from.text,
        .first_window = from.first_window,
        .last_window = from.last_window,
        .owner = from.owner,
        .reservation = from.reservation,
        .expected_tuples = from.expected_tuples,
        .coarse = from.coarse,
        .expires = from.expires,
        .coarseness = from.coarseness,
        .live_tuples = from.live_tuples,
        .revised_for = from.revised_for};
  to.split.leaves.resize(from.split.leaves.size());
  for (const auto& tap : from.taps) CarryTap(tap, to.taps.emplace_back());
  if (!from.fallback) return;
  auto& fallback = to.fallback.emplace();
  for (const auto& threshold : *from.fallback) {
    auto& carried = fallback.emplace_back();
    if (threshold) carried.emplace() = {.measure = threshold->measure, .value = threshold->value};
  }
}

// The queries and the cut of a plan, for allocate::Planner::Resume.
absl::StatusOr<allocate::Allocation> DecodeFormerPlan(uint32_t layout,
                                                      std::string_view queries_part);

}  // namespace needlepoint::control
