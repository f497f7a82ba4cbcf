// What Program::zoom means, where it is seated, and what it takes of a switch.
#pragma once

#include <optional>

#include "program/limits.h"

namespace needlepoint::program {

inline constexpr int kLevelBits = 8;  // From one level of prefixes to the next.
inline constexpr uint32_t kBlockCounters = 1U << kLevelBits;
inline constexpr int kNetLength = 32 - kLevelBits;
inline constexpr uint32_t kMaxHostRows = 8;
// A flood on so many hosts of a net is taken to be on the net as a whole.
inline constexpr int64_t kHostsOfFloodedNet = 32;

// The key operand whose prefixes can be counted: an address of one version, in a kReduce table of
// hashed cells and single windows. If the table has routes, they are of that address.
std::optional<uint32_t> PrefixKeyOf(const Table& table);

// These four need a table that has such a key.
bool HasIpv6Keys(const Table& table);
int FinestLevel(const Table& table);  // Of its prefix row, like the next.
std::vector<uint8_t> LevelsOf(const Table& table);
// Whether its key is a whole destination and at most a word more, and it only counts and sums.
bool SuitsHostRows(const Table& table);

// The length of the prefixes that a zoom into one of this length counts.
constexpr int LevelUnder(int length, int finest) {
  return std::min(length / kLevelBits * kLevelBits + kLevelBits, finest);
}

const PrefixRow* PrefixRowOf(const Program& program, uint32_t table);  // Null if it has none.

// The most counters that the table can borrow from the host rows.
uint32_t LendableTo(const Program& program, uint32_t table);

// Adds the rows' lookups and leases to the stages, which tables would otherwise leave no room in.
void ReserveForHostRows(const HostRows& hosts, const SwitchLimits& limits,
                        std::vector<StageUsage>& stages);

// Like Place, but it leaves that room and seats no rows.
absl::Status PlaceAround(const HostRows& hosts, Program& program, const SwitchLimits& limits);

// Seats as much of `program.zoom` as fits in what the tables' seats leave free, and drops the rest.
void SeatZoomRows(Program& program, const SwitchLimits& limits);

// Needs well-formed tables with seats. Leaves the stages' totals to Check.
absl::Status CheckZoomRows(const Program& program, const SwitchLimits& limits);

// What the agent takes to read the table's prefix row, if it has one.
Nanos PrefixRowReadTime(const Program& program, uint32_t table, const SwitchLimits& limits);
// The same for all the host rows, with their leases.
Nanos LeasesReadTime(const Program& program, const SwitchLimits& limits);
Nanos HostBlocksReadTime(const Program& program, int64_t blocks, const SwitchLimits& limits);
Nanos HostRowsReadTime(const Program& program, const SwitchLimits& limits);  // All of both.

// To the usage of the program's tables.
void AddZoomUsage(const Program& program, const SwitchLimits& limits, ProgramUsage& usage);

}  // namespace needlepoint::program
