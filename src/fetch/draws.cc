#include "fetch/draws.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "fetch/sampling.h"
#include "program/limits.h"

namespace needlepoint::fetch {
namespace {

// Each step draws this root of a half of the step before it. A bound's draws lie within 32 steps.
constexpr double kStepsPerHalving = 4;
constexpr int kDensestStep = 2;

// Where losses leave room for fewer hits, the cell is left in doubt, as most of its keys would be.
constexpr int64_t kFewestClearedHits = 2;

// With more than this part of a view's cells in doubt, listing them all is cheaper.
constexpr double kMostDoubtfulCells = 0.125;

int64_t AddLost(int64_t lost, uint64_t more) {
  constexpr auto kMost = static_cast<uint64_t>(bounds::kMaxPacketsPerWindow);
  return static_cast<int64_t>(std::min(lost + std::min(more, kMost), kMost));
}

}  // namespace

std::optional<uint64_t> DrawLimitFor(int64_t bound, int64_t hits) {
  if (bound <= hits) return std::nullopt;
  const double thinnest =
      std::log2(static_cast<double>(bound) / (kSamplingExponent + static_cast<double>(hits)));
  int step =
      static_cast<int>(kStepsPerHalving * std::min<double>(thinnest + 1, program::kMaxSampleShift));
  for (; step >= kDensestStep; --step) {
    const double halvings = step / kStepsPerHalving;
    if (MostElements(hits, halvings) <= bound)
      return static_cast<uint64_t>(std::exp2(64 - halvings));
  }
  return std::nullopt;
}

double DrawnShare(uint64_t below, int sample_shift) {
  return std::min(1.0, std::ldexp(static_cast<double>(below), sample_shift - 64));
}

// What one finished draw proves about one bound.
class Draws::Judge {
 public:
  Judge(const Answers& answers, const ViewMap& map, int64_t bound)
      : answers_(answers), map_(map), bound_(bound) {}

  bool ClearsView(program::Slices slices) {
    const auto is_thin = [&](int shift) { return MostHits(shift, 0) < kFewestClearedHits; };
    const auto doubtful = std::ranges::count_if(std::views::keys(answers_.lost),
                                                [&](const CellId& id) { return !Clears(id); });
    return answers_.draw.cells.empty() && std::ranges::none_of(map_.shifts(), is_thin) &&
           static_cast<double>(doubtful) <= kMostDoubtfulCells * map_.CellsIn(slices);
  }

  bool Clears(const CellId& cell) { return Clears(cell, {.hits = kFewestClearedHits}); }

  bool Clears(const CellId& cell, const Answers::OfKey& key) {
    const auto found = answers_.lost.find(cell);
    const int64_t lost = key.lost + (found != answers_.lost.end() ? found->second.first : 0);
    return !key.left_out && key.hits <= MostHits(map_.Shift(cell.region), lost);
  }

 private:
  // With losses, the draw bounds the rest of the region's sample, and that bounds the count.
  int64_t MostHits(int shift, int64_t lost) {
    const auto [most, is_new] = most_hits_.try_emplace({shift, lost});
    if (!is_new) return most->second;
    const double halvings = -std::log2(DrawnShare(answers_.draw.below, shift));
    if (lost == 0) return most->second = SampledProvingAtMost(bound_, shift + halvings);
    return most->second =
               SampledProvingAtMost(SampledProvingAtMost(bound_, shift) - lost, halvings);
  }

  const Answers& answers_;
  const ViewMap& map_;
  const int64_t bound_;
  absl::flat_hash_map<std::pair<int, int64_t>, int64_t> most_hits_;
};

// The draw may be another run's.
Draws::Answers& Draws::AnswersTo(const program::Draw& draw) {
  for (Answers& answers : all_) {
    const program::Draw& own = answers.draw;
    if (own.below == draw.below && own.cells == draw.cells && own.known == draw.known &&
        own.of_keys == draw.of_keys)
      return answers;
  }
  Answers& answers = all_.emplace_back();
  answers.draw = draw;
  answers.at.resize(ledger_.sources().size());
  for (const program::Key& key : draw.known) answers.keys[key].left_out = true;
  for (const program::Key& name : draw.cells) {
    if (draw.of_keys) answers.keys.try_emplace(name);
    if (const CellRecord* cell = ledger_.CellNamed(name)) answers.cells.insert(cell->index);
  }
  return answers;
}

void Draws::Absorb(uint32_t s, const program::Ask& ask, const program::Section& section) {
  if (!ask.draw) return;
  slices_ = ask.slices;
  Answers& answers = AnswersTo(*ask.draw);
  Progress::AtSwitch& at = answers.at[s];
  if (ask.draw->from != at.reached) return;  // It would repeat records, or leave a gap.
  const program::Withheld withheld = section.withheld.value_or(program::Withheld{});
  at.reached =
      withheld.drawn > 0 ? std::min(withheld.draw_from, ask.draw->below - 1) : ask.draw->below;
  at.withheld = withheld.drawn;
  at.sent += section.drawn.size();
  records_ += std::ssize(section.drawn);
  answers.tracked_for.reset();
  for (const auto& [key, unspilled, pinned] : section.drawn) {
    if (unspilled == 0 || pinned) {
      Answers::OfKey& of_key = answers.keys[key];
      of_key.hits += unspilled == 0 ? 1 : 0;
      of_key.lost = AddLost(of_key.lost, unspilled);
      continue;
    }
    for (const CellId& cell : ledger_.map().CellsOf(key)) {
      int64_t& lost = answers.lost.try_emplace(cell, 0, key).first->second.first;
      lost = AddLost(lost, unspilled);
    }
  }
}

void Draws::TrackDoubts(const Answers& answers, Judge& judge) {
  std::vector<program::Key> cells;
  for (const auto& [cell, lost] : answers.lost) {
    if (!judge.Clears(cell)) cells.push_back(lost.second);
  }
  std::vector<program::Key> keys;
  for (const auto& [key, of_key] : answers.keys) {
    for (const CellId& cell : ledger_.map().CellsOf(key)) {
      if (judge.Clears(cell) && !judge.Clears(cell, of_key)) keys.push_back(key);
    }
  }
  // The same answers must give the same run.
  std::ranges::sort(cells);
  std::ranges::sort(keys);
  for (const program::Key& name : cells) ledger_.CellNamed(name);
  for (const program::Key& key : keys) ledger_.Track(key);
}

void Draws::Clear(const Answers& answers, Judge& judge, CellRecord& cell) {
  const program::Draw& draw = answers.draw;
  if (!draw.cells.empty() && !answers.cells.contains(cell.index)) return;
  cell.cleared |= !draw.of_keys && judge.Clears(cell.id);
  for (KeyRecord* key : cell.keys) {
    const auto found = answers.keys.find(key->key);
    if (found == answers.keys.end()) {
      key->cleared |= !draw.of_keys && judge.Clears(cell.id, {});
      continue;
    }
    key->cleared |= judge.Clears(cell.id, found->second);
    key->drawn = static_cast<double>(found->second.hits) / DrawnShare(draw.below, 0);
  }
}

void Draws::Settle(const std::vector<bool>& absent, int64_t bound) {
  if (!ledger_.IsDistinct()) return;
  cleared_view_ = false;
  std::vector<std::pair<const Answers*, Judge>> finished;
  for (Answers& answers : all_) {
    const auto is_done = [&](size_t s) { return absent[s] || answers.IsDoneAt(s); };
    if (!std::ranges::all_of(std::views::iota(size_t{0}, absent.size()), is_done)) continue;
    Judge& judge = finished.emplace_back(&answers, Judge(answers, ledger_.map(), bound)).second;
    cleared_view_ |= judge.ClearsView(slices_);
    if (std::exchange(answers.tracked_for, bound) != bound) TrackDoubts(answers, judge);
  }
  for (CellRecord& cell : ledger_.cells()) {
    cell.cleared = false;
    for (KeyRecord* key : cell.keys) key->cleared = false;
    for (auto& [answers, judge] : finished) Clear(*answers, judge, cell);
  }
}

const Draws::Progress* Draws::Of(const CellRecord* cell) const {
  for (const Answers& answers : std::views::reverse(all_)) {
    if (answers.draw.of_keys) continue;
    if (cell != nullptr ? answers.cells.contains(cell->index) : answers.draw.cells.empty())
      return &answers;
  }
  return nullptr;
}

const Draws::Progress* Draws::Of(const KeyRecord& key) const {
  for (const Answers& answers : std::views::reverse(all_)) {
    if (answers.draw.of_keys && answers.keys.contains(key.key)) return &answers;
  }
  return nullptr;
}

}  // namespace needlepoint::fetch
