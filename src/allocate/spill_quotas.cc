#include "allocate/spill_quotas.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "program/limits.h"

namespace needlepoint::allocate {
namespace {

// In a smaller pool, the floors of neighbouring ranks would lie too close to tell them apart.
constexpr int64_t kSmallestSharedRoom = 2'048;

// Claims that are worth more or less than these all have one rank.
constexpr double kHighestWorth = 4;
constexpr double kLowestWorth = 1.0 / 4'096;

constexpr int64_t kReserveDivisor = 5;   // Reserves take at most this part of what is not needed.
constexpr int64_t kShelterDivisor = 16;  // Of the spare budget.
constexpr int64_t kLentHeadroomDivisor = 16;

// A flood that begins can empty the switch's pool for a moment. A quota of so many spills, and this
// part of its peak, takes a region through that.
constexpr int64_t kBridgingSpills = 16;
constexpr int64_t kBridgingDivisor = 128;

constexpr int64_t kLargestBudget = std::numeric_limits<int32_t>::max();

// A pool has room for this many of its regions to be at their peak at one switch.
constexpr int64_t kPeaksAtOnce = 2;

// Estimates for one region are rough, so it may draw this many times its peak, or this part of the
// pool. Beyond that, an attack on it would take what the others count on.
constexpr int64_t kPeaksDrawn = 2;
constexpr int64_t kPoolDivisor = 3;
constexpr int64_t kSwitchPoolDivisor = 16;

constexpr int64_t kCountsMargin = 4;    // Mirrors leave counts this many times their claims.
constexpr int64_t kMirrorsDivisor = 4;  // But they may have this part of the spills.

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

uint8_t RankOfWorth(double worth) {
  const double halvings = std::log2(kHighestWorth / std::clamp(worth, kLowestWorth, kHighestWorth));
  return static_cast<uint8_t>(1 + std::lround(program::kRanksPerDoubling * halvings));
}

int64_t Unneeded(const Claims& claims, int64_t budget) {
  for (const SpillClaim& claim : claims | std::views::join) budget -= claim.need;
  return std::max<int64_t>(budget, 0);
}

// By table: whether it draws on the switch's pool.
std::vector<bool> ChooseSharers(const Claims& claims, int64_t budget,
                                const program::Program& program) {
  std::vector<bool> shares(claims.size());
  if (Unneeded(claims, budget) < kSmallestSharedRoom) return shares;
  for (size_t t = 0; t < claims.size(); ++t) {
    // A mirror's spills take far more of the agent's memory.
    shares[t] = program.tables[t].kind != program::TableKind::kMirror &&
                !std::ranges::all_of(claims[t], &SpillClaim::late) &&
                std::ranges::none_of(claims[t], &SpillClaim::unpaced);
  }
  return shares;
}

// By table.
std::vector<Pool> GrantPools(const Claims& claims, int64_t room, const std::vector<bool>& shares) {
  std::vector<Pool> pools(claims.size());
  for (size_t t = 0; t < claims.size(); ++t) {
    Pool& pool = pools[t];
    pool.late = std::ranges::all_of(claims[t], &SpillClaim::late);
    pool.shares = shares[t];
    for (const SpillClaim& claim : claims[t]) {
      pool.enlargement = std::min(pool.enlargement, claim.most_enlargement);
      if (claim.peak > claim.need) pool.Add(claim);
    }
  }
  int64_t left = ShareFairly(room, pools, [](const Pool& pool) {
    return pool.late ? 0 : pool.usual + (pool.shares ? 0 : pool.headroom);
  });
  left = ShareFairly(left, pools,
                     [](const Pool& pool) { return pool.late ? 0 : pool.usual + pool.headroom; });
  left = ShareFairly(left, pools, [](const Pool& pool) { return pool.usual + pool.headroom; });
  // What one may not take of the rest goes to the others.
  std::vector<Pool*> turns;
  turns.reserve(pools.size());
  for (Pool& pool : pools) turns.push_back(&pool);
  std::ranges::stable_sort(turns, {}, &Pool::enlargement);
  int64_t granted = room - left;
  for (Pool* pool : turns) {
    const double factor = static_cast<double>(room) / static_cast<double>(granted + 1);
    if (pool->enlargement < factor) {
      granted -= pool->granted;
      room -= Times(pool->enlargement, pool->granted);
    }
    pool->enlargement = std::clamp(factor, 1.0, pool->enlargement);
    pool->granted = Times(pool->enlargement, pool->granted);
  }
  return pools;
}

void SetDraws(const std::vector<SpillClaim>& claims, const Pool& pool, int64_t shared,
              program::Table& table) {
  table.spill_pool = pool.shares ? 0 : pool.granted;
  table.switch_pool_draw = 0;  // Without a draw it needs no meter.
  const int64_t most = pool.shares ? shared : pool.granted;
  for (size_t r = 0; r < claims.size(); ++r) {
    const SpillClaim& claim = claims[r];
    program::Region& region = table.regions[r];
    region.spill_quota = claim.need;
    region.pool_draw = region.pool_rank = 0;
    if (!pool.shares && region.spill_reserve > 0 && region.sample_shift > 0) {
      // A table's own pool has no ranks, so dense samples would leave none for the thin ones.
      const int64_t kept = pool.granted / kReserveDivisor / std::ssize(claims);
      region.spill_reserve += kept;
      table.spill_pool -= kept;
    }
    if (claim.peak <= claim.need) continue;
    region.pool_draw = std::clamp(Times(pool.enlargement, kPeaksDrawn * claim.peak),
                                  most / (pool.shares ? kSwitchPoolDivisor : kPoolDivisor), most);
    if (!pool.shares) continue;
    region.pool_rank = RankOfWorth(claim.worth);
    table.switch_pool_draw = shared;
  }
}

// Returns their sum.
int64_t SetReserves(const Claims& claims, int64_t budget, program::Program& program) {
  int64_t wanted = 0;
  for (const SpillClaim& claim : claims | std::views::join) wanted += claim.reserve;
  const int64_t given = std::min(Unneeded(claims, budget) / kReserveDivisor, wanted);
  for (size_t t = 0; t < claims.size(); ++t) {
    program::Table& table = program.tables[t];
    table.counts_thin_pairs = false;
    for (size_t r = 0; r < claims[t].size(); ++r) {
      program::Region& region = table.regions[r];
      region.spill_reserve = claims[t][r].reserve * given / std::max<int64_t>(wanted, 1);
      table.counts_thin_pairs |= region.spill_reserve > 0 && region.sample_shift > 0;
    }
  }
  return given;
}

// Adds to the needs what claims want to be guaranteed besides, the smallest first.
void Shelter(Claims& claims, const std::vector<bool>& shares, int64_t budget) {
  std::vector<std::pair<int64_t, SpillClaim*>> exposed;
  for (size_t t = 0; t < claims.size(); ++t) {
    for (SpillClaim& claim : claims[t]) {
      const int64_t bridge =
          kBridgingSpills + Times(std::min(claim.worth, 1.0), claim.peak) / kBridgingDivisor;
      const int64_t wanted = std::max(claim.steady, shares[t] ? std::min(claim.peak, bridge) : 0);
      if (!claim.late && wanted > claim.need) exposed.emplace_back(wanted - claim.need, &claim);
    }
  }
  int64_t left = Unneeded(claims, budget) / kShelterDivisor;
  std::ranges::stable_sort(exposed, {}, [](const auto& one) { return one.first; });
  for (const auto& [more, claim] : exposed) {
    if (more > left) return;
    left -= more;
    claim->need += more;
    claim->peak += more;
  }
}

// On a small network each claim asks for room for every packet, so a few leave nothing unclaimed,
// however idle the switch is. Late claims of that kind are lent a part of such headroom.
void LendGuessedHeadroom(Claims& claims, int64_t budget) {
  int64_t guessed = 0;
  int64_t spare = Unneeded(claims, budget);
  std::vector<SpillClaim*> late;
  for (SpillClaim& claim : claims | std::views::join) {
    if (claim.late) {
      if (claim.unpaced && claim.peak > claim.need) late.push_back(&claim);
      continue;
    }
    spare -= Usual(claim) + (claim.unpaced ? 0 : Headroom(claim));
    if (claim.unpaced) guessed += Headroom(claim);
  }
  const int64_t lent = std::clamp<int64_t>(spare, 0, guessed) / kLentHeadroomDivisor;
  for (SpillClaim* claim : late)
    claim->need = std::min(claim->peak, claim->need + lent / std::ssize(late));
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

// Lets the claims have at most `share` times what they want beyond their needs.
void Scale(double share, std::vector<SpillClaim>& claims) {
  for (SpillClaim& claim : claims) {
    claim.most_enlargement = std::max(1.0, share);
    if (share >= 1) continue;
    for (int64_t* spills : {&claim.usual, &claim.peak, &claim.steady})
      *spills = claim.need + Times(share, std::max<int64_t>(0, *spills - claim.need));
  }
}

}  // namespace

int64_t WantedSpills(const std::vector<SpillClaim>& claims) {
  int64_t needs = 0;
  Pool pool;
  for (const SpillClaim& claim : claims) {
    needs += claim.need;
    if (!claim.late) pool.Add(claim);
  }
  return needs + pool.usual + pool.headroom;
}

int64_t SpillsBesideCounts(int64_t wanted, int64_t budget) {
  return std::max(budget - kCountsMargin * wanted, budget / kMirrorsDivisor);
}

absl::Status LimitMirrors(std::vector<std::vector<SpillClaim>>& claims, int64_t memory,
                          int64_t budget, const program::Program& program) {
  const auto mirrors = [&](size_t t) {
    return program.tables[t].kind == program::TableKind::kMirror;
  };
  struct Amount {
    int64_t spills = 0;
    int64_t bytes = 0;
  };
  Amount counted;
  Amount needed;
  Amount wished;
  bool inherited = true;
  std::vector<Pool> pools(claims.size());
  for (size_t t = 0; t < claims.size(); ++t) {
    const auto add = [bytes = program::SpillBytes(program.tables[t])](int64_t spills, Amount& to) {
      to.spills += spills;
      to.bytes += spills * bytes;
    };
    if (!mirrors(t)) {
      add(WantedSpills(claims[t]), counted);
      continue;
    }
    Pool& pool = pools[t];
    for (const SpillClaim& claim : claims[t]) {
      add(claim.need, needed);
      if (claim.need > 0) inherited &= claim.inherited;
      pool.Add(claim);
    }
    add(pool.usual + pool.headroom, wished);
  }
  if (!inherited && needed.bytes > std::max<int64_t>(0, memory / 2))
    return OverLimit("agent_memory_bytes is used up");
  const auto share_of = [&](int64_t Amount::*unit, int64_t room) {
    return static_cast<double>(std::max<int64_t>(0, room - needed.*unit)) /
           static_cast<double>(wished.*unit + 1);
  };
  const int64_t room = SpillsBesideCounts(counted.spills, budget);
  const double of_spills = share_of(&Amount::spills, room);
  const double of_memory =
      share_of(&Amount::bytes, memory - std::min(kCountsMargin * counted.bytes, memory / 2));
  // Large mirrors' needs can fill the room, so each may still have as much as an average table.
  const int64_t average = Unneeded(claims, budget) / std::max<int64_t>(1, std::ssize(claims));
  const int64_t left = ShareFairly(std::max<int64_t>(0, room - needed.spills), pools,
                                   [](const Pool& pool) { return pool.usual; });
  ShareFairly(left, pools, [](const Pool& pool) { return pool.usual + pool.headroom; });
  for (size_t t = 0; t < claims.size(); ++t) {
    if (!mirrors(t)) continue;
    int64_t least = std::min(average, budget / kMirrorsDivisor);
    for (const SpillClaim& claim : claims[t]) least -= claim.need;
    pools[t].granted = std::max(pools[t].granted, least);
    const int64_t wish = pools[t].usual + pools[t].headroom;
    const double fair = pools[t].granted < wish
                            ? static_cast<double>(pools[t].granted) / static_cast<double>(wish)
                            : std::max(1.0, of_spills);
    Scale(std::min(of_memory, fair), claims[t]);
  }
  return absl::OkStatus();
}

void DivideSpills(std::vector<std::vector<SpillClaim>> claims, int64_t budget,
                  program::Program& program) {
  budget = std::min(budget, kLargestBudget);
  budget -= SetReserves(claims, budget, program);
  const std::vector<bool> shares = ChooseSharers(claims, budget, program);
  Shelter(claims, shares, budget);
  LendGuessedHeadroom(claims, budget);
  KeepLateOutOfPools(claims, budget);
  const std::vector<Pool> pools = GrantPools(claims, Unneeded(claims, budget), shares);
  program.spill_pool = 0;
  for (const Pool& pool : pools) program.spill_pool += pool.shares ? pool.granted : 0;
  for (size_t t = 0; t < pools.size(); ++t)
    SetDraws(claims[t], pools[t], program.spill_pool, program.tables[t]);
}

}  // namespace needlepoint::allocate
