#include "planning/replanner.h"

#include <algorithm>

#include "base/wire.h"
#include "planning/budget.h"
#include "planning/candidates.h"
#include "planning/chooser.h"
#include "planning/layout.h"

namespace needlepoint::planning {
namespace {

// Needs and reservations grow only to these shares of the registers and of the stream budget, so
// that a surge neither shuts out new queries nor takes all that is spare.
constexpr int64_t kRegisterGrowthPercent = 65;
constexpr int64_t kTupleGrowthPercent = 85;
constexpr Window kLazyWindows = 10;  // Between plans that only save room or tuples.
constexpr int kMaxRefinements = 16;  // Coarse queries tried in one call.
constexpr int kWorthwhileThriftSteps = 2;
constexpr uint8_t kHarmlessThrift = 3;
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
PlannedQuery WithinNeeds(PlannedQuery revised, const PlannedQuery& before) {
  for (size_t i = 0; i < revised.taps.size(); ++i) {
    for (const auto part : kRoomParts) {
      int64_t& need = revised.taps[i].need.*part;
      need = std::min(need, before.taps[i].need.*part);
    }
  }
  return revised;
}

// A tap that was sized without measurements may grow freely.
void Temper(const PlannedQuery& before, PlannedQuery& revised) {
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

int64_t Slots(const PlannedQuery& query, Room Tap::*room) {
  int64_t slots = 0;
  for (const Tap& tap : query.taps) {
    for (const auto part : kRoomParts) slots += tap.*room.*part;
  }
  return slots;
}

bool HasSwollen(const PlannedQuery& before, const PlannedQuery& revised) {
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

// The largest count up to `most` that fits, if all below it do.
size_t MostThatFit(size_t most, const auto& fits) {
  size_t fitting = 0;
  size_t too_many = most + 1;
  for (size_t count = most; fitting + 1 < too_many; count = (fitting + too_many) / 2) {
    (fits(count) ? fitting : too_many) = count;
  }
  return fitting;
}

uint64_t RosterOf(const Plan& plan) {
  uint64_t hash = 0;
  for (const PlannedQuery& query : plan.queries) {
    hash = Mix(hash,
               wire::Fingerprint(query.name, query.version, query.coarseness, query.revised_for));
  }
  return hash;
}

}  // namespace

Replanner::Replanner(const Training& training, const Network& network)
    : training_(training), network_(network), with_headroom_(WithHeadroom(network)) {}

std::optional<Plan> Replanner::Improve(const Plan& current, const std::vector<History>& histories) {
  std::vector<Revised> revisions = FindRevisions(current, histories);
  const bool new_roster = last_roster_.exchange(RosterOf(current)) != RosterOf(current);
  const bool surges = NoteSurge(current, revisions, LastWindowOf(histories));
  if (revisions.empty() && !new_roster) return std::nullopt;

  std::optional<Plan> plan = WithRevisions(current, revisions);
  if (!plan || plan->thrift <= std::max(current.thrift, kHarmlessThrift)) return plan;
  // The room would come from queries that are doing well, as when a surge hits a hundred others.
  for (auto& [index, revision] : revisions) Temper(current.queries[index], revision.query);
  if (surges) KeepHarmless(current, revisions);
  return WithRevisions(current, revisions);
}

// Returns whether one is under way.
bool Replanner::NoteSurge(const Plan& plan, const std::vector<Revised>& revisions, Window now) {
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

void Replanner::SortByGrowth(Room Tap::*room, const Plan& plan, std::vector<Revised>& revisions) {
  std::ranges::stable_sort(revisions, {}, [&](const Revised& one) {
    return Slots(one.revision.query, room) - Slots(plan.queries[one.index], room);
  });
}

// No room would make a surge's queries exact, and what they took would come out of the cells that
// name its victims. So only the smallest revisions are made, as far as room is free.
void Replanner::KeepHarmless(const Plan& plan, std::vector<Revised>& revisions) const {
  SortByGrowth(&Tap::want, plan, revisions);
  const size_t harmless = MostThatFit(revisions.size(), [&](size_t count) {
    std::vector<PlannedQuery> queries = plan.queries;
    for (const auto& [index, revision] : std::span(revisions).first(count))
      queries[index] = revision.query;
    return CheckRoom(queries, std::max(plan.thrift, kHarmlessThrift), training_, network_).ok();
  });
  revisions.resize(harmless);
}

std::optional<Plan> Replanner::WithRevisions(const Plan& current,
                                             const std::vector<Revised>& revisions) const {
  Plan plan = current;
  bool changed = !revisions.empty() && ApplyRooms(revisions, plan);
  if (changed) ApplyReservations(revisions, plan);
  changed |= Refine(plan);
  changed |= Rebalance(plan.queries, network_.config);
  if (!changed && current.thrift < kWorthwhileThriftSteps) return std::nullopt;

  // A new thrift moves every view, which costs a window's standing bounds.
  plan.thrift = 0;
  if (!LayOut(plan, training_, network_).ok()) return std::nullopt;
  if (plan.thrift + kWorthwhileThriftSteps <= current.thrift) return plan;
  if (!changed) return std::nullopt;
  if (plan.thrift < current.thrift) {
    plan.thrift = current.thrift;
    if (!LayOut(plan, training_, network_).ok()) return std::nullopt;
  }
  return plan;
}

std::vector<Replanner::Revised> Replanner::FindRevisions(
    const Plan& plan, const std::vector<History>& histories) const {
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

// Every revised query gets its new wants and gives up what it no longer needs. Needs then grow,
// the smallest first, as far as they fit.
bool Replanner::ApplyRooms(std::vector<Revised> revisions, Plan& plan) const {
  SortByGrowth(&Tap::need, plan, revisions);
  const auto growing = [&](size_t count) {
    std::vector<PlannedQuery> queries = plan.queries;
    for (size_t i = 0; i < revisions.size(); ++i) {
      const PlannedQuery& before = plan.queries[revisions[i].index];
      const PlannedQuery& revised = revisions[i].revision.query;
      PlannedQuery& query = queries[revisions[i].index];
      query = i < count ? revised : WithinNeeds(revised, before);
      query.reservation = std::min(revised.reservation, before.reservation);
    }
    return queries;
  };
  std::vector<PlannedQuery> queries = growing(MostThatFit(revisions.size(), [&](size_t count) {
    return CheckRoom(growing(count), kMostThrift, training_, with_headroom_).ok();
  }));
  if (!CheckRoom(queries, kMostThrift, training_, network_).ok()) return false;
  plan.queries = std::move(queries);
  return true;
}

void Replanner::ApplyReservations(const std::vector<Revised>& revisions, Plan& plan) const {
  const Capacity capacity = CapacityOf(network_.config);
  int64_t left = capacity.choice / 100 * kTupleGrowthPercent;
  for (const PlannedQuery& query : plan.queries) left -= ChargeOf(query);
  auto waiting = std::ssize(revisions);
  for (const auto& [index, revision] : revisions) {
    int64_t& reservation = plan.queries[index].reservation;
    const int64_t wanted = std::min(revision.query.reservation, capacity.node) - reservation;
    const int64_t more = std::max<int64_t>(0, std::min(wanted, left / waiting--));
    reservation += more;
    left -= more;
  }
}

bool Replanner::Refine(Plan& plan) const {
  const Chooser chooser(training_, network_);
  bool refined = false;
  int tries = kMaxRefinements;
  // Reservations grow only so far, so what is free on paper may be in use.
  const auto affordable = [&] {
    int64_t expected = 0;
    for (const PlannedQuery& query : plan.queries) expected += query.expected_tuples;
    return expected <= CapacityOf(network_.config).choice &&
           chooser.Fits(plan.queries, FairThrift(plan)).ok();
  };
  for (PlannedQuery& query : plan.queries) {
    if (!query.coarse || tries-- <= 0) continue;
    const PlannedQuery coarse = query;
    query.coarseness = 0;
    query.live_tuples.reset();
    Size(query, network_);
    for (const PlannedQuery& form : CoarserForms(query, network_)) {
      query = form.coarseness < coarse.coarseness ? form : coarse;
      if (query.coarseness == coarse.coarseness || affordable()) break;
    }
    refined |= query.coarseness < coarse.coarseness;
  }
  return refined;
}

}  // namespace needlepoint::planning
