#include "allocate/replanner.h"

#include <algorithm>

#include "allocate/budget.h"
#include "allocate/chooser.h"
#include "allocate/coarse_forms.h"
#include "allocate/layout.h"
#include "allocate/reservations.h"
#include "allocate/slot_room.h"
#include "base/wire.h"

namespace needlepoint::allocate {
namespace {

// Needs grow only to this share of the registers, so that a surge neither shuts out new queries nor
// takes all that is spare.
constexpr int64_t kRegisterGrowthPercent = 65;
constexpr Window kLazyWindows = 10;  // Between plans that only save room or tuples.
constexpr int kWorthwhileCutSteps = 2;
constexpr uint8_t kHarmlessCut = 3;
constexpr int64_t kTemperedGrowth = 2;
constexpr int64_t kModestAmount = 128;

// In a surge, this many queries' traffic grows so many times at once, though most queries' does
// not. If it goes on for longer, it is the new normal.
constexpr int64_t kFewestSurgeQueries = 8;
constexpr double kSurgeGrowth = 4;
constexpr Window kLongestSurgeWindows = 16;

Network WithHeadroom(Network network) {
  int64_t& bits = network.config.limits.register_bits_per_stage;
  bits = bits / 100 * kRegisterGrowthPercent;
  return network;
}

// The revised query, needing no more than it did before.
AllocatedQuery WithinNeeds(AllocatedQuery revised, const AllocatedQuery& before) {
  for (size_t i = 0; i < revised.taps.size(); ++i) {
    for (const auto part : kRoomParts) {
      int64_t& need = revised.taps[i].need.*part;
      need = std::min(need, before.taps[i].need.*part);
    }
  }
  return revised;
}

std::vector<AllocatedQuery> WithBareNeeds(std::vector<AllocatedQuery> queries) {
  for (AllocatedQuery& query : queries) {
    for (Tap& tap : query.taps) {
      tap.kept = {};
      tap.kept_spare = 0;
    }
  }
  return queries;
}

// A tap that was sized without measurements may grow freely.
void Temper(const AllocatedQuery& before, AllocatedQuery& revised) {
  for (size_t i = 0; i < revised.taps.size(); ++i) {
    if (before.taps[i].load.small) continue;
    for (const auto room : {&Tap::need, &Tap::want}) {
      for (const auto part : {&Room::cells, &Room::cache_slots, &Room::spills}) {
        int64_t& amount = revised.taps[i].*room.*part;
        amount =
            std::min(amount, kTemperedGrowth * std::max(before.taps[i].*room.*part, kModestAmount));
      }
    }
  }
}

int64_t Slots(const AllocatedQuery& query, Room Tap::*room) {
  int64_t slots = 0;
  for (const Tap& tap : query.taps) {
    for (const auto part : kRoomParts) slots += tap.*room.*part;
  }
  return slots;
}

bool HasSwollen(const AllocatedQuery& before, const AllocatedQuery& revised) {
  return !std::ranges::equal(before.taps, revised.taps, [](const Tap& was, const Tap& is) {
    return was.load.small || is.load.volume <= kSurgeGrowth * was.load.volume;
  });
}

Window LastWindowOf(const std::vector<History>& histories) {
  Window last = kNeverRevised;
  for (const History& history : histories) {
    if (!history.recent.empty()) last = std::max(last, history.recent.back().window);
  }
  return last;
}

// Whether every query that is not late had all the tuples that it wanted.
bool IsCalm(const Allocation& plan, const std::vector<History>& histories) {
  return std::ranges::equal(plan.queries, histories, [](const auto& query, const History& history) {
    return query.IsLate() || history.recent.empty() || !history.recent.back().usage.throttled;
  });
}

// The largest count up to `most` that fits, if all below it do.
size_t MostThatFit(size_t most, const auto& fits) {
  size_t fitting = 0;
  size_t too_many = most + 1;
  for (size_t count = most; fitting + 1 < too_many; count = (fitting + too_many) / 2) {
    (fits(count) ? fitting : too_many) = count;
  }
  return fitting;
}

uint64_t RosterOf(const Allocation& plan) {
  uint64_t hash = 0;
  for (const AllocatedQuery& query : plan.queries) {
    hash = Mix(hash,
               wire::Fingerprint(query.name, query.version, query.coarseness, query.revised_for));
  }
  return hash;
}

}  // namespace

Replanner::Replanner(const Training& training, const Network& network)
    : training_(training), network_(network), with_headroom_(WithHeadroom(network)) {}

std::optional<Allocation> Replanner::Improve(const Allocation& current,
                                             const std::vector<History>& histories) {
  std::vector<Revised> revisions = FindRevisions(current, histories);
  const bool new_roster = last_roster_.exchange(RosterOf(current)) != RosterOf(current);
  const bool surges = NoteSurge(current, revisions, LastWindowOf(histories));
  LimitLate(current, revisions);
  if (revisions.empty() && !new_roster) return std::nullopt;

  const bool calm = IsCalm(current, histories);
  const uint8_t harmless = std::max(current.spare_cut, kHarmlessCut);
  if (const std::vector<Revised> all = WithShares(revisions); Fit(current, all)) {
    std::optional<Allocation> plan = WithRevisions(current, all, calm);
    if (!plan || plan->spare_cut <= harmless) return plan;
  }
  // The room would come from queries that are doing well, as when a surge hits a hundred others.
  for (auto& [index, revision] : revisions) Temper(current.queries[index], revision.query);
  // No room would make a surge's queries exact, and what they took would come out of the cells that
  // name its victims.
  if (surges) {
    revisions = WithShares(std::move(revisions));
    KeepHarmless(current, harmless, revisions);
    return WithRevisions(current, revisions, calm);
  }
  Allocation plan = current;
  MakeRoomForFirst(plan, revisions);
  if (!Fit(plan, revisions)) KeepHarmless(plan, kDeepestCut, revisions);
  SortByGrowth(&Tap::want, plan, revisions);
  const size_t shares = MostThatFit(
      revisions.size(), [&](size_t count) { return Fit(plan, WithShares(revisions, count)); });
  return WithRevisions(plan, WithShares(revisions, shares), calm);
}

// The first `count` keep their shares of what they now want.
std::vector<Replanner::Revised> Replanner::WithShares(std::vector<Revised> revisions,
                                                      size_t count) {
  for (Revised& one : std::span(revisions).first(std::min(count, revisions.size())))
    KeepShare(one.revision.query);
  return revisions;
}

bool Replanner::HasRoom(const Allocation& plan, const std::vector<AllocatedQuery>& queries,
                        uint8_t cut, Margin::Use use) const {
  return CheckRoom(queries, cut, training_, network_, Margin(use, plan, network_)).ok();
}

// Whether they do without taking what another query keeps.
bool Replanner::Fit(const Allocation& plan, const std::vector<Revised>& revisions) const {
  return HasRoom(plan, Grown(plan, revisions, 0), kDeepestCut);
}

// The first plan's queries give up what they keep only for each other.
void Replanner::MakeRoomForFirst(Allocation& plan, std::vector<Revised>& revisions) const {
  for (bool less = true; less;) {
    std::vector<AllocatedQuery> alone = Grown(plan, WithShares(revisions), 0);
    std::erase_if(alone, std::not_fn(&AllocatedQuery::IsFirst));
    if (HasRoom(plan, alone, kDeepestCut)) return;
    less = false;
    for (AllocatedQuery& query : plan.queries) less |= KeepLess(query);
    for (Revised& one : revisions) KeepLess(one.revision.query);
  }
}

// Returns whether one is under way.
bool Replanner::NoteSurge(const Allocation& plan, const std::vector<Revised>& revisions,
                          Window now) {
  if (surge_end_ != kNever && now < surge_end_) return true;
  const auto swollen = std::ranges::count_if(revisions, [&](const Revised& one) {
    return HasSwollen(plan.queries[one.index], one.revision.query);
  });
  if (swollen < kFewestSurgeQueries || 2 * swollen > std::ssize(plan.queries)) {
    surge_end_ = kNever;
  } else if (surge_end_ == kNever) {
    surge_end_ = now + kLongestSurgeWindows;
  }
  return surge_end_ != kNever && now < surge_end_;
}

void Replanner::SortByGrowth(Room Tap::*room, const Allocation& plan,
                             std::vector<Revised>& revisions) {
  std::ranges::stable_sort(revisions, {}, [&](const Revised& one) {
    return Slots(one.revision.query, room) - Slots(plan.queries[one.index], room);
  });
}

// Keeps the smallest revisions, as far as they fit at that cut.
void Replanner::KeepHarmless(const Allocation& plan, uint8_t cut, std::vector<Revised>& revisions,
                             Margin::Use use) const {
  SortByGrowth(&Tap::want, plan, revisions);
  const size_t harmless = MostThatFit(revisions.size(), [&](size_t count) {
    std::vector<AllocatedQuery> queries = plan.queries;
    for (const auto& [index, revision] : std::span(revisions).first(count))
      queries[index] = revision.query;
    return HasRoom(plan, queries, cut, use);
  });
  revisions.resize(harmless);
}

// Late queries grow only into room that a newcomer could have.
void Replanner::LimitLate(const Allocation& plan, std::vector<Revised>& revisions) const {
  const auto rest = std::ranges::stable_partition(
      revisions, [&](const Revised& one) { return !plan.queries[one.index].IsLate(); });
  std::vector<Revised> late(rest.begin(), rest.end());
  revisions.erase(rest.begin(), rest.end());
  KeepHarmless(plan, plan.spare_cut, late, Margin::Use::kNewcomers);
  std::ranges::move(late, std::back_inserter(revisions));
}

std::optional<Allocation> Replanner::WithRevisions(const Allocation& current,
                                                   const std::vector<Revised>& revisions,
                                                   bool calm) const {
  Allocation plan = current;
  bool changed = !revisions.empty() && ApplyRooms(revisions, plan);
  if (changed) ApplyReservations(revisions, plan);
  changed |= Refine(plan);
  changed |= DropFallbacks(plan.queries, calm, network_);
  changed |= Rebalance(plan.queries, network_.config);

  // A new cut moves every view, which costs a window's standing bounds.
  const Margin spare(Margin::Use::kSpareRoom, current, network_);
  const bool roomier =
      current.spare_cut >= kWorthwhileCutSteps &&
      CheckRoom(plan.queries, current.spare_cut - kWorthwhileCutSteps, training_, network_, spare)
          .ok();
  if (!roomier && !changed) return std::nullopt;
  if (roomier) plan.spare_cut = 0;
  const Margin margin = roomier ? spare : Margin(Margin::Use::kGrowth, current, network_);
  if (!LayOut(plan, training_, network_, margin).ok()) return std::nullopt;
  plan.grown_share = margin.GrownShare(WithoutSlots(plan.program));
  return plan;
}

std::vector<Replanner::Revised> Replanner::FindRevisions(
    const Allocation& plan, const std::vector<History>& histories) const {
  bool small = true;
  const Window now = LastWindowOf(histories);
  Window last_revision = kNeverRevised;
  for (size_t i = 0; i < histories.size(); ++i) {
    small &= network_.IsSmall(BusiestPackets(histories[i]));
    last_revision = std::max(last_revision, plan.queries[i].revised_for);
  }
  std::vector<Revised> revisions;
  bool due = last_revision + kLazyWindows <= now && plan.from + kLazyWindows <= now;
  for (size_t i = 0; i < histories.size(); ++i) {
    if (auto revision = Revise(plan.queries[i], histories[i], small, plan.program, network_)) {
      due |= revision->urgent;
      revisions.push_back({i, *std::move(revision)});
    }
  }
  if (!due) revisions.clear();
  return revisions;
}

// The plan's queries with all the revisions, of which only the first `count` may need more.
std::vector<AllocatedQuery> Replanner::Grown(const Allocation& plan,
                                             const std::vector<Revised>& revisions, size_t count) {
  std::vector<AllocatedQuery> queries = plan.queries;
  for (size_t i = 0; i < revisions.size(); ++i) {
    const AllocatedQuery& before = plan.queries[revisions[i].index];
    const AllocatedQuery& revised = revisions[i].revision.query;
    AllocatedQuery& query = queries[revisions[i].index];
    query = i < count ? revised : WithinNeeds(revised, before);
    query.reservation = std::min(revised.reservation, before.reservation);
  }
  return queries;
}

// Every revised query gets its new wants and gives up what it no longer needs. Needs then grow,
// the smallest first, as far as they fit.
bool Replanner::ApplyRooms(std::vector<Revised> revisions, Allocation& plan) const {
  SortByGrowth(&Tap::need, plan, revisions);
  const auto growing = [&](size_t count) { return Grown(plan, revisions, count); };
  std::vector<AllocatedQuery> queries = growing(MostThatFit(revisions.size(), [&](size_t count) {
    return CheckRoom(WithBareNeeds(growing(count)), kDeepestCut, training_, with_headroom_).ok() &&
           HasRoom(plan, growing(count), FairCut(plan));
  }));
  if (!CheckRoom(queries, kDeepestCut, training_, network_).ok()) return false;
  plan.queries = std::move(queries);
  return true;
}

// Reservations grow into what is free, in equal shares where that is too little.
void Replanner::ApplyReservations(std::vector<Revised> revisions, Allocation& plan) const {
  const auto lack = [&](const Revised& one) {
    const AllocatedQuery& query = plan.queries[one.index];
    return std::min(one.revision.query.reservation, MostTuplesOf(query, network_.config)) -
           query.reservation;
  };
  std::ranges::stable_sort(revisions, {}, lack);
  int64_t left = TuplesToReserve(plan.queries, network_.config);
  auto waiting = std::ssize(revisions) + 1;  // One share stays free for newcomers.
  for (const Revised& one : revisions) {
    const int64_t more = std::max<int64_t>(0, std::min(lack(one), left / waiting--));
    plan.queries[one.index].reservation += more;
    left -= more;
  }
}

// Makes coarse queries whole, the cheapest first, as far as there is room. Those that are left get
// the finest form that their equal shares of the rest allow.
bool Replanner::Refine(Allocation& plan) const {
  const Config& config = network_.config;
  std::vector<std::pair<size_t, Candidates>> coarse;
  int64_t lacking = 0;  // Reservations grow only so far, so what is free on paper may be in use.
  for (size_t i = 0; i < plan.queries.size(); ++i) {
    AllocatedQuery query = plan.queries[i];
    lacking += std::max<int64_t>(0, query.expected_tuples - query.Demand());
    if (!query.coarse) continue;
    query.fallback.reset();
    query.coarseness = 0;
    query.live_tuples.reset();
    query.revised_for = std::max(query.revised_for, plan.from);
    Size(query, network_);
    for (Tap& tap : query.taps) tap.parts = std::max(tap.parts, PartsFor(tap, network_));
    Candidates& forms = coarse.emplace_back(i, CoarserForms(query, network_)).second;
    if (plan.spare_cut == kDeepestCut) forms[0] = WithLessRoom(query, kMostNeedDivisor, network_);
  }
  std::ranges::stable_sort(coarse, {},
                           [&](const auto& one) { return CostOf(one.second[0], network_); });

  std::vector<std::pair<size_t, const AllocatedQuery*>> finer;
  int64_t for_whole = TuplesLeft(plan.queries, {}, config) - lacking;
  int64_t for_coarse = TuplesLeft(plan.queries, {.coarse = true}, config) - lacking;
  auto waiting = std::ssize(coarse);
  for (const auto& [index, forms] : coarse) {
    const AllocatedQuery& now = plan.queries[index];
    const int64_t among = kCoarseNewcomers * waiting--;
    const auto form = std::ranges::find_if(forms, [&](const AllocatedQuery& one) {
      return one.reservation <= MostTuplesOf(one, config) &&
             (one.coarse ? IsModest(one, for_coarse + now.Demand(), among, config)
                         : one.reservation <= for_whole);
    });
    if (form == forms.end() || form->coarseness >= now.coarseness) continue;
    finer.emplace_back(index, &*form);
    for_coarse -= form->reservation - now.Demand();
    for_whole = std::min(for_coarse, for_whole - (form->coarse ? 0 : form->reservation));
  }
  const auto with = [&](size_t count) {
    std::vector<AllocatedQuery> queries = plan.queries;
    for (const auto& [index, form] : std::span(finer).first(count)) queries[index] = *form;
    return queries;
  };
  const size_t count = MostThatFit(finer.size(), [&](size_t tried) {
    const bool late = std::ranges::any_of(std::span(finer).first(tried),
                                          [](const auto& one) { return one.second->IsLate(); });
    if (!late) return HasRoom(plan, with(tried), FairCut(plan));
    const Margin margin(Margin::Use::kNewcomers, plan, network_);
    return CheckLeftoverRoom(with(tried), plan.spare_cut, training_, network_, margin).ok();
  });
  // What was reserved for each stays, for a fallback to the form that it had.
  std::vector<AllocatedQuery> queries = with(count);
  for (const auto& [index, form] : std::span(finer).first(count)) {
    const AllocatedQuery& before = plan.queries[index];
    queries[index].fallback = before.fallback.value_or(plan::ThresholdsOf(before.split));
    queries[index].reservation = before.reservation;
  }
  plan.queries = std::move(queries);
  return count > 0;
}

}  // namespace needlepoint::allocate
