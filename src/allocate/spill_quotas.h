// Divides a switch's mirror budget among the tables and their regions.
//
// Every switch runs the same program, but each is home to only a few regions, and sees ten or more
// times their usual share. Quotas that covered every region's home would mostly lie idle. So a
// region is guaranteed little more than it needs, and draws the rest from one pool for the whole
// switch, in which each claim has a rank. A table that cannot keep to that pool's pace has its own.
#pragma once

#include <cstdint>
#include <vector>

#include "base/status.h"
#include "program/program.h"

namespace needlepoint::allocate {

// Estimates can be far too low, so what nobody claims enlarges the pools, by up to this factor.
inline constexpr double kMostEnlargement = 16;

struct SpillClaim {
  int64_t need = 0;
  int64_t usual = 0;       // At a busy switch that is not the region's home.
  int64_t peak = 0;        // At its home, or under attack.
  double worth = 1;        // Of having all of it, against other claims.
  int64_t reserve = 0;     // See Region::spill_reserve.
  int64_t steady = 0;      // Wanted in every window, though admission does not count it.
  bool unpaced = false;    // It may not keep to the pace of the switch's pool.
  bool late = false;       // Only late queries read it. Only its need comes first.
  bool inherited = false;  // All its readers' needs are; see Tap::inherited_spills.
  double most_enlargement = kMostEnlargement;
};

// What the claims of one table want in all, with room for attacks. Late ones want only their needs.
int64_t WantedSpills(const std::vector<SpillClaim>& claims);

// What is left of a switch's budget beside counts that want so many spills: at least a quarter.
int64_t SpillsBesideCounts(int64_t wanted, int64_t budget);

// Mirrors take far more of the agent's `memory` than counts do, so they get only what leaves
// the counts a margin, or else half. Cuts their claims to that, and fails if their needs pass half,
// unless all are inherited. Beyond their needs, large ones also keep to SpillsBesideCounts.
absl::Status LimitMirrors(std::vector<std::vector<SpillClaim>>& claims, int64_t memory,
                          int64_t budget, const program::Program& program);

// `claims` are by table, then region. Each gets its need, and the tables share the rest fairly. All
// quotas, pools and reserves add up to at most `budget`, unless the needs alone exceed it.
void DivideSpills(std::vector<std::vector<SpillClaim>> claims, int64_t budget,
                  program::Program& program);

}  // namespace needlepoint::allocate
