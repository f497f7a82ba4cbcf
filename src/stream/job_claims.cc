// What a run is expected to take, and what it claims of the scheduler.
#include <algorithm>

#include "program/packet_sample.h"
#include "stream/job.h"
#include "stream/run_setup.h"

namespace needlepoint::stream {
namespace {

// Tuples a switch. A round is cut down to no less than the first, or the second if the share is
// small.
constexpr int64_t kWorthwhileGrant = 4;
constexpr int64_t kSmallestGrant = 2;

// Questions about keys in doubt mostly get silence, so they fill only this fraction of their
// limits.
constexpr int64_t kFilledFraction = 4;

constexpr int64_t kMostGrowth = 2;          // Of what a run has shown that it needs.
constexpr int64_t kNearlyDoneFraction = 4;  // Of what it has spent, so much is left.

// A light run that has only to fetch what the switches have counted will be exact for its price.
// The prices of flooded runs are guesses that mostly prove far too low.
constexpr int64_t kWorthOfAKnownPrice = 8;

// A throttled query gets one round this often, however dear it seems, as it may have turned light.
constexpr uint64_t kWindowsBetweenLooks = 2;

int64_t WorthwhileGrant(const Context& context) {
  const int64_t switches = context.switches();
  return std::clamp(context.budget.share() / 4, kSmallestGrant * switches,
                    kWorthwhileGrant * switches);
}

}  // namespace

// A query that was throttled may have turned light, which its first answers show.
int64_t Job::Expected() const {
  if (steady_ || spent_when_priced_ == 0 || demand_.blind) return expected_;
  return std::min(expected_, spent_when_priced_ + kMostGrowth * shown_);
}

int64_t Job::Price() const {
  return price_ - expected_ +
         std::max({Expected(), spent_ + in_flight_, spent_when_priced_ + shown_});
}

int64_t Job::Shown() const { return std::max<int64_t>(shown_ - (spent_ - spent_when_priced_), 0); }

int64_t Job::Unmet() const {
  return WantsNothing() ? 0 : std::max({Expected() - spent_, Shown(), in_flight_, int64_t{1}});
}

// A fetch of what the switches have counted needs no margin.
int64_t Job::Need() const {
  if (WantsNothing() || demand_.held > 0 || priority_.all_or_nothing) return Unmet();
  return std::max(Expected() + Expected() / kRunMarginFraction - spent_, Unmet());
}

// Before any answer, only the query's history tells anything.
int64_t Job::Estimate(const fetch::Demand& demand) const {
  if (rounds_ == 0 && spent_ == 0) return 0;
  // A scan's limits say less than the switches' own counts.
  if (demand.withheld > 0) return std::max(demand.withheld, demand.held);
  // A fetch is booked whole, with its headers, or each round would take only half of what is left.
  const int64_t sure =
      std::min(demand.round, demand.held > 0 ? demand.held + context_.switches() : 0);
  return sure + std::min(std::max(spent_, context_.switches()),
                         (demand.round - sure + kFilledFraction - 1) / kFilledFraction);
}

bool Job::OnlySettlesDoubts() const {
  return finishes_ && rounds_ > 0 && !demand_.blind && demand_.withheld == 0;
}

// What the node's budget has to set aside for the next round.
int64_t Job::Booking() const {
  if (OnlySettlesDoubts()) {
    const int64_t likely = demand_.held + (demand_.round - demand_.held) / kFilledFraction;
    return std::min(demand_.round, std::max({likely, context_.switches(), least_useful_}));
  }
  return std::min(
      demand_.round,
      std::max({Need() + (priority_.all_or_nothing ? Expected() / kRunMarginFraction : 0),
                context_.switches() / 8 + 1, least_useful_}));
}

// What is held back for the switches that it went on without: their first answers, as much again as
// any other has taken, and a question to all about what they raise.
int64_t Job::CatchingUp() const {
  const Questions::Outstanding& open = questions_.Survey();
  if (open.stragglers == 0) return 0;
  const int64_t others = std::max<int64_t>(context_.switches() - open.stragglers, 1);
  return std::llround(open.held_up) + open.stragglers * (rounds_ + spent_ / others) +
         others / kFilledFraction;
}

// A run is planned to end within a window, as more time would be taken from the next. Near that
// end, one that has little left to take may count on the time up to its deadline. So may any, for
// as many tuples as long results take, since the windows after it have none of those.
void Job::SetCapacities(int64_t long_tuples, Claim& claim) const {
  const Timing& timing = context_.timing;
  const auto capacity_by = [&](Nanos after_close) {
    return CapacityForRuns(context_, after_close - SinceClose());
  };
  const Nanos last_round = Deadline() - timing.round_trip / 2;
  const Nanos usual_end = std::max<Nanos>(began_, 0) + timing.window - timing.round_trip;
  const bool on_its_way = finishes_ && (rounds_ > 0 || being_built_ > 0);
  const bool goes_on =
      SinceClose() > timing.window - timing.least_run &&
      (claim.need <= claim.reserved || IsLight(context_, priority_, claim.price) ||
       (on_its_way && (questions_.went_on() || claim.need <= claim.spent / kNearlyDoneFraction)));
  claim.naming_capacity = capacity_by(NamingEnd() - timing.round_trip);
  claim.capacity = capacity_by(last_round);
  if (!goes_on)
    claim.capacity =
        std::min(claim.capacity, capacity_by(std::min(usual_end, last_round)) + long_tuples);
  // The next window's runs do not displace it.
  if (goes_on && on_its_way && !BeganLate() && SinceClose() > timing.naming_end)
    claim.usual = claim.need;
}

bool Job::HasJustGrown() const { return HasGrown(context_, expected_, spent_ + Shown()); }

bool Job::ExceedsPlan() const {
  return HasGrown(context_, pending_.query->expected_tuples, price_);
}

void Job::SetStanding(Claim& claim) const {
  // A need is partly a guess.
  const int64_t reserved = priority_.reserved + priority_.reserved / kRunMarginFraction;
  claim.reserved = std::max<int64_t>(reserved - spent_, 0);
  // What a flood has made of a query's needs is not usual until the plan expects it.
  const bool modest = claim.price <= context_.budget.share();
  if (steady_ && (IsLight(context_, priority_, claim.price) ||
                  pending_.query->expected_tuples == 0 || !ExceedsPlan()))
    claim.usual = expected_ + expected_ / 2 + context_.switches() - spent_;
  // A run that cannot go key by key has little to show unless it finishes.
  if (modest && has_one_slice_) claim.usual = claim.need;
  // A dearer one that has a threshold names its keys for far less than its values take.
  const bool should_finish = modest || bounds::LeafWithThreshold(pending_.query->split) == nullptr;
  const bool price_is_known = demand_.held > 0 && demand_.least == 0;
  if (price_is_known && should_finish && IsLight(context_, priority_, claim.price)) {
    claim.worth *= kWorthOfAKnownPrice;
    claim.usual = claim.need;
  }
}

Claim Job::MakeClaim(int64_t long_tuples) const {
  const bool grown = HasJustGrown();
  const uint64_t lot = HashBytes(pending_.query->name) + pending_.window;
  Claim claim{
      .need = (std::max(Unmet(), held_back_) + Sharers() - 1) / Sharers(),
      .spent = spent_ / Sharers(),
      .price = Price(),
      .part = static_cast<double>(std::max<int64_t>(expected_, 1)) /
              static_cast<double>(std::max({price_, expected_, int64_t{1}})),
      .worth = Sharers() * (grown ? plan::kWorthWithRows : std::max<int64_t>(priority_.worth, 1)),
      .rows = Sharers() * std::max<int64_t>(rows_, grown || Names() ? 1 : 0),
      .may_name = !priority_.all_or_nothing && !demand_.futile,
      .is_extra = priority_.all_or_nothing || BeganLate(),
      .late = pending_.query->late,
      .inspects = pending_.query->labels.contains(program::kInspectionLabel),
      .shares = Sharers() > 1,
      .looks = rounds_ == 0 && !steady_ && !BeganLate() && ExceedsPlan() &&
               lot % kWindowsBetweenLooks == 0,
      .turn = static_cast<uint32_t>(Sharers() > 1 ? rounds_ : Mix(lot)),
      .queues = TakesWholeAnswers() && Sharers() == 1,
      .in_flight = static_cast<int64_t>(questions_.Survey().tuples - questions_.Survey().unsent),
      .waiting = being_built_ + static_cast<int64_t>(questions_.Survey().unsent)};
  if (!claim.is_extra) SetStanding(claim);
  SetCapacities(long_tuples, claim);
  if (!IsReady()) return claim;
  claim.round = Booking();
  claim.least =
      std::min(claim.round, std::max({WorthwhileGrant(context_), least_useful_, demand_.least}));
  return claim;
}

// A run whose price is unknown, or that may have to settle for naming keys, does better to take
// what its credit covers and choose again.
bool Job::TakesWholeAnswers() const {
  if (OnlySettlesDoubts()) return true;
  if (HasJustGrown()) return finishes_ && has_one_slice_ && Price() <= context_.budget.share();
  const bool priced = rounds_ > 0 || expected_ > 0;
  return finishes_ && priced &&
         (steady_ || !Names() || !ExceedsPlan() || spent_ + Unmet() <= priority_.reserved);
}

}  // namespace needlepoint::stream
