#include "stream/scheduler.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cmath>
#include <tuple>

namespace needlepoint::stream {
namespace {

// An exact result without rows is worth 1. Naming is worth the first if it yields any rows.
// Either is worth 1 more for every so many rows, and results with fewer take turns.
constexpr int64_t kWorthOfNaming = 8;
constexpr int64_t kRowsPerWorth = 16;
// In parts' sizes. Each step of naming doubles what the result has had, and is priced at so much
// more than that, as finishing is better.
constexpr int64_t kFirstNamingParts = 2;
constexpr int64_t kNamingSurchargeParts = 1;
constexpr int64_t kPromptParts = 2;  // A result that takes no more is light.
constexpr int64_t kBriefParts = 4;   // One of this size takes about a second.

enum class Kind : uint8_t { kReserved, kUsual, kOther, kExtra, kFruitless };

struct Bid {
  size_t claim = 0;
  int64_t tuples = 0;  // With those of the run's smaller steps.
  Kind kind = Kind::kOther;
  double cost = 0;  // Its price for its worth.
};

bool IsPrompt(const Claim& claim, int64_t part_size) {
  return !claim.is_extra && claim.price <= kPromptParts * part_size;
}

double WithRows(int64_t worth, const Claim& claim) {
  worth += claim.rows / kRowsPerWorth;
  return static_cast<double>(worth);
}

// What a run has spent would be lost if it gave way, so only `tuples` more of it count.
double FinishingCost(const Claim& claim, int64_t tuples) {
  const double left =
      static_cast<double>(tuples) / static_cast<double>(claim.spent + claim.need + 1);
  return left * static_cast<double>(claim.price) / WithRows(claim.worth, claim);
}

Bid BidToFinish(size_t index, const Claim& claim, int64_t part_size) {
  const Kind kind = claim.need <= claim.reserved                              ? Kind::kReserved
                    : claim.need <= claim.usual || IsPrompt(claim, part_size) ? Kind::kUsual
                    : claim.is_extra                                          ? Kind::kExtra
                                                                              : Kind::kOther;
  const int64_t paid = kind == Kind::kReserved ? 0 : claim.reserved;
  return {index, claim.need, kind, FinishingCost(claim, claim.need - paid)};
}

void BidToName(size_t index, const Claim& claim, int64_t reserved, int64_t part_size,
               std::vector<Bid>& bids) {
  const double worth = WithRows(kWorthOfNaming, claim);
  const auto add = [&](int64_t tuples, Kind kind, double price) {
    if (tuples >= std::max<int64_t>(claim.least, 1) && tuples < claim.need)
      bids.push_back({index, tuples, kind, price / worth});
  };
  const auto surcharge = static_cast<double>(kNamingSurchargeParts * part_size);
  if (claim.looks) add(claim.least, Kind::kUsual, static_cast<double>(claim.least) / claim.part);
  if (claim.rows > 0 && surcharge / worth < FinishingCost(claim, claim.spent + claim.need))
    add(reserved, Kind::kReserved, surcharge);
  const Kind kind = claim.rows == 0  ? Kind::kFruitless
                    : claim.is_extra ? Kind::kExtra
                                     : Kind::kOther;
  for (auto total = static_cast<double>(kFirstNamingParts * part_size);; total *= 2) {
    const int64_t tuples = std::llround(total * claim.part) - claim.spent;
    if (tuples >= claim.need) return;
    add(tuples, kind, surcharge + total);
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
    bids.push_back(BidToFinish(i, claim, part_size));
    const double fits = std::min(
        static_cast<double>(claim.naming_capacity) / 2 / static_cast<double>(too_small), 1.0);
    if (claim.may_name)
      BidToName(i, claim, std::llround(fits * static_cast<double>(claim.reserved)), part_size,
                bids);
  }
  std::ranges::stable_sort(bids, {}, [&](const Bid& bid) {
    return std::tuple(claims[bid.claim].late, bid.kind, bid.cost, claims[bid.claim].turn);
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
std::vector<Bid> Allot(std::span<const Claim> claims, std::span<const Bid> bids, int64_t for_surge,
                       std::span<Ration> rations) {
  Intake intake;
  int64_t unmet = for_surge;  // Of the runs that are not late.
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
    ration = {finishes, bid.tuples};
    steps.push_back(bid);
  }
  return steps;
}

bool IsAssured(const Bid& step) { return step.kind <= Kind::kUsual; }

// No reservation covers the rounds of a run that shares its reads.
bool FinishesReserved(const Claim& claim, const Bid& step) {
  return step.kind == Kind::kReserved && step.tuples == claim.need && !claim.shares;
}

// It finishes an assured result of about a second, or is one look.
bool IsBrief(const Claim& claim, const Bid& step, int64_t part_size) {
  if (step.tuples < claim.need) return step.kind == Kind::kUsual && !claim.shares;
  return IsAssured(step) && claim.price <= kBriefParts * part_size;
}

// Runs that finish within their reservations ask first, as the others may take far more than their
// prices. Light results may need many rounds, so they lead both of those groups. Brief steps follow
// them, as a flooded run's whole round goes at the rank of its first step, however small that is.
// Whatever is free after the steps that fit goes to naming too, beyond the allowances.
std::vector<Bid> InTimeOrder(std::span<const Claim> claims, std::span<const Ration> rations,
                             std::span<const Bid> bids, std::vector<Bid> steps, int64_t part_size) {
  std::ranges::stable_sort(steps, {}, [&](const Bid& step) {
    const Claim& claim = claims[step.claim];
    const bool prompt = IsAssured(step) && IsPrompt(claim, part_size);
    const bool first = claim.inspects && step.kind == Kind::kReserved;
    const Kind kind = prompt ? step.kind : std::max(step.kind, Kind::kUsual);
    return std::tuple(claim.late, !first, !FinishesReserved(claim, step), !prompt,
                      !IsBrief(claim, step, part_size), kind, step.cost);
  });
  std::ranges::copy_if(bids, std::back_inserter(steps), [&](const Bid& bid) {
    return claims[bid.claim].may_name && bid.tuples > rations[bid.claim].allowance;
  });
  return steps;
}

// Grants rounds out of what is free now. What a run takes is gone for a second, and those before it
// may be only between rounds, so room is held for them.
class Pacer {
 public:
  Pacer(std::span<const Claim> claims, std::span<const Ration> rations, const Supply& supply)
      : supply_(supply),
        all_finish_(std::ranges::all_of(rations, &Ration::finishes)),
        free_(supply.available),
        takings_(claims.size()) {
    for (const Claim& claim : claims)
      before_late_ += claim.late ? 0 : std::max(claim.need - claim.in_flight, claim.round);
  }

  // A run's later step replaces its earlier ones.
  void Serve(const Claim& claim, const Bid& step, Ration& ration) {
    auto& [now, held, reserved] = takings_[step.claim];
    held_for_reserved_ -= reserved;
    free_ += now;
    int64_t& all_held =
        ration.finishes && IsPrompt(claim, supply_.part_size) ? held_for_light_ : held_;
    all_held -= held;
    const int64_t leave_free = ToLeaveFree(claim, step, ration);
    if (ration.rank == 0) {
      ration.rank = ++ranked_;
      ration.leave_free = leave_free;
    }
    const int64_t room = std::max<int64_t>(free_ - leave_free, 0);
    const int64_t grant = std::min({ration.finishes ? room : step.tuples, claim.round, room});
    if (grant >= claim.least) ration.grant = std::max(ration.grant, grant);
    now = std::max(now, std::min(std::max(ration.grant, claim.waiting), room));
    if (ration.finishes && claim.queues && !claim.late) ration.grant = claim.round;

    held = std::max(ToHold(claim, step, ration), now) - now;
    free_ -= now;
    all_held += held;
    reserved = FinishesReserved(claim, step) ? held : 0;
    held_for_reserved_ += reserved;
  }

  // After all steps.
  int64_t HeldForOtherLightRuns(size_t claim) const {
    return supply_.placing / 2 + held_for_light_ - takings_[claim].held;
  }

 private:
  int64_t ToHold(const Claim& claim, const Bid& step, const Ration& ration) const {
    int64_t later = std::min(step.tuples, ration.allowance);
    if (ration.finishes) later += (claim.spent + later) / 4;
    if (!IsAssured(step)) later = std::min(later, supply_.part_size);
    if (claim.need > std::max(claim.reserved, claim.usual))
      later = std::min(later, std::max(claim.need, supply_.part_size));
    // A round that does not fit yet keeps its room, or smaller ones could pass it for ever.
    const int64_t next = std::max(claim.least, claim.waiting);
    return std::max(later - claim.in_flight, ration.finishes ? next : std::min(next, step.tuples));
  }

  int64_t ToLeaveFree(const Claim& claim, const Bid& step, const Ration& ration) const {
    int64_t tuples = supply_.placing / (IsAssured(step) ? 2 : 1);
    // A small run or round is soon over, and waiting for others would leave the room idle.
    if (!ration.finishes || claim.price > supply_.part_size) {
      const bool small = std::max(claim.round, claim.waiting) <= supply_.small_round &&
                         step.tuples > 0 && step.tuples <= ration.allowance;
      tuples += held_for_light_ + (small ? 0 : held_);
    }
    // A light run's last few tuples would wait for up to a second, and cost no result its own.
    const bool passes = all_finish_ && IsAssured(step) && claim.spent > 0 &&
                        std::max(claim.need, claim.round) <= supply_.small_round;
    if (!FinishesReserved(claim, step) && !passes) tuples = std::max(tuples, held_for_reserved_);
    if (!claim.late) return tuples;
    const int64_t kept = std::max(supply_.placing, supply_.closing ? supply_.for_surge : 0);
    return std::max(tuples, kept + before_late_ - (supply_.available - free_));
  }

  struct Taking {
    int64_t now = 0;
    int64_t held = 0;
    int64_t reserved = 0;  // Of that.
  };

  const Supply& supply_;
  const bool all_finish_;
  int64_t free_;
  std::vector<Taking> takings_;  // By claim.
  int64_t before_late_ = 0;      // All that the other runs may yet ask for.
  int64_t held_for_light_ = 0;
  int64_t held_ = 0;               // For the others.
  int64_t held_for_reserved_ = 0;  // Of both.
  int64_t ranked_ = 0;
};

}  // namespace

std::vector<Ration> Schedule(std::span<const Claim> claims, const Supply& supply) {
  std::vector<Ration> rations(claims.size());
  const std::vector<Bid> bids = BidsInOrder(claims, supply.part_size);
  std::vector<Bid> steps = Allot(claims, bids, supply.for_surge, rations);
  Pacer pacer(claims, rations, supply);
  for (const Bid& step : InTimeOrder(claims, rations, bids, std::move(steps), supply.part_size))
    pacer.Serve(claims[step.claim], step, rations[step.claim]);
  for (size_t i = 0; i < claims.size(); ++i) {
    if (rations[i].rank == 0) pacer.Serve(claims[i], {.claim = i}, rations[i]);
    rations[i].leave_from_surprises = pacer.HeldForOtherLightRuns(i);
  }
  return rations;
}

}  // namespace needlepoint::stream
