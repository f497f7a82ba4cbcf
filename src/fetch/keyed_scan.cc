// The first look at a view: splitting the quiet bound into local cutoffs, and listing what is over.
#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "fetch/keyed_reader.h"
#include "fetch/sampling.h"

namespace needlepoint::fetch {
namespace {

// Of the quiet bound, the part that goes into cutoffs. The rest is room for what switches do list,
// and for standing bounds.
constexpr double kCutoffShare = 0.85;

// The lowest cutoffs list far more than the next ones up. So to bring the mean cutoff towards
// kLowCutoff, they may take up to this much.
constexpr double kMostCutoffShare = 0.95;
constexpr double kLowCutoff = 3;

// With no earlier window to go by, a round of summaries tells where the traffic enters. That pays
// only where an even split would be far off.
constexpr uint32_t kFewestSwitchesToSurvey = 16;

constexpr int64_t kHeavyDivisor = 4;

// A key that cannot have more than this part of the quiet bound gets no row and no pin.
constexpr int64_t kNegligibleDivisor = 8;

// Entries that a first scan makes room for beyond the last window's: at each switch, and in all.
constexpr int64_t kSpareEntries = 6;
constexpr int64_t kSpareEntriesInAll = 1'200;
// At each switch, for a whole view that had no last window.
constexpr int64_t kGuessedEntries = 18;

// Those may take this part of the budget, so that a surge leaves some for naming its keys.
constexpr int64_t kUnforeseenDivisor = 4;

// Entries for one of so many switches, out of what is left of the grant.
int64_t EvenShare(const RoundBuilder& round, size_t switches, int64_t wanted) {
  return std::clamp<int64_t>(round.room() / static_cast<int64_t>(switches) - 1, 1, wanted);
}

}  // namespace

KeyedReader::KeyedReader(const ReaderSetup& setup, const ReadingStyle& style)
    : Reader(setup),
      style_(style),
      ledger_(map_, style.measure, switches(), setup.run->layouts[0].query->ceilings),
      standing_(switches()) {
  blank_.measure = style.measure;
  // With no key columns, "any other key" would be this one again.
  if (map_.table().keys.empty()) ledger_.Track({});
  const ReaderHints* hints = setup.hints;
  if (hints != nullptr)
    shares_.Weigh([&](uint32_t s) { return hints->At(s).summary.value_or(Summary{}).cell_volume; });
  cutoff_share_ = hints != nullptr && hints->cutoff_share > 0 ? hints->cutoff_share : kCutoffShare;
  if (hints != nullptr && hints->sampled_quiet)
    style_.quiet = std::min(style.quiet, hints->sampled_quiet);
  SetQuiet(KnewTop() ? NotUnderOwnBound(hints->top_threshold) : style_.quiet);
  seeks_top_ = style.top > 0;
  lists_all_ = hints != nullptr && hints->lists_all;
  surveys_ = hints == nullptr && setup.summarize && (allowance_ > 0 || !style.scans) &&
             switches() >= kFewestSwitchesToSurvey;

  for (uint32_t s = 0; s < switches() && hints != nullptr && allowance_ > 0 && !lists_all_; ++s) {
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

void KeyedReader::Take(uint32_t switch_index, const program::Ask& ask,
                       const program::Section& section) {
  const bool unasked = lists_all_ && ask.cutoff == 0;
  const int shift = std::ranges::max(map_.shifts());
  selective_price_ += std::ssize(section.keys);
  selective_price_ += std::ranges::count_if(section.entries, [&](const program::Reading& entry) {
    return !unasked || entry.Most(style_.measure) > cutoffs_[switch_index] >> shift;
  });
  ledger_.Absorb(switch_index, ask, section);
  draws_.Absorb(switch_index, ask, section);
  prefixes_.Absorb(switch_index, ask, section);
  if (skipper_.Absorb(switch_index, ask, section)) SetQuiet(quiet_);
}

void KeyedReader::SetQuiet(std::optional<int64_t> quiet) {
  quiet_ = quiet;
  const int64_t uncounted = skipper_.LikelyUncounted();
  int64_t allowance = bounds::kHighest;
  int coarsest = 0;
  for (const int shift : map_.shifts()) {
    const int64_t samples =
        quiet && *quiet >= uncounted ? SampledProvingAtMost(*quiet - uncounted, shift) : -1;
    quiet_by_shift_[shift] = samples;
    allowance = std::min(allowance, std::max<int64_t>(samples, 0) << shift);
    coarsest = std::max(coarsest, shift);
  }
  allowance_ = quiet && style_.local_bounds && !map_.Zooms() ? allowance : 0;
  cell_draw_limit_ = DrawLimitFor(BoundForDraws(), kHitsOfLightKey);
  key_draw_limit_ = DrawLimitFor(BoundForDraws(), kHitsOfHeavyKey);

  const auto samples = static_cast<double>(allowance_ >> coarsest);
  const auto total = static_cast<uint64_t>(
      std::clamp(kLowCutoff * switches(), cutoff_share_ * samples, kMostCutoffShare * samples));
  std::vector<uint32_t> all(switches());
  std::iota(all.begin(), all.end(), 0);
  cutoffs_ = shares_.Split(total, all, coarsest);
}

// What the cutoffs leave of the quiet bound.
uint64_t KeyedReader::SpareAllowance() const {
  return allowance_ - std::min(allowance_, std::reduce(cutoffs_.begin(), cutoffs_.end()));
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
  if (sampled_.HasEstimates()) AllowForSampling();
  draws_.Settle(absent_, BoundForDraws());
  ledger_.Settle(absent_, Negligible());
  fetcher_.CountSamples();
  reads_all_ = std::ranges::count(absent_, false) == std::ssize(setup_.run->topology->switches);
  CheckForFlood();
  const auto surveyed = [&](uint32_t s) { return summaries_[s].has_value(); };
  if (surveys_ && std::ranges::any_of(askable_, surveyed)) {
    surveys_ = false;
    shares_.Weigh(std::bind_front(&KeyedReader::VolumeAt, this));
    SetQuiet(quiet_);
  }
  const auto scanned = [&](uint32_t s) { return ledger_.sources()[s].scanned; };
  if (seeks_top_ && std::ranges::all_of(askable_, scanned)) {
    const int64_t kth = KthWeight();
    if (kth > 1 && NotUnderOwnBound(kth - 1) != quiet_) {
      SetQuiet(NotUnderOwnBound(kth - 1));
      ledger_.Settle(absent_, Negligible());
    }
    seeks_top_ = kth > 1;
  }
  prefixes_.Settle(absent_, quiet_);
  CountOpenKeys();
  PlanNaming();
}

bool KeyedReader::IsOpen(const KeyRecord& key) const {
  if (key.cell == nullptr || key.cleared || key.estimate.unseen[0] == 0) return false;
  if (quiet_) return Size(key.estimate.seen) + Size(key.estimate.unseen) > QuietIn(key);
  if (key.likely_under > 0) return std::cmp_less(key.weight, key.likely_under);
  return enough_ == 0 || key.fewest < enough_;
}

void KeyedReader::CountOpenKeys() {
  open_keys_ = 0;
  for (CellRecord& cell : ledger_.cells()) cell.open_keys = 0;
  for (KeyRecord& key : ledger_.keys()) {
    key.awaits_draw = false;
    if (quiet_ && IsDistinct())
      key.cleared |= std::cmp_less_equal(packets_.Most(key.key, absent_), *quiet_);
    if (!IsOpen(key)) continue;
    ++open_keys_;
    key.cell->open_keys += key.SeemsPinned() ? 0 : 1;
  }
}

void KeyedReader::Widen() {
  style_.scans = true;
  seeks_top_ = false;
  for (auto& standing : standing_) standing.clear();
  const int64_t lower =
      style_.top > 0 && quiet_ != style_.quiet ? NotUnderOwnBound(quiet_.value_or(0) / 4) : 0;
  SetQuiet(lower > 0 ? std::optional(lower) : std::nullopt);
}

Proposal KeyedReader::ProposeForRemainder(const Doubt& doubt) const {
  if (!style_.scans) return {Remedy::kWiden, doubt};
  if (flooded_ || naming_ == Naming::kSampling) return {Remedy::kNone, doubt};
  if (naming_ == Naming::kListing) return {Remedy::kScan, doubt};
  if (IsScanDue()) {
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

bool KeyedReader::IsScanDue() const {
  return !draws_.ClearedView() &&
         std::ranges::any_of(askable_, [&](uint32_t s) { return NeedsScan(s); });
}

bool KeyedReader::RemainderIsQuiet() const {
  if (draws_.ClearedView()) return true;
  return quiet_ && std::ranges::all_of(quiet_by_shift_, [&](const auto& quiet) {
           return Size(ledger_.Unrecorded(quiet.first)) <= quiet.second;
         });
}

bool KeyedReader::IsCrowd(const Doubt& doubt) const {
  if (!quiet_ || doubt.about == Doubt::About::kKey) return false;
  return doubt.about == Doubt::About::kCrowd || !RemainderIsQuiet() || setup_.run->coarse;
}

void KeyedReader::ScanSwitch(uint32_t s, int64_t limit,
                             const std::vector<const CellRecord*>& exempt, RoundBuilder& round) {
  program::Ask* ask = round.Buy(s, blank_, std::min(limit, std::max<int64_t>(round.room() - 1, 1)));
  if (ask == nullptr || round.rehearsal()) return;
  for (const CellRecord* cell : exempt) ledger_.AskForCell(*cell, s, program::kUnbounded, *ask);
  for (size_t i = 0; exempt.empty() && i < standing_[s].size(); ++i) {
    ledger_.AskForCell(*standing_[s][i].first, s, standing_[s][i].second.cutoff, *ask);
  }
  ledger_.AskForView(s, lists_all_ && !ledger_.sources()[s].scanned ? 0 : cutoffs_[s], *ask);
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

// Whether a first scan like last window's would leave too little for the keys that it finds.
bool KeyedReader::WouldSpendAllOnScan(int64_t budget) const {
  if (setup_.hints == nullptr || allowance_ == 0 ||
      std::ranges::any_of(ledger_.sources(), &Ledger::Source::scanned))
    return false;
  int64_t entries = 0;
  for (const uint32_t s : askable_) entries += setup_.hints->At(s).entries;
  return entries > (setup_.run->hints->throttled ? budget / 2 : budget);
}

void KeyedReader::Scan(RoundBuilder& round) {
  if (surveys_ && allowance_ > 0) return Summarize(round);
  const std::vector<Ledger::Source>& sources = ledger_.sources();
  if (round.rehearsal()) {
    starts_short_ = WouldSpendAllOnScan(round.room());
    most_unforeseen_ = std::max<int64_t>(round.room() / kUnforeseenDivisor / switches(), 2);
  }
  const int64_t usual_spare =
      std::max({kSpareEntries, kSpareEntriesInAll / std::ssize(setup_.run->topology->switches),
                quiet_ ? 0 : 2 * style_.top});
  const int64_t spare = std::min(usual_spare, most_unforeseen_);
  const int64_t guessed = kGuessedEntries * std::popcount(slices()) / int64_t{program::kSlices};
  const int64_t guess = std::min(usual_spare + guessed, most_unforeseen_);
  const auto wanted = [&](uint32_t s) -> int64_t {
    if (sources[s].more_entries > 0) return sources[s].more_entries;
    if (setup_.hints == nullptr) return guess;
    return spare + WithMargin(1.1 * setup_.hints->At(s).entries);
  };
  std::vector<uint32_t> due;
  int64_t total = 0;
  for (const uint32_t s : askable_) {
    if (!NeedsScan(s)) continue;
    due.push_back(s);
    total += 1 + wanted(s);
  }
  const int64_t room = round.room();
  if (starts_short_) {
    // A short list from each switch shows where the rest of the budget will name most.
    for (size_t i = 0; i < due.size(); ++i) {
      ScanSwitch(due[i], EvenShare(round, due.size() - i, guess), {}, round);
    }
    return;
  }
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

}  // namespace needlepoint::fetch
