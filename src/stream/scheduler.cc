#include "stream/scheduler.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

namespace needlepoint::stream {
namespace {

// Naming a result's keys ranks like a whole result of this fraction of its price, but after the
// light ones.
constexpr int64_t kNamingFraction = 16;
// An assured result goes ahead of the other dear ones in time, if it takes no more than so many
// times `most_held`.
constexpr int64_t kEarlyRuns = 16;

bool FitsReservation(const Claim& claim) { return claim.need <= claim.reserved; }

// A need is partly a guess, so a run that seems to need up to twice its reservation keeps its place
// until it has spent that.
bool MayFitReservation(const Claim& claim) {
  return claim.handicap == 0 && claim.reserved > 0 &&
         claim.had + claim.need <= 2 * (claim.had + claim.reserved);
}

bool IsLightClaim(const Claim& claim, const Supply& supply) {
  return IsLight(claim.price, claim.handicap, supply.most_held);
}

// What a run has spent would be lost if it gave way.
int64_t RankOf(const Claim& claim) {
  if (claim.all_or_nothing && claim.begun) return 0;
  return claim.price * std::max<int64_t>(claim.handicap, 1);
}

int64_t NamingRank(const Claim& claim, const Supply& supply) {
  return (claim.looks ? 0 : RankOf(claim) / kNamingFraction) + (kLightRuns + 1) * supply.most_held;
}

// However dear its result seems, a run is owed its fair part, and a first round: its price is a
// guess until then.
bool IsOwed(const Claim& claim) {
  return claim.handicap == 0 && (!claim.begun || claim.fair_part > 0);
}

// The order in time.
std::pair<int, int64_t> TurnOf(const Claim& claim, const Ration& ration, const Supply& supply) {
  if (ration.finishes) {
    if (FitsReservation(claim) || (claim.all_or_nothing && claim.begun)) return {0, claim.price};
    if (MayFitReservation(claim)) return {1, 0};
    const bool early = ration.assured && claim.price <= kEarlyRuns * supply.most_held;
    if (early || IsLightClaim(claim, supply)) return {1, claim.price};
  }
  if (!ration.finishes && IsOwed(claim) && !claim.begun)
    return {1, kLightRuns * supply.most_held + 1};
  if (IsOwed(claim)) return {2, ration.finishes ? 0 : claim.had + 1};
  return {claim.handicap > 0 ? 4 : 3, ration.finishes ? RankOf(claim) : NamingRank(claim, supply)};
}

// Shares out what the node can take in, in one pass after another.
class Allotment {
 public:
  Allotment(std::span<const Claim> claims, const Supply& supply, std::vector<Ration>& rations)
      : claims_(claims), supply_(supply), rations_(rations), firm_(claims.size()) {
    for (const Claim& claim : claims) taken_[claim.capacity] = 0;
  }

  // Returns what is firmly each claim's.
  std::vector<int64_t> Run(std::span<const size_t> cheapest_first) && {
    Assure(cheapest_first, FitsReservation);
    Assure(cheapest_first, MayFitReservation);
    const auto unhindered = static_cast<size_t>(std::ranges::count(claims_, 0, &Claim::handicap));
    const std::span<const size_t> first = cheapest_first.first(unhindered);
    Assure(first, [this](const Claim& claim) { return IsLightClaim(claim, supply_); });
    Assure(first, [](const Claim& claim) { return claim.need <= claim.usual; });
    ReserveForTheRest();
    for (const std::span<const size_t> some : {first, cheapest_first.subspan(unhindered)}) {
      FinishOrName(some);
      Allow(some);
    }
    return std::move(firm_);
  }

 private:
  // Runs with later deadlines can wait, as far as their own capacity allows.
  int64_t Left(size_t i) const {
    int64_t left = claims_[i].capacity;
    int64_t taken = 0;
    for (const auto& [capacity, tuples] : taken_) {
      taken += tuples;
      if (capacity >= claims_[i].capacity) left = std::min(left, capacity - taken);
    }
    return std::max<int64_t>(left, 0);
  }

  void Give(size_t i, int64_t tuples) {
    firm_[i] += tuples;
    taken_[claims_[i].capacity] += tuples;
  }

  void FinishIfRoom(size_t i) {
    if (claims_[i].need - firm_[i] > Left(i)) return;
    Give(i, claims_[i].need - firm_[i]);
    rations_[i].finishes = true;
  }

  void Assure(std::span<const size_t> order, const auto& qualifies) {
    for (const size_t i : order) {
      if (qualifies(claims_[i])) FinishIfRoom(i);
      rations_[i].assured = rations_[i].finishes;
    }
  }

  // In a surge or after a failure, reservations and fair parts can add up to more than a node can
  // take. Those that do not finish their runs then leave half of the rest to whole results.
  void ReserveForTheRest() {
    std::vector<int64_t> parts(claims_.size());
    const auto owed = [&](size_t i) { return std::max(claims_[i].reserved, claims_[i].fair_part); };
    int64_t all = 1;
    for (size_t i = 0; i < claims_.size(); ++i) all += rations_[i].finishes ? 0 : owed(i);
    for (size_t i = 0; i < claims_.size(); ++i) {
      if (rations_[i].finishes) continue;
      const double fits =
          std::min(static_cast<double>(Left(i)) / 2 / static_cast<double>(all), 1.0);
      parts[i] = static_cast<int64_t>(fits * static_cast<double>(owed(i)));
    }
    for (size_t i = 0; i < claims_.size(); ++i)
      Give(i, std::min(parts[i], claims_[i].need - firm_[i]));
  }

  // What is left goes in equal shares to those that do not finish. Later claims get none of it that
  // is likely to name keys.
  void Allow(std::span<const size_t> some) {
    const auto is_unfinished = [&](size_t i) {
      return !rations_[i].finishes && !claims_[i].all_or_nothing;
    };
    const int64_t unfinished = std::ranges::count_if(some, is_unfinished);
    for (const size_t i : some)
      rations_[i].allowance = firm_[i] + Left(i) / (is_unfinished(i) ? unfinished : 1);
    for (const size_t i : some) {
      if (is_unfinished(i) && claims_[i].naming > 0 && !claims_[i].looks)
        taken_[claims_[i].capacity] += rations_[i].allowance - firm_[i];
    }
  }

  void FinishOrName(std::span<const size_t> cheapest_first) {
    std::vector<size_t> unnamed;
    std::ranges::copy_if(cheapest_first, std::back_inserter(unnamed),
                         [&](size_t i) { return claims_[i].naming > firm_[i]; });
    std::ranges::stable_sort(unnamed, {},
                             [&](size_t i) { return NamingRank(claims_[i], supply_); });
    auto next = unnamed.begin();
    for (const size_t i : cheapest_first) {
      for (; next != unnamed.end() && NamingRank(claims_[*next], supply_) <= RankOf(claims_[i]);
           ++next) {
        const int64_t wanted = std::min(claims_[*next].naming, claims_[*next].need) - firm_[*next];
        Give(*next, std::clamp<int64_t>(wanted, 0, Left(*next) / (unnamed.end() - next)));
      }
      FinishIfRoom(i);
    }
  }

  const std::span<const Claim> claims_;
  const Supply& supply_;
  std::vector<Ration>& rations_;
  std::vector<int64_t> firm_;
  std::map<int64_t, int64_t> taken_;  // By the claims' capacity.
};

// What no run that can finish has a use for goes to the others, whatever their allowances. Those
// that had too few rows take turns.
void GrantTheRest(std::span<const Claim> claims, const Supply& supply, int64_t available,
                  std::vector<size_t> order, std::vector<Ration>& rations) {
  std::ranges::stable_sort(order, {}, [&](size_t i) {
    return std::pair(claims[i].handicap > 0, claims[i].fruitless ? claims[i].had : 0);
  });
  for (const size_t i : order) {
    Ration& ration = rations[i];
    if (ration.finishes || claims[i].all_or_nothing) continue;
    const int64_t grant = std::min(claims[i].round, ration.grant + available);
    // Or smaller rounds could pass it for ever.
    if (grant < claims[i].least) available -= std::min(claims[i].least, supply.most_held);
    if (grant < claims[i].least || grant <= ration.grant) continue;
    available -= grant - std::exchange(ration.grant, grant);
    ration.allowance = std::max(ration.allowance, grant);
  }
}

std::vector<Ration> Divide(std::span<const Claim> claims, const Supply& supply) {
  std::vector<size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(
      order, {}, [&](size_t i) { return std::pair(claims[i].handicap > 0, RankOf(claims[i])); });
  std::vector<Ration> rations(claims.size());
  const std::vector<int64_t> firm = Allotment(claims, supply, rations).Run(order);

  // Room is held for the later rounds of those that go first.
  std::ranges::stable_sort(order, {},
                           [&](size_t i) { return TurnOf(claims[i], rations[i], supply); });
  int64_t available = supply.available - supply.placing;
  int64_t unheld_needs = 0;
  auto naming = std::ranges::count_if(order, [&](size_t i) {
    return !rations[i].finishes && claims[i].round > 0 && claims[i].handicap == 0;
  });
  for (const size_t i : order) {
    const Claim& claim = claims[i];
    Ration& ration = rations[i];
    if (ration.finishes) {
      // What it takes is gone for a second, and the runs before it may be only between rounds.
      const bool yields = claim.fruitless && !ration.assured && claim.handicap == 0;
      const int64_t room = available - (yields ? unheld_needs : 0);
      const int64_t grant =
          std::min(claim.round, room + (IsLightClaim(claim, supply) ? supply.placing / 2 : 0));
      if (grant >= claim.least && (claim.opening == 0 || room >= claim.opening))
        ration.grant = grant;
      const int64_t later = firm[i] - claim.in_flight - ration.grant;
      ration.held = std::max<int64_t>(later - std::max<int64_t>(firm[i] - supply.most_held, 0), 0);
      unheld_needs += std::max<int64_t>(later, 0) - ration.held;
      available -= std::max({ration.grant + ration.held, claim.least, claim.opening});
    } else if (claim.round > 0 && !claim.all_or_nothing) {
      // Naming takes many rounds, so these all go at once.
      const int64_t room = available - supply.kept;
      const int64_t grant = std::max(
          std::min({claim.round, firm[i], room / std::max<int64_t>(naming--, 1)}), claim.least);
      const bool owed = firm[i] > 0 || IsOwed(claim);
      // A fair part holds room for a round that does not fit yet.
      const bool fair = claim.begun && IsOwed(claim);
      if (owed && grant <= room) ration.grant = grant;
      available -= fair && ration.grant == 0 ? std::min(grant, supply.most_held) : ration.grant;
    }
  }

  GrantTheRest(claims, supply, available - supply.kept - unheld_needs, std::move(order), rations);
  return rations;
}

}  // namespace

std::vector<Ration> Schedule(std::span<const Claim> claims, const Supply& supply) {
  std::vector<Claim> early;
  std::vector<Claim> late;
  std::ranges::partition_copy(claims, std::back_inserter(late), std::back_inserter(early),
                              &Claim::late);
  const std::vector<Ration> firsts = Divide(early, supply);
  int64_t needed = 0;
  for (size_t i = 0; i < early.size(); ++i)
    needed += std::max(early[i].need - early[i].in_flight, firsts[i].grant);
  for (Claim& claim : late) claim.capacity = std::max<int64_t>(claim.capacity - needed, 0);
  Supply rest = supply;
  rest.available -= needed + std::exchange(rest.kept, 0);
  const std::vector<Ration> lasts = Divide(late, rest);

  std::vector<Ration> rations;
  auto first = firsts.begin();
  auto last = lasts.begin();
  for (const Claim& claim : claims) rations.push_back(claim.late ? *last++ : *first++);
  return rations;
}

}  // namespace needlepoint::stream
