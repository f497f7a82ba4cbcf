#include "planning/spill_quotas.h"

#include <algorithm>
#include <limits>

namespace needlepoint::planning {
namespace {

// Kept for the all-or-nothing claims, if they can use it.
constexpr int64_t kWholeClaimsPercent = 40;

constexpr int64_t kReserveDivisor = 6;  // Reserves take at most this part of what is not needed.

constexpr int64_t kLargestBudget = std::numeric_limits<int32_t>::max();

// A pool has room for this many of its regions to be at their peak at one switch.
constexpr int64_t kPeaksAtOnce = 2;

// Estimates for one region are rough, so it may draw this many times its peak, or this part of the
// pool. Beyond that, an attack on it would take what the others count on.
constexpr int64_t kPeaksDrawn = 2;
constexpr int64_t kPoolDivisor = 3;

int64_t Usual(const SpillClaim& claim) { return std::max<int64_t>(0, claim.usual - claim.need); }
int64_t Headroom(const SpillClaim& claim) {
  return kPeaksAtOnce * std::max<int64_t>(0, claim.peak - std::max(claim.usual, claim.need));
}

struct Pool {
  int64_t usual = 0;
  int64_t headroom = 0;
  int64_t granted = 0;
  std::vector<uint32_t> regions;

  int64_t PriceOf(const SpillClaim& claim) const {
    return Usual(claim) + std::max<int64_t>(0, Headroom(claim) - headroom);
  }
  void Add(uint32_t region, const SpillClaim& claim) {
    usual += Usual(claim);
    headroom = std::max(headroom, Headroom(claim));
    regions.push_back(region);
  }
};

class Divider {
 public:
  Divider(const std::vector<std::vector<SpillClaim>>& claims, int64_t budget)
      : claims_(claims), left_(std::min(budget, kLargestBudget)), pools_(claims.size()) {
    for (uint32_t table = 0; table < claims.size(); ++table) {
      for (uint32_t region = 0; region < claims[table].size(); ++region) {
        const SpillClaim& claim = claims[table][region];
        left_ -= claim.need;
        if (claim.peak <= claim.need) continue;
        if (claim.all_or_nothing) {
          waiting_.emplace_back(table, region);
        } else {
          pools_[table].Add(region, claim);
        }
      }
    }
    std::ranges::stable_sort(waiting_, {}, [&](const auto& place) {
      const SpillClaim& claim = claims[place.first][place.second];
      const int64_t wanted = Usual(claim) + Headroom(claim) / 16;
      return static_cast<double>(wanted) / claim.worth;
    });
  }

  std::vector<Pool> Run() && {
    if (left_ <= 0) return std::move(pools_);
    std::vector<std::pair<int64_t, size_t>> wants;
    int64_t wanted = 0;
    for (size_t table = 0; table < pools_.size(); ++table) {
      wants.emplace_back(pools_[table].usual + pools_[table].headroom, table);
      wanted += wants.back().first;
    }
    std::ranges::sort(wants);
    MeetWholeClaims(std::min(wanted, left_ - left_ / 100 * kWholeClaimsPercent));
    for (size_t i = 0; i < wants.size(); ++i) {
      Grant(wants[i].second,
            std::min(wants[i].first, left_ / static_cast<int64_t>(wants.size() - i)));
    }
    // Claims have margins, so what is left may well be enough for the next in line.
    for (size_t i = 0; i < waiting_.size() && left_ > 0; ++i) Meet(waiting_[i]);
    return std::move(pools_);
  }

 private:
  using Place = std::pair<uint32_t, uint32_t>;  // Table and region.

  void Grant(size_t table, int64_t amount) {
    pools_[table].granted += amount;
    left_ -= amount;
  }

  int64_t PriceOf(Place place) const {
    return pools_[place.first].PriceOf(claims_[place.first][place.second]);
  }

  void Meet(Place place) {
    Grant(place.first, std::min(PriceOf(place), left_));
    pools_[place.first].Add(place.second, claims_[place.first][place.second]);
  }

  void MeetWholeClaims(int64_t keep) {
    std::vector<Place> unmet;
    for (const Place& place : waiting_) {
      if (PriceOf(place) <= left_ - keep) {
        Meet(place);
      } else {
        unmet.push_back(place);
      }
    }
    waiting_ = std::move(unmet);
  }

  const std::vector<std::vector<SpillClaim>>& claims_;
  int64_t left_;
  std::vector<Pool> pools_;
  std::vector<Place> waiting_;
};

// Returns their sum.
int64_t SetReserves(const std::vector<std::vector<SpillClaim>>& claims, int64_t budget,
                    std::vector<pipeline::Table>& tables) {
  int64_t wanted = 0;
  for (const std::vector<SpillClaim>& of_table : claims) {
    for (const SpillClaim& claim : of_table) {
      wanted += claim.reserve;
      budget -= claim.need;
    }
  }
  const int64_t given = std::clamp<int64_t>(budget / kReserveDivisor, 0, wanted);
  for (size_t t = 0; t < tables.size(); ++t) {
    for (size_t r = 0; r < claims[t].size(); ++r) {
      tables[t].regions[r].spill_reserve =
          claims[t][r].reserve * given / std::max<int64_t>(wanted, 1);
    }
  }
  return given;
}

}  // namespace

void DivideSpills(const std::vector<std::vector<SpillClaim>>& claims, int64_t budget,
                  std::vector<pipeline::Table>& tables) {
  const std::vector<Pool> pools =
      Divider(claims, budget - SetReserves(claims, budget, tables)).Run();
  for (size_t t = 0; t < tables.size(); ++t) {
    const int64_t pool = pools[t].granted;
    tables[t].spill_pool = pool;
    for (size_t r = 0; r < claims[t].size(); ++r) {
      tables[t].regions[r].spill_quota = claims[t][r].need;
      tables[t].regions[r].pool_draw = 0;
    }
    for (const uint32_t r : pools[t].regions) {
      tables[t].regions[r].pool_draw =
          std::clamp(kPeaksDrawn * claims[t][r].peak, pool / kPoolDivisor, pool);
    }
  }
}

}  // namespace needlepoint::planning
