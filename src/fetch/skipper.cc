#include "fetch/skipper.h"

#include <algorithm>
#include <array>

namespace needlepoint::fetch {
namespace {

// Cells are flooded if they hold this many times their calm load.
constexpr double kFloodFactor = 2;
constexpr double kFloodFactorWhileSkipping = 1.25;
// Parts of the quiet bound, in the mean cell.
constexpr double kHopelessShare = 0.75;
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

int64_t MostSkips(const program::Table& table, int64_t quiet) {
  return std::min<int64_t>(quiet / kListDivisor, table.skip_entries);
}

Skipper::Skipper(const ViewMap& map, program::Ask& blank, size_t switches, Lessons last)
    : map_(map),
      blank_(blank),
      last_(last),
      switches_(map.table().skip_entries > 0 ? switches : 0),
      uncounted_(std::ssize(map.table().common_elements)) {}

bool Skipper::Absorb(uint32_t s, const program::Ask& ask, const program::Section& section) {
  if (!switches_.empty()) NoteLoad(s, ask, section);
  // A switch that has missed a plan may skip though this table cannot, and the ask may have been
  // another reader's.
  const std::optional<program::Skipped>& list = section.skipped ? section.skipped : ask.known_skips;
  return list && AllowFor(*list);
}

void Skipper::NoteLoad(uint32_t s, const program::Ask& ask, const program::Section& section) {
  AtSwitch& at = switches_[s];
  if (const auto& summary = section.summary ? section.summary : ask.usual) {
    at.heard = true;
    const uint64_t pairs = summary->cell_volume != program::kUnbounded
                               ? summary->cell_volume
                               : summary->spills_wanted << std::ranges::max(map_.shifts());
    at.pairs = static_cast<double>(pairs) * Cells() / map_.CellsIn(ask.slices);
  }
  for (const program::Key& element : section.hot) {
    if (is_hot_.insert(element).second) hot_.push_back(element);
  }
  if (ask.hot) at.drained = section.hot.size() < ask.hot->limit;
  if (section.skipped) at.hits = static_cast<double>(section.skipped->hits);
}

// Lists that differ may have no element in common, so their sizes add up.
bool Skipper::AllowFor(const program::Skipped& list) {
  if (!lists_.insert(list.hash).second) return false;
  uncounted_ += list.elements;
  if (!blank_.known_skips) blank_.known_skips = list;
  return true;
}

// One part of a divided run chooses for all.
bool Skipper::Chooses() const {
  return !switches_.empty() && (blank_.slices & program::SliceOf(0)) != 0;
}

double Skipper::Sum(double AtSwitch::*part) const {
  double sum = 0;
  for (const AtSwitch& at : switches_) sum += at.*part;
  return sum;
}

Skipper::Fill Skipper::FillOfCells(int64_t quiet) const {
  if (switches_.empty()) return Fill::kUnknown;
  const double share = Load() / static_cast<double>(std::max<int64_t>(quiet, 1));
  const double factor = lists_.empty() ? kFloodFactor : kFloodFactorWhileSkipping;
  const bool leapt = last_.calm_load
                         ? Load() > std::max(factor * *last_.calm_load, kHotPairsPerCell)
                         : share > kFloodedShareWithNoHistory;
  if (share > kHopelessShare) return Fill::kHopeless;
  return leapt ? Fill::kFlooded : Fill::kUsual;
}

bool Skipper::Seeks(int64_t quiet, std::span<const uint32_t> askable) const {
  const int64_t most = MostSkips(map_.table(), quiet);
  if (!Chooses() || rounds_ == std::ssize(kSwitchesByRound) || std::ssize(hot_) >= most ||
      std::ranges::all_of(askable, [&](uint32_t s) { return switches_[s].drained; })) {
    return false;
  }
  const bool untidy = lists_.size() > 1 || (!lists_.empty() && uncounted_ > most);
  return rounds_ > 0 || untidy || FillOfCells(quiet) >= Fill::kFlooded;
}

void Skipper::Seek(int64_t quiet, std::span<const uint32_t> askable, RoundBuilder& round) {
  if (!Seeks(quiet, askable)) return;
  const int64_t most = MostSkips(map_.table(), quiet);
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
      std::max(kHotPairsPerCell * Cells(), kHotShare * all / static_cast<double>(most));
  const int64_t limit = std::min(most - std::ssize(hot_), room / std::ssize(due) - 1);
  for (const uint32_t s : due) {
    program::Ask* ask = round.Buy(s, blank_, limit);
    if (ask == nullptr || round.rehearsal()) continue;
    const double share = std::max(volume(s) / all, 1 / static_cast<double>(switches_.size()));
    ask->hot = {static_cast<uint64_t>(least * share), static_cast<uint32_t>(limit), hot_};
  }
  if (!round.rehearsal()) ++rounds_;
}

void Skipper::AddTo(program::Focus& focus, int64_t quiet, std::span<const uint32_t> askable) const {
  if (!Chooses()) return;
  if (!hot_.empty()) {
    focus.skips = hot_;
    focus.skips->resize(std::min(std::ssize(hot_), MostSkips(map_.table(), quiet)));
    // A search that was cut short may have missed some that the switches already skip.
    focus.adds_skips = Seeks(quiet, askable);
  } else if (!lists_.empty() &&
             Sum(&AtSwitch::hits) <= (kFloodFactor - 1) * Sum(&AtSwitch::pairs)) {
    focus.skips.emplace();  // What is skipped would no longer flood the cells.
  }
}

Skipper::Lessons Skipper::Learn(int64_t quiet, bool exact) const {
  if (switches_.empty()) return {};
  // Growth that does no harm, or that no few elements explain, is here to stay.
  const bool stays = hot_.empty() && (exact || rounds_ > 0);
  const bool flooded = !stays && FillOfCells(quiet) != Fill::kUsual;
  const bool measured = !flooded && std::ranges::all_of(switches_, &AtSwitch::heard);
  return {measured ? Load() : last_.calm_load, lists_.size() == 1 ? uncounted_ : 0, flooded};
}

}  // namespace needlepoint::fetch
