#include "allocate/chooser.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "allocate/budget.h"
#include "allocate/coarse_forms.h"
#include "allocate/layout.h"
#include "allocate/sharing.h"
#include "program/limits.h"

namespace needlepoint::allocate {
namespace {

constexpr double kSolverSeconds = 2;
constexpr int kSolverRounds = 5;
constexpr double kFirstUnitsPerUnit = 2;  // Arrays that no packet touches together share a unit.
constexpr double kMirrorWorth = 0.7;
constexpr double kCoarseWorth = 0.3;
constexpr double kMostCoarseRegisters = 0.02;
constexpr size_t kLeanestCandidate = 2;  // Whole, with least room; see AllCandidates.
constexpr double kShrink = 0.75;
// Past this, queries are left so near their bare needs that many results are inexact.
constexpr uint8_t kFairCut = 12;
// Each try is a layout of all the queries. Past this many, a batch that does not fit is given up.
constexpr int kMaxTriesPerPass = 150;

double TotalWorth(const std::vector<AllocatedQuery>& queries) {
  double worth = 0;
  for (const AllocatedQuery& query : queries) worth += WorthOf(query);
  return worth;
}

program::Table AloneInTable(const Tap& tap) {
  program::Table table = tap.source.shape;
  table.regions = {{.cells = static_cast<uint32_t>(tap.need.cells),
                    .pins = static_cast<uint32_t>(table.zoom_levels.empty() ? tap.need.pins : 0),
                    .cache_slots = static_cast<uint32_t>(tap.need.cache_slots)}};
  return table;
}

double CandidateRegisterBits(const AllocatedQuery& candidate, const Config& config) {
  double bits = 0;
  for (const Tap& tap : candidate.taps) {
    for (const program::Array& array : program::ArraysOf(AloneInTable(tap), config.limits)) {
      bits += static_cast<double>(array.Bits());
    }
  }
  return bits;
}

// Chooses as many of the `wanted` forms as the budget has tuples for, cheapest for their worth
// first.
std::vector<Choice> Afford(const Candidates& forms, std::vector<size_t> wanted,
                           const std::vector<AllocatedQuery>& running, const Config& config) {
  std::ranges::stable_sort(wanted, {}, [&](size_t i) {
    return static_cast<double>(forms[i].reservation) / WorthOf(forms[i]);
  });
  std::vector<Choice> choices(forms.size());
  int64_t left = TuplesLeft(running, {}, config);
  for (const size_t i : wanted) {
    if (forms[i].reservation > std::min(left, MostTuplesOf(forms[i], config))) continue;
    left -= forms[i].reservation;
    choices[i].candidate = 0;
  }
  return choices;
}

}  // namespace

// A coarse alert still catches large attacks, but a query that usually has rows would lose those.
// A mirror can be cheap in training, but an attack overflows it.
double WorthOf(const AllocatedQuery& candidate) {
  if (candidate.coarse) return kCoarseWorth / candidate.coarseness;
  const auto is_mirror = [](const Tap& tap) {
    return tap.source.shape.kind == program::TableKind::kMirror;
  };
  const Tap* leader = LeaderOf(candidate);
  if (leader == nullptr && std::ranges::any_of(candidate.taps, is_mirror)) return kMirrorWorth;
  if (leader != nullptr && leader->load.rows == 0) return 1;
  // Another leaf may well rule the leader's keys out, and training counts a pair's repeats.
  const bool unsure =
      leader != nullptr && (candidate.split.leaves.size() > 1 ||
                            leader->source.shape.kind == program::TableKind::kDistinct);
  return unsure ? std::sqrt(plan::kWorthWithRows) : plan::kWorthWithRows;
}

bool IsModest(const AllocatedQuery& candidate, int64_t left, int64_t among, const Config& config) {
  if (!candidate.coarse || candidate.coarseness == kCoarsest) return true;
  return candidate.reservation <= left / among &&
         CandidateRegisterBits(candidate, config) <=
             kMostCoarseRegisters * static_cast<double>(UsableRegisterBits(config.limits));
}

uint8_t FairCut(const Allocation& plan) { return std::max(plan.spare_cut, kFairCut); }

double CostOf(const AllocatedQuery& candidate, const Network& network) {
  const Config& config = network.config;
  const double tuples = static_cast<double>(candidate.reservation) /
                        static_cast<double>(std::max<int64_t>(CapacityOf(config).cluster, 1));
  if (network.IsBaseline()) return tuples;
  const double registers = CandidateRegisterBits(candidate, config) /
                           static_cast<double>(UsableRegisterBits(config.limits));
  return (tuples + registers) / WorthOf(candidate);
}

absl::Status Chooser::Fits(const std::vector<AllocatedQuery>& queries, size_t first_new,
                           uint8_t cut) const {
  NP_RETURN_IF_ERROR(CheckBudget(queries, first_new, network_.config));
  return CheckRoom(queries, cut, training_, network_);
}

// Where registers are short, adds the queries with equal cuts to their needs, but for those that
// are too large by themselves and the dearest that the budget has no tuples for. If no cut is
// enough, returns the first candidate worth trying.
size_t Chooser::AddEvenly(Progress& progress) const {
  const Config& config = network_.config;
  std::vector<size_t> modest;
  for (size_t i = 0; i < progress.queries.size(); ++i) {
    const AllocatedQuery lean =
        WithLessRoom(progress.queries[i].front(), kMostNeedDivisor, network_);
    if (CheckBudget({lean}, 0, config).ok() &&
        CandidateRegisterBits(lean, config) <=
            static_cast<double>(config.limits.register_bits_per_stage)) {
      modest.push_back(i);
    }
  }
  for (int64_t divisor = 1; divisor <= kMostNeedDivisor; divisor *= 2) {
    Candidates forms(progress.queries.size());
    for (const size_t i : modest)
      forms[i] = WithLessRoom(progress.queries[i].front(), divisor, network_);
    const std::vector<Choice> choices = Afford(forms, modest, progress.running, config);
    std::vector<AllocatedQuery> all = progress.running;
    for (size_t i = 0; i < forms.size(); ++i) {
      if (choices[i].candidate) all.push_back(std::move(forms[i]));
    }
    const size_t whole = all.size();
    progress.short_of_tuples |= whole < progress.running.size() + modest.size();
    for (size_t i = 0; i < forms.size(); ++i) {
      if (!choices[i].candidate) all.push_back(progress.queries[i].back());
    }
    if (!CheckRoom(all, kDeepestCut, training_, network_).ok()) continue;
    // Only tuples are short, and the solver spends those better.
    if (divisor == 1 && progress.short_of_tuples) return 0;
    all.resize(whole);
    progress.running = std::move(all);
    progress.choices = choices;
    return 0;
  }
  return kLeanestCandidate;
}

std::vector<Choice> Chooser::AddMany(const std::vector<Candidates>& queries,
                                     std::vector<AllocatedQuery>& running) const {
  Progress progress{queries, running, std::vector<Choice>(queries.size())};
  std::vector<AllocatedQuery> others = running;
  if (!network_.IsBaseline()) {
    std::vector<AllocatedQuery> least = running;
    for (const Candidates& candidates : queries) least.push_back(candidates.back());
    progress.room_for_all = Fits(least, running.size(), kDeepestCut).ok();
  }
  const size_t first = network_.IsBaseline() ? 0 : AddEvenly(progress);
  const bool from_scratch = first == 0 && running.size() == others.size();
  AddRest(first, from_scratch, progress);
  if (from_scratch || !progress.short_of_tuples) return std::move(progress.choices);

  // Cuts cost tuples, so where both are short it may be better to cut only some of the queries.
  Progress uneven{queries, others, std::vector<Choice>(queries.size()), 0, progress.room_for_all};
  AddRest(0, /*solve=*/true, uneven);
  if (TotalWorth(others) <= TotalWorth(running)) return std::move(progress.choices);
  running = std::move(others);
  return std::move(uneven.choices);
}

// Adds the queries that still wait, trying their candidates from `first` on.
void Chooser::AddRest(size_t first, bool solve, Progress& progress) const {
  const std::vector<Candidates>& queries = progress.queries;
  if (solve && network_.config.levers.solver) AddSolved(progress);

  // The solver's prices are only estimates, so what it left out may still fit.
  for (size_t candidate = first;; ++candidate) {
    std::vector<Wish> wishes;
    for (size_t i = 0; i < queries.size(); ++i) {
      if (!progress.choices[i].candidate && candidate < queries[i].size()) {
        wishes.push_back({i, candidate});
      }
    }
    if (wishes.empty()) return;
    const int64_t left = TuplesLeft(progress.running, {.coarse = true}, network_.config);
    std::erase_if(wishes, [&, waiting = std::ssize(wishes)](const Wish& wish) {
      const AllocatedQuery& form = queries[wish.query][candidate];
      // One that is too dear by itself must not fail a batch.
      const absl::Status alone = CheckBudget({form}, 0, network_.config);
      progress.choices[wish.query].NoteObstacle(alone);
      return !alone.ok() || !IsModest(form, left, waiting, network_.config);
    });
    std::vector<double> costs(queries.size());
    for (const Wish& wish : wishes)
      costs[wish.query] = CostOf(queries[wish.query][candidate], network_);
    std::ranges::stable_sort(wishes, {}, [&](const Wish& wish) { return costs[wish.query]; });
    progress.tries_left = kMaxTriesPerPass;
    AddWhatFits(wishes, progress);
  }
}

Problem Chooser::Price(const std::vector<Candidates>& queries,
                       const std::vector<AllocatedQuery>& running) const {
  const Config& config = network_.config;
  const Capacity capacity = CapacityOf(config);
  Problem problem;
  std::map<std::string, size_t> tables;
  const auto price = [&](const AllocatedQuery& candidate) {
    const auto tuples = static_cast<double>(candidate.reservation);
    const double share = tuples / static_cast<double>(std::max<int64_t>(capacity.cluster, 1));
    // Fewer tuples break ties.
    Option option{.worth = WorthOf(candidate) * (1 - 0.5 * std::min(share, 1.0))};
    option.uses[kTuples] = tuples;
    option.uses[kRegisterBits] = CandidateRegisterBits(candidate, config);
    if (candidate.reservation > MostTuplesOf(candidate, config)) option.worth = -1;
    for (const Tap& tap : candidate.taps) {
      const auto arrays = program::ArraysOf(AloneInTable(tap), config.limits);
      const auto [table, added] = tables.try_emplace(SharingKey(tap, network_), tables.size());
      if (added) problem.table_units.push_back(static_cast<double>(arrays.size()));
      option.tables.push_back(table->second);
      option.uses[kSpills] += static_cast<double>(tap.need.spills + tap.parts * tap.need.burst);
    }
    return option;
  };

  problem.capacity[kRegisterBits] = static_cast<double>(UsableRegisterBits(config.limits));
  problem.capacity[kUnits] =
      kFirstUnitsPerUnit *
      static_cast<double>(config.limits.stages * config.limits.stateful_per_stage);
  problem.capacity[kSpills] = network_.SpillsPerWindow();
  problem.capacity[kTuples] = static_cast<double>(capacity.whole);
  for (const AllocatedQuery& query : running) {
    const Amounts uses = price(query).uses;
    std::ranges::transform(problem.capacity, uses, problem.capacity.begin(), std::minus());
  }
  for (double& units : problem.table_units) problem.capacity[kUnits] -= std::exchange(units, 0);
  for (double& left : problem.capacity) left = std::max(left, 1.0);

  for (const Candidates& candidates : queries) {
    std::vector<Option>& options = problem.queries.emplace_back();
    // A baseline has a choice of methods. Otherwise the later candidates are only fallbacks.
    const size_t count = network_.IsBaseline() ? candidates.size() : 1;
    std::ranges::transform(std::span(candidates).first(count), std::back_inserter(options), price);
  }
  return problem;
}

// Adds the whole candidates that the solver picks. Coarse ones wait until no whole one fits.
void Chooser::AddSolved(Progress& progress) const {
  Problem problem = Price(progress.queries, progress.running);
  for (int round = 0; round < kSolverRounds; ++round) {
    const std::optional<Picks> picks = Solve(problem, kSolverSeconds);
    if (!picks) return;
    std::vector<Wish> wishes;
    for (size_t i = 0; i < picks->size(); ++i) {
      const std::optional<size_t> pick = (*picks)[i];
      if (pick) wishes.push_back({i, *pick});
    }
    if (AddAll(wishes, progress).ok()) return;
    problem.capacity[kUnits] *= kShrink;
    problem.capacity[kRegisterBits] *= std::sqrt(kShrink);
  }
}

absl::Status Chooser::AddAll(std::span<const Wish> wishes, Progress& progress) const {
  if (wishes.empty()) return absl::OkStatus();
  const size_t before = progress.running.size();
  for (const Wish& wish : wishes) {
    progress.running.push_back(progress.queries[wish.query][wish.candidate]);
  }
  const size_t after = progress.running.size();
  absl::Status status = CheckBudget(progress.running, before, network_.config);
  if (status.ok()) {
    --progress.tries_left;
    std::vector<bool> wished(progress.queries.size());
    for (const Wish& wish : wishes) wished[wish.query] = true;
    for (size_t i = 0; progress.room_for_all && i < wished.size(); ++i) {
      if (!wished[i] && !progress.choices[i].candidate)
        progress.running.push_back(progress.queries[i].back());
    }
    status = Fits(progress.running, after, kDeepestCut);
    progress.running.resize(after);
  }
  if (!status.ok()) {
    progress.running.resize(before);
    return status;
  }
  for (const Wish& wish : wishes) progress.choices[wish.query].candidate = wish.candidate;
  return status;
}

void Chooser::AddWhatFits(std::span<const Wish> wishes, Progress& progress) const {
  const absl::Status status = AddAll(wishes, progress);
  if (status.ok()) return;
  if (wishes.size() > 1 && progress.tries_left > 0) {
    AddWhatFits(wishes.first(wishes.size() / 2), progress);
    AddWhatFits(wishes.subspan(wishes.size() / 2), progress);
    return;
  }
  for (const Wish& wish : wishes) {
    progress.choices[wish.query].NoteObstacle(status);
  }
}

}  // namespace needlepoint::allocate
