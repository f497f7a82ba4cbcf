#include "fetch/watches.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "fetch/skipper.h"
#include "program/match.h"

namespace needlepoint::fetch {
namespace {

using program::View;

// A key is worth a pin if one switch has seen this part of the threshold; see also Preview.
constexpr int64_t kCutoffDivisor = 8;

// A leap in a view's pairs is a flood if one switch's adds this part of the threshold to each cell.
constexpr uint64_t kLeapFloodDivisor = 1'024;

constexpr uint32_t kKeysPerPart = 1'024;

std::vector<uint32_t> AllOperands(const program::Table& table) {
  std::vector<uint32_t> operands(table.keys.size());
  std::iota(operands.begin(), operands.end(), 0);
  return operands;
}

// A key that is pinned for one view of some regions is pinned for all.
void AddTarget(Watch::Target target, Watch& watch) {
  for (Watch::Target& other : watch.targets) {
    if (!HaveSameCells(*other.view, *target.view) || other.operands != target.operands) continue;
    if (target.view->pin_quota > other.view->pin_quota) other.view = target.view;
    return;
  }
  watch.targets.push_back(std::move(target));
}

class WatchList {
 public:
  explicit WatchList(const program::Program& program) : program_(program) {
    for (const View& view : program.views) {
      if (view.pin_quota > 0 && TableOf(view).zoom_levels.empty())
        views_[{view.id, view.tap}] = &view;
    }
  }

  void Add(const bounds::SplitQuery& query) {
    for (uint32_t band = 0; band < query.bands.size(); ++band) Add(bounds::BandOf(query, band));
    if (!query.bands.empty()) return;
    const bounds::Leaf* leader = bounds::LeafWithThreshold(query);
    const View* view = leader != nullptr ? ViewOf(*leader) : nullptr;
    if (view == nullptr || leader->threshold->value <= 0) return;
    const auto [measure, threshold] = *leader->threshold;
    if (MostSkips(TableOf(*view), threshold) > 0)
      WatchElements(*view, threshold, all_[{view->table, view->regions, measure, true}]);
    Watch& watch = all_[{view->table, view->regions, measure, false}];
    watch.view = view;
    watch.look = {view->id, measure,
                  std::min<uint64_t>(watch.look.cutoff, threshold / kCutoffDivisor)};
    for (const bounds::Leaf& leaf : query.leaves) {
      const View* own = ViewOf(leaf);
      if (own == nullptr) continue;
      if (leaf.follows && &query.leaves[leaf.follows->leaf] == leader) {
        AddTarget({own, leaf.follows->keys}, watch);
      } else if (TableOf(*own).keys == TableOf(*view).keys) {
        AddTarget({own, AllOperands(TableOf(*own))}, watch);
      }
    }
  }

  std::vector<Watch> Of(Post post) && {
    std::map<uint32_t, const View*> widest;  // By table.
    for (const auto& [place, watch] : all_) {
      const View*& view = widest[watch.view->table];
      if (view == nullptr || watch.view->regions.size() > view->regions.size()) view = watch.view;
    }
    std::vector<Watch> own;
    uint32_t turn = 0;
    for (auto& [place, watch] : all_) {
      program::Look& look = watch.look;
      const uint32_t most =
          look.for_elements ? watch.most_elements : CellsOf(TableOf(*watch.view), *watch.view);
      look.parts = std::clamp(most / kKeysPerPart, 1U, post.count);
      look.part = (post.index + turn++) % post.count;
      if (look.part >= look.parts) continue;
      for (const auto& [table, view] : widest) AddIfCovering(*view, watch);
      own.push_back(std::move(watch));
    }
    return own;
  }

 private:
  const program::Table& TableOf(const View& view) const { return program_.tables[view.table]; }

  const View* ViewOf(const bounds::Leaf& leaf) const {
    const auto found = views_.find({leaf.view, leaf.tap});
    return found != views_.end() && leaf.origins.empty() ? found->second : nullptr;
  }

  // A flood crowds the cells of every table that counts its packets, even where it passes no
  // threshold.
  void AddIfCovering(const View& view, Watch& watch) const {
    const program::Table& table = TableOf(*watch.view);
    const program::Table& other = TableOf(view);
    if (&other != &table && other.keys == table.keys && program::Covers(other.match, table.match))
      AddTarget({&view, AllOperands(table)}, watch);
  }

  // What is skipped for one view of some regions is skipped for all, so the lowest threshold
  // decides.
  void WatchElements(const View& view, int64_t threshold, Watch& watch) const {
    const program::Table& table = TableOf(view);
    const uint64_t cells = CellsOf(table, view);
    const uint64_t cutoff = std::min<uint64_t>(threshold, ~0U) * cells / kLeapFloodDivisor;
    if (cutoff >= watch.look.cutoff) return;
    watch = {.view = &view,
             .look = {.view = view.id, .cutoff = cutoff, .for_elements = true},
             .most_elements = static_cast<uint32_t>(MostSkips(table, threshold))};
  }

  const program::Program& program_;
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, const View*> views_;  // By id and tap.
  // By table, regions, measure, and whether it looks for elements.
  std::map<std::tuple<uint32_t, std::vector<uint32_t>, uint8_t, bool>, Watch> all_;
};

}  // namespace

std::vector<Watch> WatchesOf(const program::Program& program,
                             std::span<const bounds::SplitQuery* const> queries, Post post) {
  WatchList list(program);
  for (const bounds::SplitQuery* query : queries) list.Add(*query);
  return std::move(list).Of(post);
}

}  // namespace needlepoint::fetch
