#include "dataflow/lookout.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "dataflow/skipper.h"
#include "pipeline/key.h"

namespace needlepoint::dataflow {
namespace {

using pipeline::View;

// A key is worth a pin if one switch has seen this part of the threshold; see also Preview.
constexpr int64_t kCutoffDivisor = 8;

// A leap in a view's pairs is a flood if one switch's adds this part of the threshold to each cell.
constexpr uint64_t kFloodDivisor = 256;

constexpr uint32_t kKeysPerPart = 1'024;
constexpr uint32_t kFirstSightings = 2;  // From each switch.

// Switches see the same flood, so each round asks only 2^kWideningBits times as many as the last.
constexpr int kWideningBits = 2;
constexpr int kMostRounds = 4;

std::vector<uint32_t> AllOperands(const pipeline::Table& table) {
  std::vector<uint32_t> operands(table.keys.size());
  std::iota(operands.begin(), operands.end(), 0);
  return operands;
}

uint32_t CellsOf(const View& view, const pipeline::Program& program) {
  uint32_t cells = 0;
  for (const uint32_t region : view.regions)
    cells += program.tables[view.table].regions[region].cells;
  return cells;
}

// True only if every packet that passes `narrow` passes `wide`.
bool Covers(const pipeline::Match& wide, const pipeline::Match& narrow) {
  return std::ranges::all_of(narrow, [&](const pipeline::Rule& rule) {
    const auto is_in_rule = [&](const pipeline::Test& test) {
      return std::ranges::count(rule, test) > 0;
    };
    return std::ranges::any_of(
        wide, [&](const pipeline::Rule& other) { return std::ranges::all_of(other, is_in_rule); });
  });
}

}  // namespace

Lookout::Lookout(const pipeline::Program& program, std::span<const SplitQuery* const> queries,
                 Window window, std::vector<uint32_t> switches, Post post)
    : program_(program), window_(window), switches_(std::move(switches)) {
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, const View*> views;
  for (const View& view : program.views) {
    if (view.pin_quota > 0 && program.tables[view.table].zoom_levels.empty())
      views[{view.id, view.tap}] = &view;
  }
  const auto view_of = [&](const Leaf& leaf) -> const View* {
    const auto found = views.find({leaf.view, leaf.tap});
    return found != views.end() && leaf.origins.empty() ? found->second : nullptr;
  };
  std::map<std::tuple<uint32_t, std::vector<uint32_t>, uint8_t, bool>, Watch> all;
  for (const SplitQuery* query : queries) {
    const auto leader =
        std::ranges::find_if(query->leaves, [](auto& leaf) { return leaf.threshold.has_value(); });
    const View* view = leader != query->leaves.end() ? view_of(*leader) : nullptr;
    if (view == nullptr || leader->threshold->value <= 0) continue;
    const auto [measure, threshold] = *leader->threshold;
    if (MostSkips(program.tables[view->table], threshold) > 0)
      WatchElements(*view, threshold, all[{view->table, view->regions, measure, true}]);
    Watch& watch = all[{view->table, view->regions, measure, false}];
    watch.view = view;
    watch.look = {view->id, measure,
                  std::min<uint64_t>(watch.look.cutoff, threshold / kCutoffDivisor)};
    const std::vector<pipeline::Operand>& keys = program.tables[view->table].keys;
    for (const Leaf& leaf : query->leaves) {
      const View* own = view_of(leaf);
      if (own == nullptr) continue;
      if (leaf.follows && &query->leaves[leaf.follows->leaf] == &*leader) {
        AddTarget({own, leaf.follows->keys}, watch);
      } else if (program.tables[own->table].keys == keys) {
        AddTarget({own, AllOperands(program.tables[own->table])}, watch);
      }
    }
  }
  // A flood crowds the cells of every table that counts its packets, even where it passes no
  // threshold.
  std::map<uint32_t, const View*> widest;  // By table.
  for (const auto& [place, watch] : all) {
    const View*& view = widest[watch.view->table];
    if (view == nullptr || watch.view->regions.size() > view->regions.size()) view = watch.view;
  }
  uint32_t turn = 0;
  for (auto& [place, watch] : all) {
    pipeline::Look& look = watch.look;
    const uint32_t most = look.for_elements ? watch.most_elements : CellsOf(*watch.view, program);
    look.parts = std::clamp(most / kKeysPerPart, 1U, post.count);
    look.part = (post.index + turn++) % post.count;
    if (look.part >= look.parts) continue;
    const pipeline::Table& table = program.tables[watch.view->table];
    for (const auto& [index, view] : widest) {
      const pipeline::Table& other = program.tables[index];
      if (&other != &table && other.keys == table.keys && Covers(other.match, table.match))
        AddTarget({view, AllOperands(table)}, watch);
    }
    watches_.push_back(std::move(watch));
  }
}

// What is skipped for one view of some regions is skipped for all, so the lowest threshold decides.
void Lookout::WatchElements(const View& view, int64_t threshold, Watch& watch) const {
  const pipeline::Table& table = program_.tables[view.table];
  const uint64_t cells = CellsOf(view, program_);
  const uint64_t cutoff = std::min<uint64_t>(threshold, ~0U) * cells / kFloodDivisor;
  if (cutoff >= watch.look.cutoff) return;
  watch = {.view = &view,
           .look = {.view = view.id, .cutoff = cutoff, .for_elements = true},
           .most_elements = static_cast<uint32_t>(MostSkips(table, threshold))};
}

// A key that is pinned for one view of some regions is pinned for all.
void Lookout::AddTarget(Target target, Watch& watch) {
  for (Target& other : watch.targets) {
    if (other.view->table != target.view->table || other.view->regions != target.view->regions ||
        other.operands != target.operands) {
      continue;
    }
    if (target.view->pin_quota > other.view->pin_quota) other.view = target.view;
    return;
  }
  watch.targets.push_back(std::move(target));
}

std::vector<std::pair<uint32_t, pipeline::Ask>> Lookout::Next(int64_t room) {
  std::vector<std::pair<uint32_t, pipeline::Ask>> asks;
  if (watches_.empty() || rounds_ == kMostRounds) return asks;
  pipeline::Ask ask{.window = window_, .limit = kFirstSightings};
  for (const Watch& watch : watches_) ask.looks.push_back(watch.look);
  if (rounds_++ == 0) {
    for (const uint32_t s : switches_) asks.emplace_back(s, ask);
    return asks;
  }
  std::ranges::sort(withheld_);
  for (int64_t left = 1 << kWideningBits * (rounds_ - 2); left > 0 && !withheld_.empty(); --left) {
    const auto [sightings, s] = withheld_.back();
    ask.limit = std::clamp<int64_t>(room / std::min(left, std::ssize(withheld_)) - 2, 0, sightings);
    if (ask.limit == 0) continue;
    withheld_.pop_back();
    room -= ask.limit + 2;
    asks.emplace_back(s, ask);
  }
  return asks;
}

void Lookout::Absorb(uint32_t switch_index, const pipeline::Section& section) {
  for (const auto& [index, key] : section.sightings) {
    if (index >= watches_.size()) continue;
    Watch& watch = watches_[index];
    const pipeline::Table& table = program_.tables[watch.view->table];
    const bool fits =
        key.size() == pipeline::WordsOf(watch.look.for_elements ? table.elements : table.keys);
    if (fits && watch.seen.insert(key).second) watch.look.known.push_back(key);
  }
  if (section.withheld) withheld_.emplace_back(section.withheld->entries, switch_index);
}

std::vector<pipeline::Focus> Lookout::Focus() const {
  std::vector<pipeline::Focus> all;
  for (const Watch& watch : watches_) {
    if (watch.seen.empty()) continue;
    if (watch.look.for_elements) {
      std::vector<pipeline::Key> skips = watch.look.known;
      skips.resize(std::min<size_t>(skips.size(), watch.most_elements / watch.look.parts));
      all.push_back({.tap = watch.view->tap, .skips = std::move(skips), .adds_skips = true});
      continue;
    }
    const std::vector<pipeline::Operand>& from = program_.tables[watch.view->table].keys;
    for (const auto& [view, operands] : watch.targets) {
      pipeline::Focus& focus = all.emplace_back(pipeline::Focus{.tap = view->tap});
      for (const pipeline::Key& key : watch.look.known) {
        if (auto own = pipeline::ConvertKey(from, key, program_.tables[view->table].keys, operands))
          focus.pins.push_back(*std::move(own));
      }
    }
  }
  return all;
}

}  // namespace needlepoint::dataflow
