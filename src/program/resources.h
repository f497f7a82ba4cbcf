// What tables need besides registers. The placer and the checker both count with this.
#pragma once

#include <vector>

#include "program/limits.h"

namespace needlepoint::program {

// One match-action table of a stage.
struct Lookup {
  int64_t ternary_entries = 0;
  int64_t exact_entries = 0;
  bool is_meter = false;  // Comes after all the table's arrays; the others come no later than any.
};

void Add(const Lookup& lookup, StageUsage& stage);

struct TableNeeds {
  std::vector<Array> arrays;
  // The region's, then any for skips, zooms and pins, then any meter that takes no unit.
  std::vector<Lookup> lookups;
  int64_t first_stage = 0;  // After the field lookups that it reads.
  int64_t fixed_entries = 0;
};

struct ProgramNeeds {
  // The shared lookups, one for each field that is tested or routed on, from stage 0 on.
  std::vector<StageUsage> field_stages;
  std::vector<TableNeeds> tables;
  int64_t test_and_class_bits = 0;  // What the field lookups write.
};

// Needs a well-formed program.
ProgramNeeds NeedsOf(const Program& program, const SwitchLimits& limits);

// The same for a program with seats. Its arrays are cut as whoever seated them did, who may have
// assumed other stages than these.
ProgramNeeds SeatedNeedsOf(const Program& program, const SwitchLimits& limits);

// The stage in which a table that has seats matches packets and finds their regions.
inline int64_t MatchStage(const Table& table, const TableNeeds& needs) {
  return table.seats[needs.arrays.size()].stage;
}

// Holds all but its units to the limits.
absl::Status CheckStage(const StageUsage& stage, const SwitchLimits& limits);

// kInvalidArgument unless the program means something. Does not look at seats.
absl::Status CheckForm(const Program& program);

bool RanksSpills(const Table& table);

// The table is a mirror that carries a deep field.
bool KeepsPayloads(const Table& table);
inline constexpr int64_t kTypicalPayloadBytes = 256;

int64_t BitsOf(const std::vector<Operand>& operands);

bool HasIncumbents(const Table& table);

// The width of the elector's vote counter, or 0 if the table has no keys to elect.
int64_t VoteBits(const Table& table, const SwitchLimits& limits);

// The measure that weighs votes: the last sum, or else the count.
uint32_t VotingMeasure(const Table& table);

// For all its arrays of one kind.
Nanos ReadTime(const Table& table, Array::Holds holds, const SwitchLimits& limits);
Nanos TimeToRead(int64_t bits, const SwitchLimits& limits);

// How much of something that is limited by the second fits in one window.
int64_t PerWindow(int64_t per_second, Nanos window_length);

int64_t CachedBits(const Table& table);  // Of a pair, in the cache of a kDistinct table.

}  // namespace needlepoint::program
