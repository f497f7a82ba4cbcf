#include "allocate/spill_quotas.h"

#include <algorithm>
#include <limits>

#include "program/limits.h"

namespace needlepoint::allocate {
namespace {

// Kept for the all-or-nothing claims, if they can use it.
constexpr int64_t kWholeClaimsPercent = 40;

constexpr int64_t kReserveDivisor = 5;  // Reserves take at most this part of what is not needed.

// Claims that rest on measurements have margins, so a pool takes on this many times what it holds.
constexpr int64_t kMostBookings = 3;

constexpr int64_t kShelterDivisor = 10;  // Of the spare budget, for each kind of claim.

constexpr int64_t kLargestBudget = std::numeric_limits<int32_t>::max();

// A pool has room for this many of its regions to be at their peak at one switch.
constexpr int64_t kPeaksAtOnce = 2;

// Estimates for one region are rough, so it may draw this many times its peak, or this part of the
// pool. Beyond that, an attack on it would take what the others count on.
constexpr int64_t kPeaksDrawn = 2;
constexpr int64_t kPoolDivisor = 3;

// Claims on the switch's pool are for homes, peaks and attacks, which seldom meet at one switch.
constexpr int64_t kSwitchBookings = 2;

constexpr int64_t kCountsMargin = 4;  // Mirrors leave counts this many times their claims.

int64_t Usual(const SpillClaim& claim) { return std::max<int64_t>(0, claim.usual - claim.need); }
int64_t Headroom(const SpillClaim& claim) {
  return kPeaksAtOnce * std::max<int64_t>(0, claim.peak - std::max(claim.usual, claim.need));
}

struct Pool {
  int64_t usual = 0;
  int64_t headroom = 0;
  int64_t granted = 0;
  double enlargement = 1;
  std::vector<uint32_t> regions;

  int64_t Enlarged(int64_t spills) const {
    return static_cast<int64_t>(enlargement * static_cast<double>(spills));
  }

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
  Divider(const std::vector<std::vector<SpillClaim>>& claims, int64_t room)
      : claims_(claims), left_(room), pools_(claims.size()) {
    for (uint32_t table = 0; table < claims.size(); ++table) {
      for (uint32_t region = 0; region < claims[table].size(); ++region) {
        const SpillClaim& claim = claims[table][region];
        if (claim.peak <= claim.need) continue;
        if (claim.late) {
          late_.emplace_back(table, region);
        } else if (claim.all_or_nothing) {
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
    for (const Place& place : waiting_) {
      const Pool& pool = pools_[place.first];
      const int64_t booked = pool.usual + pool.headroom + PriceOf(place);
      const bool fits = ClaimAt(place).measured && booked <= kMostBookings * pool.granted;
      if (left_ > 0 || fits) Meet(place, left_);
    }
    for (const Place& place : late_) {
      if (left_ > 0) Meet(place, left_);
    }
    return std::move(pools_);
  }

 private:
  using Place = std::pair<uint32_t, uint32_t>;  // Table and region.

  const SpillClaim& ClaimAt(Place place) const { return claims_[place.first][place.second]; }

  void Grant(size_t table, int64_t amount) {
    pools_[table].granted += amount;
    left_ -= amount;
  }

  int64_t PriceOf(Place place) const { return pools_[place.first].PriceOf(ClaimAt(place)); }

  void Meet(Place place, int64_t most) {
    Grant(place.first, std::min(PriceOf(place), most));
    pools_[place.first].Add(place.second, ClaimAt(place));
  }

  void MeetWholeClaims(int64_t keep) {
    std::vector<Place> unmet;
    for (const Place& place : waiting_) {
      if (PriceOf(place) <= left_ - keep) {
        Meet(place, left_);
      } else {
        unmet.push_back(place);
      }
    }
    // What is left of their part may well be enough for the next in line.
    const auto next =
        std::ranges::find_if(unmet, [&](Place place) { return ClaimAt(place).measured; });
    if (next != unmet.end() && left_ > keep) {
      Meet(*next, left_ - keep);
      unmet.erase(next);
    }
    waiting_ = std::move(unmet);
  }

  const std::vector<std::vector<SpillClaim>>& claims_;
  int64_t left_;
  std::vector<Pool> pools_;
  std::vector<Place> waiting_;
  std::vector<Place> late_;
};

// Returns their sum.
int64_t SetReserves(const std::vector<std::vector<SpillClaim>>& claims, int64_t budget,
                    std::vector<program::Table>& tables) {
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

// A pool is first come, first served, so its great claims can leave nothing for a small one. Those
// that want a quota of their own get it, the smallest first.
void Shelter(std::vector<std::vector<SpillClaim>>& claims, int64_t budget,
             int64_t (*wanted)(const SpillClaim&)) {
  std::vector<SpillClaim*> exposed;
  int64_t left = budget;
  for (auto& of_table : claims) {
    for (SpillClaim& claim : of_table) {
      left -= claim.need;
      if (!claim.late && wanted(claim) > claim.need) exposed.push_back(&claim);
    }
  }
  left /= kShelterDivisor;
  std::ranges::stable_sort(exposed, {}, [&](const SpillClaim* claim) { return wanted(*claim); });
  for (SpillClaim* claim : exposed) {
    const int64_t more = wanted(*claim) - claim->need;
    if (more > left) return;
    left -= more;
    claim->need += more;
    claim->peak += more;
  }
}

// The pools that the claims would get out of `room`, which is what their needs leave of a budget.
std::vector<Pool> PoolsWithin(const std::vector<std::vector<SpillClaim>>& claims, int64_t room) {
  std::vector<Pool> pools = Divider(claims, room).Run();
  int64_t granted = 1;
  for (const Pool& pool : pools) granted += pool.granted;
  const double factor =
      std::clamp(static_cast<double>(room) / static_cast<double>(granted), 1.0, kMostEnlargement);
  for (size_t t = 0; t < pools.size(); ++t) {
    Pool& pool = pools[t];
    pool.enlargement = factor;
    for (const SpillClaim& claim : claims[t])
      pool.enlargement = std::min(pool.enlargement, claim.most_enlargement);
    pool.granted = pool.Enlarged(pool.granted);
  }
  return pools;
}

}  // namespace

absl::Status LimitMirrors(std::vector<std::vector<SpillClaim>>& claims, int64_t memory,
                          const program::Program& program) {
  const auto mirrors = [&](size_t t) {
    return program.tables[t].kind == program::TableKind::kMirror;
  };
  int64_t counted = 0;
  int64_t needed = 0;
  int64_t wished = 0;
  bool inherited = true;
  for (size_t t = 0; t < claims.size(); ++t) {
    const int64_t bytes = program::SpillBytes(program.tables[t]);
    Pool pool;
    for (const SpillClaim& claim : claims[t]) {
      (mirrors(t) ? needed : counted) += claim.need * bytes;
      if (mirrors(t) && claim.need > 0) inherited &= claim.inherited;
      if (mirrors(t) || !claim.late) pool.Add(0, claim);
    }
    (mirrors(t) ? wished : counted) += (pool.usual + pool.headroom) * bytes;
  }
  if (!inherited && needed > std::max<int64_t>(0, memory / 2))
    return OverLimit("agent_memory_bytes is used up");
  const int64_t spare =
      std::max<int64_t>(0, memory - std::min(kCountsMargin * counted, memory / 2) - needed);
  const double share = static_cast<double>(spare) / static_cast<double>(wished + 1);
  for (size_t t = 0; t < claims.size(); ++t) {
    if (!mirrors(t)) continue;
    for (SpillClaim& claim : claims[t]) {
      claim.most_enlargement = std::max(1.0, share);
      if (share >= 1) continue;
      for (int64_t* spills : {&claim.usual, &claim.peak, &claim.steady}) {
        const auto more = static_cast<double>(std::max<int64_t>(0, *spills - claim.need));
        *spills = claim.need + static_cast<int64_t>(share * more);
      }
    }
  }
  return absl::OkStatus();
}

void DivideSpills(std::vector<std::vector<SpillClaim>> claims, int64_t budget,
                  program::Program& program) {
  std::vector<program::Table>& tables = program.tables;
  budget = std::min(budget, kLargestBudget);
  budget -= SetReserves(claims, budget, tables);
  Shelter(claims, budget, [](const SpillClaim& claim) { return claim.measured ? claim.peak : 0; });
  Shelter(claims, budget, [](const SpillClaim& claim) { return claim.steady; });
  int64_t room = budget;
  for (const std::vector<SpillClaim>& of_table : claims) {
    for (const SpillClaim& claim : of_table) room -= claim.need;
  }
  const std::vector<Pool> pools = PoolsWithin(claims, room);
  // A mirror's spills take far more of the agent's memory, so it stays out of the switch's pool.
  const auto counts = [](const program::Table& table) {
    return table.kind != program::TableKind::kMirror;
  };
  const auto shares = [&](size_t t) {
    const auto stays_out = [](const SpillClaim& claim) { return claim.guessed || claim.late; };
    return counts(tables[t]) && std::ranges::none_of(claims[t], stays_out) &&
           std::ranges::count_if(tables, counts) > kPoolParts;
  };
  program.spill_pool = 0;
  for (size_t t = 0; t < tables.size(); ++t) {
    tables[t].spill_pool = pools[t].granted / (shares(t) ? kPoolParts : 1);
    program.spill_pool += pools[t].granted - tables[t].spill_pool;
  }
  const std::vector<Pool> booked = PoolsWithin(claims, kSwitchBookings * room);
  for (size_t t = 0; t < tables.size(); ++t) {
    for (size_t r = 0; r < claims[t].size(); ++r) {
      tables[t].regions[r].spill_quota = claims[t][r].need;
      tables[t].regions[r].pool_draw = 0;
    }
    const Pool& pool = shares(t) ? booked[t] : pools[t];
    const int64_t most = std::max(pools[t].granted, std::min(pool.granted, room));
    tables[t].switch_pool_draw = most - tables[t].spill_pool;
    for (const uint32_t r : pool.regions) {
      tables[t].regions[r].pool_draw =
          std::clamp(pool.Enlarged(kPeaksDrawn * claims[t][r].peak), most / kPoolDivisor, most);
    }
  }
}

}  // namespace needlepoint::allocate
