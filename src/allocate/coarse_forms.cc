#include "allocate/coarse_forms.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "allocate/bands.h"
#include "allocate/tuple_prices.h"
#include "split/expressions.h"

namespace needlepoint::allocate {
namespace {

constexpr double kCoarsestKeyShare = 0.25;  // Of the leaf's volume.
constexpr double kLeastSaving = 0.25;       // Of tuples or cells, for a step to be worth taking.

// The part of a leaf's volume that lies in the keys near any one bound, taking their sizes to fall
// off as one over their rank.
constexpr double kShareNearBound = 0.1;

bool CanLead(const Tap& tap, const AllocatedQuery& query) {
  const auto is_bag = [&](const bounds::Leaf& leaf) { return leaf.tap == tap.id && leaf.bag; };
  return !tap.source.shape.keys.empty() && std::ranges::none_of(query.split.leaves, is_bag);
}

// The leader, or in a query that has none, the tap with most to read. Null if none can lead.
Tap* ChooseLeadingTap(std::vector<Tap>& taps, const AllocatedQuery& query) {
  Tap* dearest = nullptr;
  for (Tap& tap : taps) {
    if (tap.role == Role::kLeader) return &tap;
    if (!query.coarse || !CanLead(tap, query)) continue;
    if (dearest == nullptr || tap.load.key_sightings > dearest->load.key_sightings) dearest = &tap;
  }
  return dearest;
}

void Raise(Tap& tap, int64_t own_bound, uint8_t coarseness, const Network& network) {
  Load& load = tap.load;
  const bool led = tap.role == Role::kLeader;
  const double own = led ? static_cast<double>(std::max(tap.threshold, own_bound))
                         : load.volume / std::max(load.keys, 1.0);
  const double least = 4 * std::max(own, 1.0);
  const double most = std::max(least, kCoarsestKeyShare * load.volume);
  const double bound =
      coarseness == kCoarsest ? most : std::min(most, std::ldexp(least, 2 * (coarseness - 1)));
  tap.role = Role::kLeader;
  tap.threshold = std::llround(std::min(bound, 0x1p61));
  const double rows = led ? load.rows * own / bound : kShareNearBound * load.volume / bound;
  load.heavy_keys = led ? load.heavy_keys * own / bound : std::min(load.keys, kPinReach * rows);
  load.rows = std::min(rows, load.keys);
  load.listed.reset();
  load.row_sightings =
      load.rows *
      Sightings(PacketsAtThreshold(tap) / PacketsPerSighting(tap.source.shape), network);
}

int64_t NeededCells(const AllocatedQuery& query) {
  int64_t cells = 0;
  for (const Tap& tap : query.taps) cells += tap.need.cells;
  return cells;
}

bool Saves(int64_t before, int64_t after) {
  return static_cast<double>(after) <= (1 - kLeastSaving) * static_cast<double>(before);
}

}  // namespace

std::vector<Tap> SetQuietBound(AllocatedQuery& query, const Network& network) {
  if (HasBands(query)) {
    std::vector<Tap> taps;
    ChangeEachBand(query,
                   [&](AllocatedQuery& band) { taps.push_back(SetQuietBound(band, network)[0]); });
    return taps;
  }
  std::vector<Tap> taps = query.taps;
  Tap* leader = ChooseLeadingTap(taps, query);
  const uint32_t index = leader != nullptr ? MainLeafOf(*leader, query) : 0;
  for (bounds::Leaf& leaf : query.split.leaves) leaf.threshold.reset();
  if (leader == nullptr) return taps;
  std::optional<int64_t> bound = bounds::QuietBound(query.split, index, leader->measure);
  if (query.coarse) {
    for (Tap& tap : taps) {
      if (&tap != leader && tap.source.shape.keys == leader->source.shape.keys &&
          CanLead(tap, query)) {
        tap.role = Role::kFollower;
      }
    }
    Raise(*leader, bound.value_or(0), query.coarseness, network);
    bound = leader->threshold;
  }
  if (bound) query.split.leaves[index].threshold = {leader->measure, *bound};
  return taps;
}

std::vector<AllocatedQuery> CoarserForms(AllocatedQuery query, const Network& network) {
  std::vector<AllocatedQuery> forms = {query};
  query.live_tuples.reset();
  while (query.coarseness++ < kCoarsest) {
    Size(query, network);
    for (Tap& tap : query.taps) tap.parts = std::min(tap.parts, PartsFor(tap, network));
    const AllocatedQuery& finer = forms.back();
    if (query.coarseness == kCoarsest || Saves(finer.expected_tuples, query.expected_tuples) ||
        Saves(NeededCells(finer), NeededCells(query))) {
      forms.push_back(query);
    }
  }
  return forms;
}

bool KeepsThreshold(const AllocatedQuery& query) {
  return query.coarse && query.fallback && LeaderOf(query) != nullptr;
}

bounds::SplitQuery WithOwnThreshold(const AllocatedQuery& query) {
  bounds::SplitQuery split = query.split;
  for (const Tap& tap : query.taps) {
    if (tap.role != Role::kLeader) continue;
    const uint32_t index = MainLeafOf(tap, query);
    split.leaves[index].threshold.reset();
    if (const std::optional<int64_t> bound = bounds::QuietBound(split, index, tap.measure))
      split.leaves[index].threshold = {tap.measure, *bound};
  }
  return split;
}

std::string WhatItCatches(const AllocatedQuery& query) {
  for (size_t i = 0; i < query.split.leaves.size(); ++i) {
    const bounds::Leaf& leaf = query.split.leaves[i];
    const auto& threshold = query.fallback ? (*query.fallback)[i] : leaf.threshold;
    if (!threshold) continue;
    const program::Table& shape = std::ranges::find(query.taps, leaf.tap, &Tap::id)->source.shape;
    const bool distinct = shape.kind == program::TableKind::kDistinct;
    return fmt::format(
        "it still catches the keys whose {} is over {}{}",
        distinct ? "distinct count" : split::NameOf(shape.measures[threshold->measure]),
        threshold->value,
        HasBands(query) ? " in its lowest band of thresholds, and over more in the others" : "");
  }
  return fmt::format("it still reads {} tuples a window, and bounds the rest", query.reservation);
}

}  // namespace needlepoint::allocate
