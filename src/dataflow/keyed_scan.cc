// The first look at a view: splitting the quiet bound into local cutoffs, and listing what is over.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "dataflow/keyed_reader.h"
#include "dataflow/sampling.h"

namespace needlepoint::dataflow {
namespace {

// Of the quiet bound, the part that goes into cutoffs. The rest is room for what switches do list,
// and for standing bounds.
constexpr double kCutoffShare = 0.85;

// The lowest cutoffs list far more than the next ones up. So to bring the mean cutoff towards
// kLowCutoff, they may take up to this much.
constexpr double kMostCutoffShare = 0.95;
constexpr double kLowCutoff = 3;

// Traffic is lumpy, so part of the bound is spread evenly whatever each switch's load.
constexpr double kEvenShare = 0.4;

// With no earlier window to go by, a round of summaries tells where the traffic enters. That pays
// only where an even split would be far off.
constexpr uint32_t kFewestSwitchesToSurvey = 16;

constexpr int64_t kHeavyDivisor = 4;

// A key that cannot have more than this part of the quiet bound gets no row and no pin.
constexpr int64_t kNegligibleDivisor = 8;

// Entries that a first scan makes room for beyond the last window's: at each switch, and in all.
constexpr int64_t kSpareEntries = 6;
constexpr int64_t kSpareEntriesInAll = 1'200;
constexpr int64_t kGuessedEntries = 18;  // At each switch, where there was no last window.

// Entries for one of so many switches, out of what is left of the grant.
int64_t EvenShare(const RoundBuilder& round, size_t switches, int64_t wanted) {
  return std::clamp<int64_t>(round.room() / static_cast<int64_t>(switches) - 1, 1, wanted);
}

}  // namespace

KeyedReader::KeyedReader(const ReaderSetup& setup, const ReadingStyle& style)
    : Reader(setup),
      style_(style),
      ledger_(map_, style.measure, switches(), setup.run->layouts[0].query->ceilings),
      weights_(switches(), 1.0 / switches()),
      standing_(switches()) {
  blank_.measure = style.measure;
  // With no key columns, "any other key" would be this one again.
  if (map_.table().keys.empty()) ledger_.Track({});
  const ReaderHints* hints = setup.hints;
  if (hints != nullptr)
    Weigh([&](uint32_t s) { return hints->At(s).summary.value_or(Summary{}).cell_volume; });
  const bool knows_top = style.top > 0 && hints != nullptr && hints->top_threshold > 0;
  SetQuiet(knows_top ? hints->top_threshold : style.quiet);
  seeks_top_ = style.top > 0 && !knows_top;
  surveys_ = hints == nullptr && setup.summarize && (allowance_ > 0 || !style.scans) &&
             switches() >= kFewestSwitchesToSurvey;

  for (uint32_t s = 0; s < switches() && hints != nullptr && allowance_ > 0; ++s) {
    // After a new layout two may name one cell, which would leave its cutoff unclear.
    absl::flat_hash_set<const CellRecord*> cells;
    for (const ReaderHints::Standing& standing : hints->At(s).standing) {
      const CellRecord* cell = ledger_.CellNamed(standing.cell);
      if (cell != nullptr && standing.cutoff > cutoffs_[s] && cells.insert(cell).second) {
        standing_[s].emplace_back(cell, standing);
      }
    }
  }
}

void KeyedReader::Weigh(const std::function<uint64_t(uint32_t)>& volume_at) {
  double total = 0;
  for (uint32_t s = 0; s < switches(); ++s) total += static_cast<double>(volume_at(s));
  for (uint32_t s = 0; s < switches() && total > 0; ++s) {
    weights_[s] =
        kEvenShare / switches() + (1 - kEvenShare) * static_cast<double>(volume_at(s)) / total;
  }
}

// Rounds so that the shares add up to the total, however small it is.
std::vector<uint64_t> KeyedReader::Shares(uint64_t total,
                                          const std::vector<uint32_t>& among) const {
  if (total < among.size()) {
    // A cutoff of 0 lists everything, so it goes to the switches with least to list.
    std::vector<size_t> order(among.size());
    std::iota(order.begin(), order.end(), 0);
    const auto last = order.begin() + static_cast<std::ptrdiff_t>(total);
    std::ranges::nth_element(order, last, std::greater(),
                             [&](size_t i) { return weights_[among[i]]; });
    std::vector<uint64_t> shares(among.size());
    std::for_each(order.begin(), last, [&](size_t i) { shares[i] = 1; });
    return shares;
  }
  const auto left = static_cast<double>(total - among.size());
  double load = 0;
  for (const uint32_t s : among) load += weights_[s];
  // The rest goes to the switches whose share would be more than that.
  const auto excess = [&](uint32_t s) {
    return std::max(weights_[s] / load * static_cast<double>(total) - 1, 1e-9);
  };
  double all = 0;
  for (const uint32_t s : among) all += excess(s);
  std::vector<uint64_t> shares;
  double weight = 0;
  uint64_t given = 0;
  for (const uint32_t s : among) {
    weight += excess(s);
    const auto due = static_cast<uint64_t>(left * std::min(1.0, weight / all));
    shares.push_back(1 + due - given);
    given = due;
  }
  return shares;
}

void KeyedReader::SetQuiet(std::optional<int64_t> quiet) {
  quiet_ = quiet;
  const auto common = std::ssize(map_.table().common_elements);
  int64_t allowance = kHighest;
  int coarsest = 0;
  for (const int shift : map_.shifts()) {
    const int64_t samples =
        quiet && *quiet >= common ? SampledProvingAtMost(*quiet - common, shift) : -1;
    quiet_by_shift_[shift] = samples;
    allowance = std::min(allowance, std::max<int64_t>(samples, 0) << shift);
    coarsest = std::max(coarsest, shift);
  }
  allowance_ = quiet && style_.local_bounds && !map_.Zooms() ? allowance : 0;

  const auto samples = static_cast<double>(allowance_ >> coarsest);
  const auto total = static_cast<uint64_t>(
      std::clamp(kLowCutoff * switches(), kCutoffShare * samples, kMostCutoffShare * samples));
  std::vector<uint32_t> all(switches());
  std::iota(all.begin(), all.end(), 0);
  cutoffs_ = Shares(total, all);
  for (uint64_t& cutoff : cutoffs_) cutoff <<= coarsest;
}

int64_t KeyedReader::KthWeight() const {
  std::vector<int64_t> weights;
  for (const KeyRecord& key : ledger_.keys()) weights.push_back(static_cast<int64_t>(key.weight));
  if (std::ssize(weights) < style_.top) return 0;
  std::ranges::nth_element(weights, weights.begin() + style_.top - 1, std::greater());
  return weights[style_.top - 1];
}

// A leader that has given up its bound still needs a record of each key, for followers and `top`.
std::optional<int64_t> KeyedReader::Negligible() const {
  if (quiet_ && *quiet_ >= 0) return *quiet_ / kNegligibleDivisor;
  return quiet_ || style_.local_bounds ? std::optional(-1) : std::nullopt;
}

void KeyedReader::Refresh() {
  ledger_.Settle(absent_, Negligible());
  trawl_.SortCatch();
  const auto surveyed = [&](uint32_t s) { return summaries_[s].has_value(); };
  if (surveys_ && std::ranges::any_of(askable_, surveyed)) {
    surveys_ = false;
    Weigh(std::bind_front(&KeyedReader::VolumeAt, this));
    SetQuiet(quiet_);
  }
  const auto scanned = [&](uint32_t s) { return ledger_.sources()[s].scanned; };
  if (seeks_top_ && std::ranges::all_of(askable_, scanned)) {
    seeks_top_ = false;
    if (const int64_t kth = KthWeight(); kth > 1) SetQuiet(kth - 1);
  }
}

void KeyedReader::Widen() {
  style_.scans = true;
  for (auto& standing : standing_) standing.clear();
  const int64_t lower = style_.top > 0 ? quiet_.value_or(0) / 4 : 0;
  SetQuiet(lower > 0 ? std::optional(lower) : std::nullopt);
}

Proposal KeyedReader::ProposeForRemainder(const Doubt& doubt) const {
  if (!style_.scans) return {Remedy::kWiden, doubt};
  if (flooded_ || trawl_.IsFull()) return {Remedy::kNone, doubt};
  if (CanTrawl()) return {Remedy::kScan, doubt};
  if (std::ranges::any_of(askable_, [&](uint32_t s) { return NeedsScan(s); })) {
    // Switches that see little of a surge have few names to add, so they wait for the known keys.
    return {triage_ && Leads() && HotSwitchesDue().empty() && HasPassingKey() ? Remedy::kRead
                                                                              : Remedy::kScan,
            doubt};
  }
  // The bound is proved and still the remainder matters, so the query uses more than its threshold.
  // A coarse query's bound was raised on purpose.
  return {RemainderIsQuiet() && !setup_.run->coarse ? Remedy::kWiden : Remedy::kNone, doubt};
}

// A scan with cutoffs is steered by the keys that it has named, so those must be kept up to date.
bool KeyedReader::IsMidScan() {
  if (allowance_ > 0 || seeks_top_) return false;
  ledger_.SettleSilences(absent_);
  return !RemainderIsQuiet() && std::ranges::any_of(askable_, [&](uint32_t s) {
    return NeedsScan(s) && ledger_.sources()[s].more_entries > 0;
  });
}

bool KeyedReader::RemainderIsQuiet() const {
  return quiet_ && std::ranges::all_of(quiet_by_shift_, [&](const auto& quiet) {
           return Size(ledger_.Unrecorded(quiet.first)) <= quiet.second;
         });
}

bool KeyedReader::IsCrowd(const Doubt& doubt) const {
  if (!quiet_ || doubt.about == Doubt::About::kKey) return false;
  return doubt.about == Doubt::About::kCrowd || !RemainderIsQuiet();
}

void KeyedReader::ScanSwitch(uint32_t s, int64_t limit,
                             const std::vector<const CellRecord*>& exempt, RoundBuilder& round) {
  pipeline::Ask* ask =
      round.Buy(s, blank_, std::min(limit, std::max<int64_t>(round.room() - 1, 1)));
  if (ask == nullptr || round.rehearsal()) return;
  for (const CellRecord* cell : exempt) ledger_.AskForCell(*cell, s, pipeline::kUnbounded, *ask);
  for (size_t i = 0; exempt.empty() && i < standing_[s].size(); ++i) {
    ledger_.AskForCell(*standing_[s][i].first, s, standing_[s][i].second.cutoff, *ask);
  }
  ledger_.AskForView(s, cutoffs_[s], *ask);
}

bool KeyedReader::IsHeavy(const KeyRecord& key) const {
  return std::cmp_greater(key.weight, QuietIn(key) / kHeavyDivisor);
}

// Cells with a key that has shown much of the quiet bound; if `named`, where all such keys passed
// it.
std::vector<const CellRecord*> KeyedReader::HeavyCells(bool named) const {
  if (allowance_ == 0) return {};
  std::map<uint32_t, bool> all_passed;
  for (const KeyRecord& key : ledger_.keys()) {
    if (key.cell == nullptr || !Sees(key.cell) || !IsHeavy(key)) continue;
    all_passed.try_emplace(key.cell->index, true).first->second &=
        std::cmp_greater(key.weight, QuietIn(key));
  }
  std::vector<const CellRecord*> cells;
  for (const auto& [index, passed] : all_passed) {
    if (passed || !named) cells.push_back(&ledger_.cells()[index]);
  }
  return cells;
}

void KeyedReader::Scan(RoundBuilder& round) {
  if (CanTrawl()) return trawl_.Cast(*quiet_, std::bind_front(&KeyedReader::VolumeAt, this), round);
  if (surveys_ && allowance_ > 0) return Summarize(round);
  const std::vector<Ledger::Source>& sources = ledger_.sources();
  const int64_t spare = std::max({kSpareEntries, kSpareEntriesInAll / switches(), 2 * style_.top});
  const auto wanted = [&](uint32_t s) -> int64_t {
    if (sources[s].more_entries > 0) return sources[s].more_entries;
    if (setup_.hints == nullptr)
      return spare + (slices() == pipeline::kAllSlices ? kGuessedEntries : 0);
    return spare + setup_.hints->At(s).entries * 2;
  };
  std::vector<uint32_t> due;
  int64_t total = 0;
  for (const uint32_t s : askable_) {
    if (!NeedsScan(s)) continue;
    due.push_back(s);
    total += 1 + wanted(s);
  }
  const int64_t room = round.room();
  if (triage_) {
    // A few switches often see most of a surge, and a tuple from those shows the most.
    const std::vector<uint32_t> hot = HotSwitchesDue();
    for (size_t i = 0; i < hot.size(); ++i) {
      ScanSwitch(hot[i], EvenShare(round, hot.size() - i, wanted(hot[i])), {}, round);
    }
    if (!hot.empty()) return;
  } else if (total <= room) {
    for (const uint32_t s : due) ScanSwitch(s, wanted(s), {}, round);
    return;
  }

  // Not everything fits, as in a surge. Half of the grant goes to the switches that withhold the
  // largest entries, as those name the most, until a key is named. The others may skip the cells
  // that are known to be over the bound: what is left then fits, and clears every other cell.
  round.Forgo();
  const std::vector<const CellRecord*> heavy = HeavyCells(false);
  const std::vector<const CellRecord*> named = HeavyCells(true);
  std::ranges::stable_sort(due, std::greater(), [&](uint32_t s) { return sources[s].cutoff; });
  const auto outside = [&](uint32_t s, const std::vector<const CellRecord*>& exempt) {
    return std::max(wanted(s) - std::ssize(exempt), 0L) + (exempt.empty() ? 0 : spare);
  };
  for (size_t i = 0; i < due.size(); ++i) {
    const uint32_t s = due[i];
    if (sources[s].scanned && round.room() - outside(s, named) > room / 2) {
      ScanSwitch(s, outside(s, named), named, round);
    } else {
      ScanSwitch(s, EvenShare(round, due.size() - i, outside(s, heavy)), heavy, round);
    }
  }
}

}  // namespace needlepoint::dataflow
