#include "allocate/lending.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>

#include "allocate/inspection.h"
#include "allocate/search.h"
#include "program/limits.h"

namespace needlepoint::allocate {
namespace {

constexpr double kNearlyEmpty = 1.0 / 8;  // Of the registers.
constexpr uint8_t kKeptCutOfGuesses = 4;  // What a tap wants without measurements is only a guess.
// A new cut moves a query's views, which costs a window's standing bounds.
constexpr int kWorthwhileCutSteps = 2;
// Of each stage's registers.
constexpr double kMargin = 1.0 / 16;       // Left free by loans and by large newcomers.
constexpr double kLeastMargin = 1.0 / 64;  // By growth.
constexpr double kRoomyMargin = 1.0 / 3;   // Left by queries that keep all that they want.
constexpr double kLateMarginShare = 0.75;  // Late queries' new tables leave this part of a margin.

// The taps of each request's queries, those that have the best right to room first.
std::vector<std::vector<Tap*>> TapsBySeniority(std::vector<AllocatedQuery>& queries) {
  std::map<Seniority, std::vector<Tap*>> ranked;
  for (AllocatedQuery& query : queries) {
    for (Tap& tap : query.taps) ranked[query.Rank()].push_back(&tap);
  }
  std::vector<std::vector<Tap*>> groups;
  groups.reserve(ranked.size());
  for (auto& [rank, taps] : ranked) groups.push_back(std::move(taps));
  return groups;
}

double UsedShare(const program::Program& program, const Network& network) {
  return static_cast<double>(RegisterBitsOf(program, network.config.limits)) /
         static_cast<double>(UsableRegisterBits(network.config.limits));
}

// Slots live in the registers that are free.
double MarginFor(const std::vector<SharedTable>& shared, const program::Program& program,
                 const Network& network) {
  return std::max(kMargin, SlotShare(shared, program, network));
}

SwitchLimits Leaving(double share, SwitchLimits limits) {
  int64_t& bits = limits.register_bits_per_stage;
  bits -= static_cast<int64_t>(share * static_cast<double>(bits));
  return limits;
}

program::Program WithoutLateTables(const program::Program& program,
                                   const std::vector<SharedTable>& shared) {
  program::Program early;
  for (size_t t = 0; t < shared.size(); ++t) {
    if (!std::ranges::all_of(shared[t].taps, &Tap::late)) early.tables.push_back(program.tables[t]);
  }
  return early;
}

int64_t WholeSpills(const std::vector<AllocatedQuery>& queries) {
  std::map<uint64_t, int64_t> by_tap;  // Two versions can have the same.
  for (const AllocatedQuery& query : queries) {
    for (const Tap& tap : query.taps) {
      if (NeedsEverySpill(tap)) by_tap[tap.id] = std::max(by_tap[tap.id], tap.need.spills);
    }
  }
  int64_t spills = 0;
  for (const auto& [tap, need] : by_tap) spills += need;
  return spills;
}

}  // namespace

// Cuts the taps of one request a little more.
struct Lender::Step {
  std::vector<Tap*> taps;
  uint8_t cut = 0;

  void Take() const {
    for (Tap* tap : taps) tap->cut = cut;
  }
  void Undo() const {
    for (Tap* tap : taps) tap->cut = cut - 1;
  }
};

Lender::Lender(Claim claim, const Allocation& plan, const Training& training,
               const Network& network)
    : claim_(claim),
      plan_(plan),
      training_(training),
      network_(network),
      used_(plan.queries.empty() ? 0 : UsedShare(WithoutSlots(plan.program), network)),
      nearly_empty_(used_ < kNearlyEmpty),
      tables_(plan.program.tables.size()),
      whole_spills_(WholeSpills(plan.queries)) {
  if (claim == Claim::kFirstQueries || claim == Claim::kGrowth || network.IsBaseline()) return;
  std::vector<AllocatedQuery> queries = plan.queries;
  StepsBack(queries, claim);
  const std::vector<SharedTable> shared = Share(queries, training, network);
  const program::Program kept = BuildTables(shared, network);
  program::Program trial = WithoutSlots(plan.program);
  // However small, a table takes whole units, so many would leave running queries no room to grow.
  // Once they have grown into the margin, the rest of it is for newcomers.
  const double margin = MarginFor(shared, kept, network);
  if (program::Place(trial, Leaving(kLateMarginShare * margin, network.config.limits)).ok())
    left_by_new_tables_ = claim == Claim::kNewcomers ? margin : kLateMarginShare * margin;
  newcomer_cut_ = FairCut(plan);
  if (!TakesOnlyWhole(claim)) return;
  used_ = UsedShare(kept, network);
}

// Takes back all that the claim may, and returns the steps in their order.
std::vector<Lender::Step> Lender::StepsBack(std::vector<AllocatedQuery>& queries,
                                            Claim claim) const {
  std::vector<std::vector<Tap*>> groups = TapsBySeniority(queries);
  std::ranges::reverse(groups);
  std::vector<Step> steps;
  const auto cut_to = [&](const auto& deepest) {
    for (const std::vector<Tap*>& group : groups) {
      for (uint8_t cut = 1; cut <= kDeepestLateCut; ++cut) {
        Step step{.cut = cut};
        std::ranges::copy_if(group, std::back_inserter(step.taps), [&](const Tap* tap) {
          return tap->cut < cut && cut <= deepest(*tap);
        });
        step.Take();
        if (!step.taps.empty()) steps.push_back(std::move(step));
      }
    }
  };
  cut_to([](const Tap& tap) { return tap.late ? kDeepestCut : 0; });
  if (claim == Claim::kLateNewcomers) return steps;
  // A newcomer keeps nothing yet, but the others' loans go before what it is to keep.
  cut_to([](const Tap& tap) {
    return tap.late ? kDeepestLateCut : tap.kept_spare > 0 ? kDeepestCut : kKeptCut;
  });
  cut_to([&](const Tap&) { return newcomer_cut_; });
  return steps;
}

double Lender::ShareToKeep(const Tap& tap) const {
  if (tap.kept_spare > 0 || !nearly_empty_) return SpareShare(std::max(tap.cut, kKeptCut));
  return SpareShare(tap.load.small ? std::max(tap.cut, kKeptCutOfGuesses) : tap.cut);
}

double Lender::ShareToLeave(const std::vector<SharedTable>& shared, const program::Program& program,
                            bool lends) const {
  const double used = UsedShare(program, network_);
  if (used <= used_ || network_.IsBaseline()) return 0;
  if (claim_ == Claim::kGrowth) return kLeastMargin;
  double share =
      lends || claim_ == Claim::kLateNewcomers ? MarginFor(shared, program, network_) : kMargin;
  if (!lends || !nearly_empty_) return LeftByNewcomer(used - used_, share);
  for (const SharedTable& table : shared) {
    for (const Tap* tap : table.taps) {
      if (!tap->load.small) share = std::max(share, kRoomyMargin * ShareToKeep(*tap));
    }
  }
  return share;
}

// Where a sample would take much of the spills, the first queries and their growth come before it.
bool Lender::LeavesRoomToInspect() const {
  if (claim_ == Claim::kInspections) return false;
  return claim_ == Claim::kNewcomers || claim_ == Claim::kLateNewcomers ||
         network_.IsSmall(program::kMostSampledPackets);
}

bool Lender::HasRoomToInspect(std::vector<AllocatedQuery> queries, bool ipv6) const {
  StepsBack(queries, Claim::kInspections);
  return CheckRoomToInspect(Share(queries, training_, network_), ipv6, training_, network_).ok();
}

absl::Status Lender::CheckInspections(std::vector<AllocatedQuery>& queries,
                                      const std::vector<SharedTable>& shared) const {
  StepsBack(queries, Claim::kInspections);
  for (const bool ipv6 : {false, true}) {
    absl::Status fits = CheckRoomToInspect(shared, ipv6, training_, network_);
    if (fits.ok()) continue;
    std::optional<bool>& had_room = had_room_to_inspect_[ipv6 ? 1 : 0];
    if (!had_room) had_room = HasRoomToInspect(plan_.queries, ipv6);
    if (*had_room) return fits;
  }
  return absl::OkStatus();
}

SlotsToLeave Lender::SlotsToLeaveFor(const std::vector<SharedTable>& shared, bool lends) const {
  if (claim_ != Claim::kGrowth || lends) return {.of_every_table = claim_ == Claim::kLateNewcomers};
  absl::flat_hash_map<uint64_t, Room> wants;  // Of the oldest queries' taps.
  const Seniority oldest = OldestRank(plan_);
  for (const AllocatedQuery& query : plan_.queries) {
    if (query.Rank() != oldest) continue;
    for (const Tap& tap : query.taps) wants[tap.id] = tap.want;
  }
  const auto grows = [&](const Tap* tap) {
    const auto before = wants.find(tap->id);
    return before != wants.end() && std::ranges::any_of(kRoomParts, [&](auto part) {
             return tap->want.*part > before->second.*part;
           });
  };
  for (const SharedTable& table : shared) {
    if (std::ranges::any_of(table.taps, grows)) return {kSlotsLeftByGrowth};
  }
  return {};
}

absl::StatusOr<program::Program> Lender::Attempt(const std::vector<SharedTable>& shared,
                                                 bool lends) const {
  NP_ASSIGN_OR_RETURN(program::Program program, BuildProgram(shared, network_));
  if (claim_ == Claim::kInspections) return program;
  double share = ShareToLeave(shared, program, lends);
  const bool adds_table = program.tables.size() > tables_;
  if (adds_table) share = std::max(share, left_by_new_tables_);
  if (claim_ == Claim::kLateNewcomers) NP_RETURN_IF_ERROR(CheckLateSpills(shared, network_));
  if (claim_ != Claim::kFirstQueries && (adds_table || UsedShare(program, network_) > used_))
    NP_RETURN_IF_ERROR(
        CheckSlotsAndHostRows(plan_, SlotsToLeaveFor(shared, lends), shared, network_, program));
  if (share == 0) return program;
  program::Program trial = claim_ == Claim::kGrowth ? WithoutLateTables(program, shared) : program;
  NP_RETURN_IF_ERROR(program::Place(trial, Leaving(share, network_.config.limits)));
  return program;
}

absl::Status Lender::CheckRoom(std::vector<AllocatedQuery> queries) const {
  StepsBack(queries, claim_);
  const std::vector<SharedTable> shared = Share(queries, training_, network_);
  NP_RETURN_IF_ERROR(Attempt(shared, /*lends=*/false).status());
  if (claim_ == Claim::kInspections || network_.IsBaseline()) return absl::OkStatus();
  if (claim_ != Claim::kFirstQueries && WholeSpills(queries) > whole_spills_)
    NP_RETURN_IF_ERROR(CheckWholeSpills(shared, network_));
  return LeavesRoomToInspect() ? CheckInspections(queries, shared) : absl::OkStatus();
}

// The laid out queries, keeping only what they had in CheckRoom. The rest is then lent.
std::vector<AllocatedQuery> Lender::KeepingLeast(std::vector<AllocatedQuery> laid_out,
                                                 std::vector<AllocatedQuery> before) const {
  StepsBack(before, claim_);
  for (size_t q = 0; q < before.size(); ++q) {
    for (size_t t = 0; t < before[q].taps.size(); ++t) {
      Tap& least = before[q].taps[t];
      if (!least.late) KeepRegisters(SpareShare(least.cut), least);
      laid_out[q].taps[t].kept = least.kept;
      laid_out[q].taps[t].kept_spare = least.kept_spare;
    }
  }
  return laid_out;
}

// What taps are given to keep cannot be taken back, nor can anything that a long table is lent. So
// neither may be the room of an inspection.
absl::Status Lender::LayOut(Allocation& plan) const {
  if (!LeavesRoomToInspect()) return LendAll(plan);
  const auto gets_long_tables = [](const AllocatedQuery& query) {
    return query.split.period.IsLong() && query.long_tables.empty();
  };
  const Allocation before = plan;
  NP_RETURN_IF_ERROR(LendAll(plan));
  for (const bool ipv6 : {true, false}) {
    if (HasRoomToInspect(plan.queries, ipv6)) continue;
    if (std::ranges::any_of(before.queries, gets_long_tables)) {
      Allocation beside = before;
      std::ranges::move(ModelInspection(ipv6, training_, network_),
                        std::back_inserter(beside.queries));
      const bool fits = LendAll(beside).ok();
      beside.queries.resize(before.queries.size());
      if (fits && LendAll(beside).ok()) plan = std::move(beside);
      if (HasRoomToInspect(plan.queries, ipv6)) continue;
    }
    std::vector<AllocatedQuery> least = KeepingLeast(plan.queries, before.queries);
    if (HasRoomToInspect(least, ipv6)) plan.queries = std::move(least);
  }
  return absl::OkStatus();
}

absl::Status Lender::LendAll(Allocation& plan) const {
  const std::vector<Step> steps = StepsBack(plan.queries, claim_);
  size_t taken = steps.size();
  const auto spare_last = [&](size_t count) {
    while (taken > steps.size() - count) steps[--taken].Undo();
    while (taken < steps.size() - count) steps[taken++].Take();
  };
  const std::vector<SharedTable> shared = Share(plan.queries, training_, network_);
  absl::StatusOr<program::Program> program;
  spare_last(MostThatFit(steps.size(), [&](size_t count) {
    spare_last(count);
    absl::StatusOr<program::Program> tried = Attempt(shared, /*lends=*/true);
    if (!tried.ok()) return false;
    program = std::move(tried);
    return true;
  }));
  if (!program.ok()) program = BuildProgram(shared, network_);
  if (!program.ok()) {
    spare_last(steps.size());
    return program.status();
  }
  for (AllocatedQuery& query : plan.queries) {
    for (Tap& tap : query.taps) {
      if (!tap.late) KeepRegisters(ShareToKeep(tap), tap);
    }
  }
  Adopt(shared, *std::move(program), network_, plan);
  return absl::OkStatus();
}

void LayOutAgain(Allocation& plan, const Training& training, const Network& network) {
  Lender(Claim::kGrowth, plan, training, network).LayOut(plan).IgnoreError();
}

Seniority OldestRank(const Allocation& plan) {
  const auto oldest = std::ranges::min_element(plan.queries, {}, &AllocatedQuery::Rank);
  return oldest == plan.queries.end() ? Seniority() : oldest->Rank();
}

uint8_t OpeningCut(const Allocation& plan) {
  double most = plan.queries.empty() ? 1 : 0;
  for (const AllocatedQuery& query : plan.queries) {
    for (const Tap& tap : query.taps) most = std::max({most, SpareShare(tap.cut), tap.kept_spare});
  }
  uint8_t cut = 0;
  while (SpareShare(cut) > most + kRoundingError) ++cut;
  return cut;
}

uint8_t FairCut(const Allocation& plan) { return std::max(kFairCut, OpeningCut(plan)); }

bool LendFreeRoom(Allocation& plan, const Training& training, const Network& network) {
  std::vector<AllocatedQuery> queries = plan.queries;
  const std::vector<SharedTable> shared = Share(queries, training, network);
  const auto lend_to = [&](int cut, std::vector<AllocatedQuery>& lent) {
    for (size_t q = 0; q < lent.size(); ++q) {
      for (size_t t = 0; t < lent[q].taps.size(); ++t) {
        const int now = plan.queries[q].taps[t].cut;
        lent[q].taps[t].cut = now >= cut + kWorthwhileCutSteps ? cut : now;
      }
    }
  };
  double after = 0;
  const auto fits = [&] {
    absl::StatusOr<program::Program> program = BuildProgram(shared, network);
    if (!program.ok()) return false;
    const SwitchLimits smaller =
        Leaving(MarginFor(shared, *program, network), network.config.limits);
    if (!program::Place(*program, smaller).ok()) return false;
    after = UsedShare(*program, network);
    return true;
  };
  if (!fits()) return false;
  const double before = after;
  const size_t steps = MostThatFit(kDeepestCut + 1, [&](size_t count) {
    lend_to(static_cast<int>(kDeepestCut + 1 - count), queries);
    return fits();
  });
  if (after == before) return false;
  lend_to(static_cast<int>(kDeepestCut + 1 - steps), plan.queries);
  return true;
}

void KeepShare(AllocatedQuery& revised) {
  for (Tap& tap : revised.taps) {
    if (!tap.late) KeepRegisters(tap.kept_spare, tap);
  }
}

bool KeepLess(AllocatedQuery& query) {
  bool less = false;
  for (Tap& tap : query.taps) {
    if (tap.kept_spare <= SpareShare(kKeptCut) + kRoundingError) continue;
    tap.kept = {.spills = tap.kept.spills};
    KeepRegisters(std::exchange(tap.kept_spare, 0) * SpareShare(1), tap);
    less = true;
  }
  return less;
}

}  // namespace needlepoint::allocate
