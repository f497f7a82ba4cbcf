#include "allocate/spill_quotas.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "program/limits.h"

namespace needlepoint::allocate {
namespace {

// The most of the room that is kept for all-or-nothing claims, if the others could use the rest.
constexpr double kWholeClaimsShare = 0.65;
constexpr double kWholeClaimsMargin = 1.1;

// Claims that the pool may not hold have floors from this part of it up, so that they fail one by
// one.
constexpr double kDoubtfulFloor = 0.9;
constexpr double kMostBookings = 1.25;  // Claims beyond so many times the pool would only waste it.

constexpr int64_t kReserveDivisor = 5;    // Reserves take at most this part of what is not needed.
constexpr int64_t kDenseDrawDivisor = 8;  // Of the pool of samples, for one region.
constexpr int64_t kShelterDivisor = 32;   // Of the spare budget.

constexpr int64_t kLargestBudget = std::numeric_limits<int32_t>::max();

// A pool has room for this many of its regions to be at their peak at one switch.
constexpr int64_t kPeaksAtOnce = 2;

// Estimates for one region are rough, so it may draw this many times its peak, or this part of the
// pool. Beyond that, an attack on it would take what the others count on.
constexpr int64_t kPeaksDrawn = 2;
constexpr int64_t kPoolDivisor = 3;
constexpr int64_t kSwitchPoolDivisor = 64;  // The same, for an all-or-nothing claim.

constexpr int64_t kCountsMargin = 4;  // Mirrors leave counts this many times their claims.

using Claims = std::vector<std::vector<SpillClaim>>;

int64_t Times(double factor, int64_t spills) {
  return static_cast<int64_t>(factor * static_cast<double>(spills));
}

int64_t Usual(const SpillClaim& claim) { return std::max<int64_t>(0, claim.usual - claim.need); }
int64_t Headroom(const SpillClaim& claim) {
  return kPeaksAtOnce * std::max<int64_t>(0, claim.peak - std::max(claim.usual, claim.need));
}

// Some claims together.
struct Pool {
  int64_t usual = 0;
  int64_t headroom = 0;
  int64_t granted = 0;
  double enlargement = kMostEnlargement;
  bool shares = true;  // In the switch's pool.
  bool late = false;

  // Of what it is granted, the part that stays out of the switch's pool.
  int64_t Own() const {
    return granted - (shares ? std::max<int64_t>(0, granted - usual) * 2 / 3 : 0);
  }

  void Add(const SpillClaim& claim) {
    usual += Usual(claim);
    headroom = std::max(headroom, Headroom(claim));
  }
};

// Grants each an equal part of `room`, and what a modest one leaves to the others. Returns the
// rest.
int64_t ShareFairly(int64_t room, std::vector<Pool>& pools, int64_t (*wanted)(const Pool&)) {
  std::vector<std::pair<int64_t, Pool*>> wants;
  for (Pool& pool : pools)
    wants.emplace_back(std::max<int64_t>(0, wanted(pool) - pool.granted), &pool);
  std::ranges::sort(wants);
  int64_t waiting = std::ssize(wants);
  for (const auto& [want, pool] : wants) {
    const int64_t given = std::min(want, room / waiting--);
    pool->granted += given;
    room -= given;
  }
  return room;
}

// Ranks all claims on what the needs and the reserves leave.
class Divider {
 public:
  Divider(const Claims& claims, program::Program& program)
      : claims_(claims), program_(program), pools_(claims.size()) {
    for (uint32_t t = 0; t < claims.size(); ++t) {
      Pool& pool = pools_[t];
      pool.late = std::ranges::all_of(claims[t], &SpillClaim::late);
      // A mirror's spills take far more of the agent's memory.
      pool.shares = program.tables[t].kind != program::TableKind::kMirror && !pool.late &&
                    std::ranges::none_of(claims[t], &SpillClaim::guessed);
      for (uint32_t r = 0; r < claims[t].size(); ++r) {
        const SpillClaim& claim = claims[t][r];
        pool.enlargement = std::min(pool.enlargement, claim.most_enlargement);
        if (claim.peak <= claim.need) continue;
        (IsRanked(t, claim) ? whole_ : pool).Add(claim);
        if (IsRanked(t, claim)) ranked_.emplace_back(&claim, &program.tables[t].regions[r]);
      }
    }
    std::ranges::stable_sort(ranked_, {}, [](const auto& one) {
      return static_cast<double>(one.first->usual + 1) / one.first->worth;
    });
  }

  void Run(int64_t room) {
    Grant(room);
    int64_t shared = whole_.granted;
    for (const Pool& pool : pools_) shared += pool.granted - pool.Own();
    program_.spill_pool = shared;
    for (uint32_t t = 0; t < pools_.size(); ++t) SetDraws(t);
    int64_t better = 0;
    for (const auto& [claim, region] : ranked_) {
      const double place =
          static_cast<double>(better) / static_cast<double>(Times(kMostBookings, shared) + 1);
      region->pool_floor =
          std::min(Times(kWholeClaimsMargin * whole_.enlargement, better),
                   Times(std::lerp(kDoubtfulFloor, 1.0, std::min(place, 1.0)), shared));
      if (place > 1) region->pool_draw = 0;
      better += Usual(*claim);
    }
    for (program::Table& table : program_.tables) {  // Without a draw it needs no meter.
      if (std::ranges::none_of(table.regions, &program::Region::pool_draw))
        table.switch_pool_draw = 0;
    }
  }

 private:
  bool IsRanked(uint32_t table, const SpillClaim& claim) const {
    return claim.all_or_nothing && pools_[table].shares;
  }

  void Grant(int64_t room) {
    const int64_t wanted = Times(kWholeClaimsMargin, whole_.usual) + whole_.headroom;
    whole_.granted = std::min(wanted, Times(kWholeClaimsShare, room));
    int64_t left = ShareFairly(room - whole_.granted, pools_, [](const Pool& pool) {
      return pool.late ? 0 : pool.usual + (pool.shares ? 0 : pool.headroom);
    });
    const int64_t more = std::min(left, wanted - whole_.granted);
    whole_.granted += more;
    left = ShareFairly(left - more, pools_,
                       [](const Pool& pool) { return pool.late ? 0 : pool.usual + pool.headroom; });
    left = ShareFairly(left, pools_, [](const Pool& pool) { return pool.usual + pool.headroom; });
    const double factor = static_cast<double>(room) / static_cast<double>(room - left + 1);
    const auto enlarge = [&](Pool& pool) {
      pool.enlargement = std::clamp(factor, 1.0, pool.enlargement);
      pool.granted = Times(pool.enlargement, pool.granted);
    };
    enlarge(whole_);
    std::ranges::for_each(pools_, enlarge);
  }

  void SetDraws(uint32_t t) const {
    const Pool& pool = pools_[t];
    program::Table& table = program_.tables[t];
    const int64_t shared = program_.spill_pool;
    table.spill_pool = pool.Own();
    // Tables seldom peak together, so each may count on the same room for that.
    table.switch_pool_draw = pool.shares ? std::min(pool.granted + pool.headroom, shared) : 0;
    const int64_t most = table.spill_pool + table.switch_pool_draw;
    for (size_t r = 0; r < claims_[t].size(); ++r) {
      const SpillClaim& claim = claims_[t][r];
      program::Region& region = table.regions[r];
      region.spill_quota = claim.need;
      region.pool_draw = region.pool_floor = 0;
      if (claim.peak <= claim.need) continue;
      const bool ranked = IsRanked(t, claim);
      const int64_t peaks = Times((ranked ? whole_ : pool).enlargement, kPeaksDrawn * claim.peak);
      region.pool_draw =
          std::clamp(peaks, ranked ? shared / kSwitchPoolDivisor : most / kPoolDivisor,
                     ranked ? shared : most);
      if (pool.shares) region.pool_floor = std::min(shared, 2 * whole_.granted);
      if (ranked) table.switch_pool_draw = shared;
    }
  }

  const Claims& claims_;
  program::Program& program_;
  std::vector<Pool> pools_;  // By table: its claims that are not ranked.
  Pool whole_;               // Those that are.
  std::vector<std::pair<const SpillClaim*, program::Region*>> ranked_;  // The best first.
};

// Also sets the pool of samples. Returns the sum of them all.
int64_t SetReserves(const std::vector<std::vector<SpillClaim>>& claims, int64_t budget,
                    program::Program& program) {
  int64_t wanted = 0;
  int64_t samples = 0;
  for (const std::vector<SpillClaim>& of_table : claims) {
    for (const SpillClaim& claim : of_table) {
      wanted += claim.reserve;
      samples = std::max(samples, claim.sample_pool);
      budget -= claim.need;
    }
  }
  const int64_t given = std::clamp<int64_t>(budget / kReserveDivisor, 0, wanted + samples);
  const auto part = [&](int64_t want) {
    return want * given / std::max<int64_t>(wanted + samples, 1);
  };
  program.sample_pool = part(samples);
  for (size_t t = 0; t < claims.size(); ++t) {
    for (size_t r = 0; r < claims[t].size(); ++r) {
      program::Region& region = program.tables[t].regions[r];
      region.spill_reserve = part(claims[t][r].reserve);
      region.dense_draw = claims[t][r].dense ? program.sample_pool / kDenseDrawDivisor : 0;
    }
  }
  return given;
}

// A pool is first come, first served, so its great claims can leave nothing for a small one. Those
// that want a quota of their own get it, the smallest first.
void Shelter(std::vector<std::vector<SpillClaim>>& claims, int64_t budget) {
  std::vector<SpillClaim*> exposed;
  int64_t left = budget;
  for (auto& of_table : claims) {
    for (SpillClaim& claim : of_table) {
      left -= claim.need;
      if (!claim.late && claim.steady > claim.need) exposed.push_back(&claim);
    }
  }
  left /= kShelterDivisor;
  std::ranges::stable_sort(exposed, {}, &SpillClaim::steady);
  for (SpillClaim* claim : exposed) {
    const int64_t more = claim->steady - claim->need;
    if (more > left) return;
    left -= more;
    claim->need += more;
    claim->peak += more;
  }
}

// In a table with earlier claims, a late one gets a quota of its own, out of what nobody claims.
void KeepLateOutOfPools(Claims& claims, int64_t left) {
  for (const SpillClaim& claim : claims | std::views::join)
    left -= claim.late ? claim.need : std::max(claim.need, kPeaksAtOnce * claim.peak);
  for (std::vector<SpillClaim>& of_table : claims) {
    if (std::ranges::all_of(of_table, &SpillClaim::late)) continue;
    for (SpillClaim& claim : of_table) {
      if (!claim.late) continue;
      const int64_t more = std::max<int64_t>(0, std::min(claim.peak - claim.need, left));
      left -= more;
      claim.usual = claim.peak = claim.need += more;
    }
  }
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
      if (mirrors(t) || !claim.late) pool.Add(claim);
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
  budget = std::min(budget, kLargestBudget);
  budget -= SetReserves(claims, budget, program);
  Shelter(claims, budget);
  KeepLateOutOfPools(claims, budget);
  int64_t room = budget;
  for (const std::vector<SpillClaim>& of_table : claims) {
    for (const SpillClaim& claim : of_table) room -= claim.need;
  }
  Divider(claims, program).Run(std::max<int64_t>(room, 0));
}

}  // namespace needlepoint::allocate
