#include "stream/scheduler.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cmath>
#include <tuple>

namespace needlepoint::stream {
namespace {

// An exact result without rows is worth 1. One that was exact last time, and takes no more now, is
// worth this many times more, and an extra one this many times less.
constexpr double kStandingWorth = 64;
// Of naming keys, by what that yields.
constexpr double kWorthOfRows = 64;
constexpr double kWorthOfLittle = 0.5;
// In parts' sizes. Each step of naming doubles what the result has had, and is priced at so much
// more than that, as a light result is better finished.
constexpr int64_t kFirstNamingParts = 2;
constexpr int64_t kNamingSurchargeParts = 24;
// A run of so many parts' sizes that fits in its reservation waits for no other.
constexpr int64_t kPromptParts = 2;

struct Bid {
  size_t claim = 0;
  int64_t tuples = 0;  // With those of the run's smaller steps.
  bool reserved = false;
  double cost = 0;  // Its price for its worth.
};

bool IsAssured(const Claim& claim) { return claim.need <= std::max(claim.reserved, claim.usual); }

double CostOf(const Claim& claim, double price, double worth) {
  return price / worth * (claim.is_extra ? kStandingWorth : 1);
}

// What a run has spent would be lost if it gave way, so only `tuples` more of it count.
double FinishingCost(const Claim& claim, int64_t tuples) {
  const double left =
      static_cast<double>(tuples) / static_cast<double>(claim.spent + claim.need + 1);
  return CostOf(claim, left * static_cast<double>(claim.price), static_cast<double>(claim.worth));
}

Bid BidToFinish(size_t index, const Claim& claim) {
  const bool reserved = claim.need <= claim.reserved;
  const double cost = FinishingCost(claim, claim.need - (reserved ? 0 : claim.reserved));
  return {index, claim.need, reserved, claim.need <= claim.usual ? cost / kStandingWorth : cost};
}

void BidToName(size_t index, const Claim& claim, int64_t reserved, int64_t part_size,
               std::vector<Bid>& bids) {
  const auto add = [&](int64_t tuples, bool is_reserved, double price, double worth) {
    if (tuples >= std::max<int64_t>(claim.least, 1) && tuples < claim.need)
      bids.push_back({index, tuples, is_reserved, CostOf(claim, price, worth)});
  };
  if (claim.looks)
    add(claim.least, false, static_cast<double>(claim.least) / claim.part, kWorthOfRows);
  const auto surcharge = static_cast<double>(kNamingSurchargeParts * part_size);
  const double worth = claim.yield == Yield::kRows ? kWorthOfRows : kWorthOfLittle;
  if (claim.yield == Yield::kRows &&
      surcharge / worth < FinishingCost(claim, claim.spent + claim.need))
    add(reserved, true, surcharge, 1);
  for (auto total = static_cast<double>(kFirstNamingParts * part_size);; total *= 2) {
    const int64_t tuples = std::llround(total * claim.part) - claim.spent;
    if (tuples >= claim.need) return;
    add(tuples, false, surcharge + total, worth);
  }
}

std::vector<Bid> BidsInOrder(std::span<const Claim> claims, int64_t part_size) {
  // After a failure, reservations can add up to more than a node can take. Those that finish
  // nothing then leave half of that to others.
  int64_t too_small = 1;
  for (const Claim& claim : claims) too_small += claim.reserved < claim.need ? claim.reserved : 0;
  std::vector<Bid> bids;
  for (size_t i = 0; i < claims.size(); ++i) {
    const Claim& claim = claims[i];
    bids.push_back(BidToFinish(i, claim));
    const double fits = std::min(
        static_cast<double>(claim.naming_capacity) / 2 / static_cast<double>(too_small), 1.0);
    if (claim.yield != Yield::kNothing)
      BidToName(i, claim, std::llround(fits * static_cast<double>(claim.reserved)), part_size,
                bids);
  }
  std::ranges::stable_sort(bids, {}, [&](const Bid& bid) {
    return std::tuple(claims[bid.claim].late, !bid.reserved, bid.cost, claims[bid.claim].turn);
  });
  return bids;
}

// What the node can still take in. Runs that end later can wait, as far as their capacity allows.
class Intake {
 public:
  int64_t LeftOf(int64_t capacity) const {
    int64_t left = capacity;
    int64_t taken = 0;
    for (const auto& [within, tuples] : taken_) {
      taken += tuples;
      left = std::min(left, std::max(within, capacity) - taken);
    }
    return left;
  }
  void Take(int64_t capacity, int64_t tuples) { taken_[capacity] += tuples; }

 private:
  absl::btree_map<int64_t, int64_t> taken_;  // By the claims' capacity.
};

// Sets the allowances, and returns the steps that fit. One that only names keys may be cut short.
std::vector<Bid> Allot(std::span<const Claim> claims, std::span<const Bid> bids,
                       std::span<Ration> rations) {
  Intake intake;
  int64_t unmet = 0;  // Of the runs that are not late.
  for (const Claim& claim : claims) unmet += claim.late ? 0 : claim.need;
  std::vector<Bid> steps;
  for (Bid bid : bids) {
    const Claim& claim = claims[bid.claim];
    Ration& ration = rations[bid.claim];
    if (ration.finishes) continue;
    const bool finishes = bid.tuples == claim.need;
    const int64_t capacity = finishes ? claim.capacity : claim.naming_capacity;
    const int64_t left = std::max<int64_t>(intake.LeftOf(capacity) - (claim.late ? unmet : 0), 0);
    bid.tuples = std::min(bid.tuples, ration.allowance + left);
    if (bid.tuples < (finishes ? claim.need : std::max(claim.least, ration.allowance + 1)))
      continue;
    intake.Take(capacity, bid.tuples - ration.allowance);
    if (!claim.late) unmet -= bid.tuples - ration.allowance;
    ration = {finishes, finishes && IsAssured(claim), bid.tuples};
    steps.push_back(bid);
  }
  return steps;
}

// Reserved and assured steps go before any other naming. Whatever is free after the steps that fit
// goes to naming too, beyond the allowances.
std::vector<Bid> InTimeOrder(std::span<const Claim> claims, std::span<const Ration> rations,
                             std::span<const Bid> bids, std::vector<Bid> steps, int64_t part_size) {
  std::erase_if(steps, [&](const Bid& step) {
    return rations[step.claim].assured && step.tuples < claims[step.claim].need;
  });
  const double before_naming =
      static_cast<double>(kNamingSurchargeParts * part_size) / kWorthOfRows;
  for (Bid& step : steps) {
    const Claim& claim = claims[step.claim];
    const bool assured = rations[step.claim].assured;
    if (assured) step.cost = FinishingCost(claim, claim.need) / kStandingWorth;
    if (assured || step.reserved) step.cost = std::min(step.cost, before_naming);
    if (assured && step.reserved && claim.spent + claim.need <= kPromptParts * part_size)
      step.cost = 0;
  }
  // A dear reservation can afford to let light runs ask first, and those may need many rounds.
  std::ranges::stable_sort(
      steps, {}, [&](const Bid& step) { return std::pair(claims[step.claim].late, step.cost); });
  std::ranges::copy_if(bids, std::back_inserter(steps), [&](const Bid& bid) {
    return claims[bid.claim].yield != Yield::kNothing && bid.tuples > rations[bid.claim].allowance;
  });
  return steps;
}

// Grants rounds out of what is free now. What a run takes is gone for a second, and those before it
// may be only between rounds, so room is held for them.
class Pacer {
 public:
  Pacer(std::span<const Claim> claims, const Supply& supply)
      : supply_(supply),
        free_(supply.available - supply.placing),
        free_for_late_(free_ - supply.kept) {
    for (const Claim& claim : claims)
      free_for_late_ -= claim.late ? 0 : std::max(claim.need - claim.in_flight, claim.round);
  }

  void Serve(const Claim& claim, int64_t tuples, Ration& ration) {
    // A round that does not fit yet keeps its room, or smaller ones could pass it for ever.
    const int64_t had = ration.rank == 0 ? 0 : std::max(ration.grant, claim.least);
    if (ration.rank == 0) ration.rank = ++ranked_;
    held_ -= ration.held;
    const int64_t wanted = tuples == claim.need ? claim.round : std::min(tuples, claim.round);
    const int64_t grant = std::min(wanted, had + RoomFor(claim, ration));
    if (grant >= claim.least) ration.grant = std::max(ration.grant, grant);
    const int64_t takes = std::max(ration.grant, claim.least);
    free_ -= takes - had;
    if (claim.late) free_for_late_ -= takes - had;
    if (!ration.finishes) return;
    const int64_t asked = claim.in_flight + takes;
    const int64_t with_margin = tuples + (claim.spent + tuples) / 4;
    held_ += ration.held = std::max<int64_t>(std::min(with_margin, supply_.part_size) - asked, 0);
    if (ration.assured) owed_ += std::max<int64_t>(with_margin - asked - ration.held, 0);
  }

 private:
  int64_t RoomFor(const Claim& claim, const Ration& ration) const {
    int64_t room = free_ + (ration.assured ? supply_.placing / 2 : 0);
    if (!ration.finishes) room -= supply_.kept;
    // A small run is soon over, and waiting for others would leave the room idle.
    if (!ration.finishes || claim.spent + claim.need > supply_.part_size)
      room -= held_ + (ration.assured ? 0 : owed_);
    return claim.late ? std::min(room, free_for_late_) : room;
  }

  const Supply& supply_;
  int64_t free_;
  int64_t free_for_late_;
  int64_t held_ = 0;
  int64_t owed_ = 0;  // To assured runs, beyond what is held.
  int64_t ranked_ = 0;
};

}  // namespace

std::vector<Ration> Schedule(std::span<const Claim> claims, const Supply& supply) {
  std::vector<Ration> rations(claims.size());
  const std::vector<Bid> bids = BidsInOrder(claims, supply.part_size);
  std::vector<Bid> steps = Allot(claims, bids, rations);
  Pacer pacer(claims, supply);
  for (const Bid& step : InTimeOrder(claims, rations, bids, std::move(steps), supply.part_size))
    pacer.Serve(claims[step.claim], step.tuples, rations[step.claim]);
  for (Ration& ration : rations) ration.rank = ration.rank > 0 ? ration.rank : std::ssize(rations);
  return rations;
}

}  // namespace needlepoint::stream
