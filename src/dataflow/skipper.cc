#include "dataflow/skipper.h"

#include <algorithm>
#include <array>

namespace needlepoint::dataflow {
namespace {

// Cells are flooded if they hold this many times their calm load, or this part of the quiet bound.
constexpr double kFloodFactor = 2;
constexpr double kFloodFactorWhileSkipping = 1.25;
constexpr double kFloodedShare = 0.5;
constexpr double kFloodedShareWithNoHistory = 0.25;

// The list takes at most this part of the quiet bound.
constexpr int64_t kListDivisor = 2;

// A hot element adds this much to the mean cell, against the one that skipping it adds to a bound.
constexpr double kHotPairsPerCell = 4;
// And it has at least this part of what it would have in a full list of equal elements.
constexpr double kHotShare = 1.0 / 8;

// Switches that are asked at once send many of the same elements, so the busiest go first.
constexpr std::array<size_t, 4> kSwitchesByRound = {2, 16, ~size_t{0}, ~size_t{0}};

}  // namespace

int64_t MostSkips(const pipeline::Table& table, int64_t quiet) {
  return std::min<int64_t>(quiet / kListDivisor, table.skip_entries);
}

Skipper::Skipper(const ViewMap& map, pipeline::Ask& blank, size_t switches, Lessons last)
    : map_(map),
      blank_(blank),
      last_(last),
      switches_(map.table().skip_entries > 0 ? switches : 0),
      uncounted_(std::ssize(map.table().common_elements)) {}

bool Skipper::Absorb(uint32_t s, const pipeline::Ask& ask, const pipeline::Section& section) {
  if (switches_.empty()) return false;
  AtSwitch& at = switches_[s];
  if (const auto& summary = section.summary ? section.summary : ask.usual) {
    at.heard = true;
    const uint64_t pairs = summary->cell_volume != pipeline::kUnbounded
                               ? summary->cell_volume
                               : summary->spills_wanted << std::ranges::max(map_.shifts());
    at.pairs = static_cast<double>(pairs) * Cells() / map_.CellsIn(ask.slices);
  }
  for (const pipeline::Key& element : section.hot) {
    if (std::ssize(hot_) < most_hot_ && is_hot_.insert(element).second) hot_.push_back(element);
  }
  if (ask.hot) at.drained = section.hot.size() < ask.hot->limit;
  if (!section.skipped) return false;
  at.hits = static_cast<double>(section.skipped->hits);
  // Lists that differ may have no element in common, so their sizes add up.
  if (!lists_.insert(section.skipped->hash).second) return false;
  uncounted_ += section.skipped->elements;
  if (lists_.size() == 1) blank_.known_skips = section.skipped->hash;
  return true;
}

// One part of a divided run chooses for all.
bool Skipper::Chooses() const {
  return !switches_.empty() && (blank_.slices & pipeline::SliceOf(0)) != 0;
}

double Skipper::Sum(double AtSwitch::*part) const {
  double sum = 0;
  for (const AtSwitch& at : switches_) sum += at.*part;
  return sum;
}

bool Skipper::IsFlooded(int64_t quiet) const {
  const double share = Load() / static_cast<double>(quiet);
  if (!last_.calm_load) return share > kFloodedShareWithNoHistory;
  const double factor = lists_.empty() ? kFloodFactor : kFloodFactorWhileSkipping;
  return share > kFloodedShare || Load() > std::max(factor * *last_.calm_load, kHotPairsPerCell);
}

void Skipper::Seek(int64_t quiet, std::span<const uint32_t> askable, RoundBuilder& round) {
  if (!Chooses() || rounds_ == std::ssize(kSwitchesByRound)) return;
  most_hot_ = MostSkips(map_.table(), quiet);
  const int64_t lacking = most_hot_ - std::ssize(hot_);
  if (lacking <= 0 || (rounds_ == 0 && lists_.size() < 2 && !IsFlooded(quiet))) return;

  const auto volume = [&](uint32_t s) { return switches_[s].pairs + switches_[s].hits; };
  std::vector<uint32_t> due(askable.begin(), askable.end());
  std::erase_if(due, [&](uint32_t s) { return switches_[s].drained; });
  std::ranges::stable_sort(due, std::greater(), volume);
  // Half of the room is left for the answer. An ask takes a header besides its elements.
  const int64_t room = round.room() / 2;
  due.resize(std::min<size_t>({due.size(), kSwitchesByRound[rounds_],
                               static_cast<size_t>(std::max<int64_t>(room, 0)) / 2}));
  if (due.empty()) return;

  const double all = std::max(1.0, Sum(&AtSwitch::pairs) + Sum(&AtSwitch::hits));
  const double least =
      std::max(kHotPairsPerCell * Cells(), kHotShare * all / static_cast<double>(most_hot_));
  const int64_t limit = std::min(lacking, room / std::ssize(due) - 1);
  for (const uint32_t s : due) {
    pipeline::Ask* ask = round.Buy(s, blank_, limit);
    if (ask == nullptr || round.rehearsal()) continue;
    const double share = std::max(volume(s) / all, 1 / static_cast<double>(switches_.size()));
    ask->hot = {static_cast<uint64_t>(least * share), static_cast<uint32_t>(limit), hot_};
  }
  if (!round.rehearsal()) ++rounds_;
}

std::optional<std::vector<pipeline::Key>> Skipper::NewList() const {
  if (!hot_.empty()) return hot_;
  // The flood is over once the skipped pairs would not flood the cells.
  const bool idle = Sum(&AtSwitch::hits) <= (kFloodFactor - 1) * Sum(&AtSwitch::pairs);
  return Chooses() && !lists_.empty() && idle ? std::optional(hot_) : std::nullopt;
}

Skipper::Lessons Skipper::Learn(int64_t quiet) const {
  if (switches_.empty()) return {};
  // Growth that no few elements explain is here to stay.
  const bool spread = rounds_ > 0 && hot_.empty();
  const bool calm =
      std::ranges::all_of(switches_, &AtSwitch::heard) && (spread || !IsFlooded(quiet));
  return {calm ? Load() : last_.calm_load, lists_.size() == 1 ? uncounted_ : 0};
}

}  // namespace needlepoint::dataflow
