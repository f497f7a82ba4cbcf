#include "allocate/replanner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "allocate/budget.h"
#include "allocate/chooser.h"
#include "allocate/coarse_forms.h"
#include "allocate/long_tables.h"
#include "allocate/reservations.h"
#include "allocate/search.h"
#include "allocate/trials.h"
#include "base/wire.h"

namespace needlepoint::allocate {
namespace {

// Needs grow only to this share of the registers, so that a surge neither shuts out new queries nor
// takes all that is spare.
constexpr int64_t kRegisterGrowthPercent = 65;
constexpr Window kLazyWindows = 10;  // Between plans that only save room or tuples.
// A small network's queries rely on their spills, so it counts as small until it is well past that.
constexpr double kOutgrowingFactor = 2;
constexpr int64_t kTemperedGrowth = 2;
constexpr int64_t kModestAmount = 128;
constexpr uint32_t kMostReservedLevel = 2;  // Earlier releases cannot read `most_reserved`.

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

// The coarse query's whole form, and then its coarser ones.
Candidates FormsFromWhole(AllocatedQuery query, Window from, const Network& network) {
  query.fallback.reset();
  query.coarseness = 0;
  query.live_tuples.reset();
  query.revised_for = std::max(query.revised_for, from);
  Size(query, network);
  for (Tap& tap : query.taps) tap.parts = std::max(tap.parts, PartsFor(tap, network));
  return CoarserForms(query, network);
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
  Allocation plan = current;
  RestoreWithheld(plan.queries);
  std::vector<Revised> revisions = FindRevisions(plan, histories);
  const bool new_roster = last_roster_.exchange(RosterOf(plan)) != RosterOf(plan);
  const bool surges = NoteSurge(plan, revisions, LastWindowOf(histories));
  const auto on_trial = [](const AllocatedQuery& query) { return query.on_trial.has_value(); };
  if (revisions.empty() && !new_roster && std::ranges::none_of(plan.queries, on_trial))
    return std::nullopt;

  std::map<size_t, AllocatedQuery> grown;
  for (const auto& [index, revision] : revisions) {
    if (!surges && Slots(revision.query, &Tap::want) > Slots(plan.queries[index], &Tap::want))
      grown[index] = revision.query;
  }
  LimitTheYounger(plan, revisions);
  if (!revisions.empty()) revisions = Ration(std::move(revisions), surges, plan);
  bool changed = !revisions.empty() && ApplyRooms(revisions, plan);
  if (changed) ApplyReservations(revisions, plan);
  changed |= JudgeTrials(plan.queries, histories, network_);
  changed |= Refine(plan);
  changed |= DropFallbacks(plan, IsCalm(current, histories), network_);
  changed |= Rebalance(plan.queries, network_.config);
  changed |= LendFreeRoom(plan, training_, network_);
  changed |= RecallLoans(grown, training_, network_, plan);
  if (!changed) return std::nullopt;
  const absl::Status laid_out = Lender(Claim::kGrowth, current, training_, network_).LayOut(plan);
  if (laid_out.ok()) {
    if (RosterOf(plan) != RosterOf(current)) last_roster_ = 0;  // It may never be published.
    return plan;
  }
  spdlog::warn("the plan stays as it is, as its revision does not fit: {}",
               std::string(laid_out.message()));
  return std::nullopt;
}

// The oldest queries may grow into room that the others must leave, so those are first judged
// alone.
void Replanner::LimitTheYounger(const Allocation& plan, std::vector<Revised>& revisions) const {
  const auto is_oldest = [&, oldest = OldestRank(plan)](const Revised& one) {
    return plan.queries[one.index].Rank() == oldest;
  };
  if (std::ranges::all_of(revisions, is_oldest) || std::ranges::none_of(revisions, is_oldest))
    return;
  std::vector<Revised> younger;
  std::ranges::remove_copy_if(revisions, std::back_inserter(younger), is_oldest);
  if (HasRoom(plan, Grown(plan, WithShares(younger), younger.size()))) return;
  for (auto& [index, revision] : younger) Temper(plan.queries[index], revision.query);
  younger = WithShares(std::move(younger));
  KeepWhatFits(plan, younger);
  std::erase_if(revisions, std::not_fn(is_oldest));
  std::ranges::move(younger, std::back_inserter(revisions));
}

// The revisions as far as there is room for them beside the others' guarantees.
std::vector<Replanner::Revised> Replanner::Ration(std::vector<Revised> revisions, bool surges,
                                                  Allocation& plan) const {
  if (std::vector<Revised> all = WithShares(revisions); Fit(plan, all)) return all;
  for (auto& [index, revision] : revisions) Temper(plan.queries[index], revision.query);
  // No room would make a surge's queries exact, and what they took would come out of the cells that
  // name its victims.
  if (surges) {
    revisions = WithShares(std::move(revisions));
    KeepWhatFits(plan, revisions);
    return revisions;
  }
  ShareAmongEquals(plan, revisions);
  if (!Fit(plan, revisions)) KeepWhatFits(plan, revisions);
  SortByGrowth(&Tap::want, plan, revisions);
  const auto fit = [&](size_t count) { return Fit(plan, WithShares(revisions, count)); };
  return WithShares(revisions, MostThatFit(revisions.size(), fit));
}

// The first `count` keep their shares of what they now want.
std::vector<Replanner::Revised> Replanner::WithShares(std::vector<Revised> revisions,
                                                      size_t count) {
  for (Revised& one : std::span(revisions).first(std::min(count, revisions.size())))
    KeepShare(one.revision.query);
  return revisions;
}

bool Replanner::HasRoom(const Allocation& plan, std::vector<AllocatedQuery> queries,
                        Claim claim) const {
  return Lender(claim, plan, training_, network_).CheckRoom(std::move(queries)).ok();
}

// Whether they do without taking what another query keeps.
bool Replanner::Fit(const Allocation& plan, const std::vector<Revised>& revisions) const {
  return HasRoom(plan, Grown(plan, revisions, 0));
}

// Queries that were sized together give up some of what they keep for each other, but only as far
// as they would if no younger query had come.
void Replanner::ShareAmongEquals(Allocation& plan, std::vector<Revised>& revisions) const {
  const auto rank_of = [](const Revised& one) { return one.revision.query.Rank(); };
  const Seniority rank = rank_of(*std::ranges::min_element(revisions, {}, rank_of));
  const auto keep_less = [&](AllocatedQuery& query) {
    return query.Rank() == rank && KeepLess(query);
  };
  for (bool less = true; less;) {
    std::vector<AllocatedQuery> alone = Grown(plan, WithShares(revisions), 0);
    std::erase_if(alone, [&](const AllocatedQuery& query) { return query.Rank() > rank; });
    if (HasRoom(plan, std::move(alone))) return;
    less = std::ranges::count_if(plan.queries, keep_less) > 0;
    for (Revised& one : revisions) keep_less(one.revision.query);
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

// Keeps the smallest revisions, as far as they fit.
void Replanner::KeepWhatFits(const Allocation& plan, std::vector<Revised>& revisions) const {
  SortByGrowth(&Tap::want, plan, revisions);
  const size_t fitting = MostThatFit(revisions.size(), [&](size_t count) {
    std::vector<AllocatedQuery> queries = plan.queries;
    for (const auto& [index, revision] : std::span(revisions).first(count))
      queries[index] = revision.query;
    return HasRoom(plan, std::move(queries));
  });
  revisions.resize(fitting);
}

std::vector<Replanner::Revised> Replanner::FindRevisions(
    const Allocation& plan, const std::vector<History>& histories) const {
  bool small = true;
  const Window now = LastWindowOf(histories);
  Window last_revision = kNeverRevised;
  for (size_t i = 0; i < histories.size(); ++i) {
    const auto windows = static_cast<double>(plan.queries[i].split.period.windows);
    small &= network_.IsSmall(BusiestPackets(histories[i]) / windows / kOutgrowingFactor);
    last_revision = std::max(last_revision, plan.queries[i].revised_for);
  }
  std::vector<Revised> revisions;
  bool due = last_revision + kLazyWindows <= now && plan.from + kLazyWindows <= now;
  for (size_t i = 0; i < histories.size(); ++i) {
    const bool fits = network_.IsSmall(BusiestPackets(histories[i]) / kOutgrowingFactor);
    if (auto revision =
            Revise(plan.queries[i], histories[i], small && fits, plan.program, network_)) {
      due |= revision->urgent;
      revisions.push_back({i, *std::move(revision)});
    }
  }
  if (!due) revisions.clear();
  return revisions;
}

// The plan's queries with all the revisions, of which only the first `count` may need more, and
// none that is late.
std::vector<AllocatedQuery> Replanner::Grown(const Allocation& plan,
                                             const std::vector<Revised>& revisions, size_t count) {
  std::vector<AllocatedQuery> queries = plan.queries;
  for (size_t i = 0; i < revisions.size(); ++i) {
    const AllocatedQuery& before = plan.queries[revisions[i].index];
    const AllocatedQuery& revised = revisions[i].revision.query;
    AllocatedQuery& query = queries[revisions[i].index];
    query = i < count && !before.IsLate() ? revised : WithinNeeds(revised, before);
    query.reservation = std::min(revised.reservation, before.reservation);
    if (query.reservation < before.reservation && !before.IsLate() &&
        plan.members.level >= kMostReservedLevel)
      query.most_reserved = std::max(before.most_reserved.value_or(0), before.reservation);
  }
  return queries;
}

// Every revised query gets its new wants and gives up what it no longer needs. Needs then grow,
// the smallest first, as far as they fit.
bool Replanner::ApplyRooms(std::vector<Revised> revisions, Allocation& plan) const {
  SortByGrowth(&Tap::need, plan, revisions);
  const auto growing = [&](size_t count) { return Grown(plan, revisions, count); };
  const Lender with_headroom(Claim::kFirstQueries, plan, training_, with_headroom_);
  std::vector<AllocatedQuery> queries = growing(MostThatFit(revisions.size(), [&](size_t count) {
    return with_headroom.CheckRoom(WithBareNeeds(growing(count))).ok() &&
           HasRoom(plan, growing(count));
  }));
  if (!HasRoom(plan, queries)) return false;
  plan.queries = std::move(queries);
  return true;
}

// A reservation grows as if no later query had come, so that it regains what those were given
// during a lull. Beyond the most that it has had, it never takes what they hold; a plan that cannot
// record that favours the older query. Where there is too little, the queries have equal shares.
void Replanner::ApplyReservations(std::vector<Revised> revisions, Allocation& plan) const {
  const Config& config = network_.config;
  const auto lack = [&](const Revised& one) {
    const AllocatedQuery& query = plan.queries[one.index];
    return std::min(one.revision.query.reservation, MostTuplesOf(query, config)) -
           query.reservation;
  };
  std::erase_if(revisions,
                [&](const Revised& one) { return one.revision.query.on_trial || lack(one) <= 0; });
  std::ranges::stable_sort(revisions, {}, lack);
  auto waiting = std::ssize(revisions);
  const auto share_of = [&](const Ledger& ledger) {
    return (ledger.left() - CapacityOf(config).margin) / waiting;
  };
  for (const Revised& one : revisions) {
    AllocatedQuery& query = plan.queries[one.index];
    const int64_t regained = plan.members.level < kMostReservedLevel
                                 ? lack(one)
                                 : query.most_reserved.value_or(0) - query.reservation;
    const int64_t more = std::min(
        {lack(one), share_of(Ledger::OfReservations(plan.queries, network_, query.admission)),
         std::max(regained, share_of(Ledger::OfGuarantees(plan.queries, network_)))});
    query.reservation += std::max<int64_t>(0, more);
    --waiting;
  }
}

// Makes coarse queries whole, the oldest and cheapest first, as far as there is room. Those that
// are left get the finest form that their equal shares of the rest allow.
bool Replanner::Refine(Allocation& plan) const {
  const Config& config = network_.config;
  Ledger tuples = Ledger::OfDemands(plan.queries, /*expiring=*/false, config);
  std::vector<std::pair<size_t, Candidates>> coarse;
  for (size_t i = 0; i < plan.queries.size(); ++i) {
    // Reservations grow only so far, so what is free on paper may be in use.
    tuples.Hold(plan.queries[i].name, plan.queries[i].expected_tuples);
    if (plan.queries[i].coarse)
      coarse.emplace_back(i, FormsFromWhole(plan.queries[i], plan.from, network_));
  }
  std::ranges::stable_sort(coarse, {}, [&](const auto& one) {
    return std::pair(one.second[0].Rank(), CostOf(one.second[0], network_));
  });

  std::vector<std::pair<size_t, AllocatedQuery>> finer;
  auto waiting = std::ssize(coarse);
  for (auto& [index, forms] : coarse) {
    const AllocatedQuery& now = plan.queries[index];
    const int64_t among = kNewcomersToCome * waiting--;
    const auto form = std::ranges::find_if(forms, [&](const AllocatedQuery& one) {
      return CheckDivisible(one, config).ok() &&
             tuples.Check(one.name, one.reservation, one.coarse).ok() &&
             IsModest(one, tuples.left() + now.Demand(), among, config);
    });
    if (form == forms.end() || form->coarseness >= now.coarseness) continue;
    tuples.Hold(form->name, form->reservation);
    // What was reserved for it stays, for a fallback to the form that it had.
    form->fallback = now.fallback.value_or(plan::ThresholdsOf(now.split));
    form->reservation = now.reservation;
    form->long_tables.clear();  // It needs room for new ones.
    finer.emplace_back(index, std::move(*form));
  }
  const auto with = [&](size_t count) {
    std::vector<AllocatedQuery> queries = plan.queries;
    for (const auto& [index, form] : std::span(finer).first(count)) queries[index] = form;
    return queries;
  };
  const size_t count = MostThatFit(finer.size(), [&](size_t tried) {
    const bool late = finer[tried - 1].second.IsLate();
    return HasRoom(plan, with(tried), late ? Claim::kLateNewcomers : Claim::kNewcomers);
  });
  for (auto& [index, form] : std::span(finer).first(count)) {
    // Those that it has count on until their period ends.
    form.long_tables = std::move(plan.queries[index].long_tables);
    form.outgrown = form.split.period.IsLong();
    plan.queries[index] = std::move(form);
  }
  return count > 0;
}

}  // namespace needlepoint::allocate
