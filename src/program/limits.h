// What a program takes of a switch, where it is placed, and whether it fits.
// docs/internals/switch-model.md describes the model.
#pragma once

#include <string_view>
#include <vector>

#include "config/config.h"
#include "program/match.h"
#include "program/program.h"

namespace needlepoint::program {

inline constexpr int64_t kBanks = 2;
inline constexpr uint32_t kMaxKeyWords = 24;  // Keys and elements together.
inline constexpr uint32_t kMaxMeasures = 16;
inline constexpr uint32_t kMaxMeasureBits = 62;
inline constexpr uint32_t kMaxSampleShift = 31;
inline constexpr uint32_t kRegionBits = 27;  // A table has fewer regions than these can number.
static_assert(kMaxSampleShift < 1U << (32 - kRegionBits));
inline constexpr uint32_t kMaxZoomStepBits = 24;
inline constexpr uint32_t kFingerprintBits = 16;
inline constexpr uint32_t kMostVoteBits = 32;
inline constexpr uint32_t kLeaseBits = 7;
inline constexpr int64_t kSnapshotsHeld = 4;  // The agent must have memory for this many.

// One register array. It takes a stateful unit, alone or with arrays of tables that no packet
// matches together with its own. A unit is as wide as its widest array.
struct Array {
  enum class Holds : uint8_t {
    kCache,
    kTotals,
    kElector,
    kKey,
    kCounts,
    kMeter,
    kBitmaps,
    kLeases,
    kSlots
  };
  Holds holds = Holds::kTotals;  // The first thing in its cells; what follows is packed in with it.
  int64_t cell_bits = 0;
  int64_t cells = 0;
  std::vector<uint32_t> after;  // Arrays of the same table that must lie in earlier stages.

  int64_t Bits() const { return kBanks * cell_bits * cells; }
};

std::string_view NameOf(Array::Holds holds);

// Table::seats has a seat for each of these, then one for each of the table's lookups. An array
// that is too wide for a cell or too long for a stage comes in several parts.
std::vector<Array> ArraysOf(const Table& table, const SwitchLimits& limits);

// Register bits, both banks together, for one more cell, pin or cache slot in any region.
struct Prices {
  int64_t cell = 0;
  int64_t pin = 0;
  int64_t cache_slot = 0;

  int64_t Of(const Region& region) const {
    return cell * region.cells + pin * region.pins + cache_slot * region.cache_slots;
  }
};
Prices PricesOf(const Table& table, const SwitchLimits& limits);

// Leased ones and the regions' own.
int64_t SlotsOf(const Table& table);

// The agent's memory for one spill of the table.
int64_t SpillBytes(const Table& table);

// The table's quotas and its pool.
int64_t MostSpills(const Table& table);

// The agent's memory for all the spills of one window.
int64_t MostSpillBytes(const Program& program);

// The most that all tables' spills may add up to.
int64_t SpillsPerWindow(const SwitchLimits& limits, Nanos window_length);

// The agent can answer once it has read the totals and the slots. It reads the rest as asks need
// it, and in any case within the window, which Check ensures.
Nanos ReadTime(const Program& program, const SwitchLimits& limits);

// Fills in every table's seats, and keeps as much of Program::zoom as fits beside them.
// kResourceExhausted names the limit that stopped it, and leaves the program as it was. The limits
// that do not depend on seats are left to Check.
absl::Status Place(Program& program, const SwitchLimits& limits);

// kInvalidArgument if the program is malformed, kResourceExhausted if it breaks a limit. The
// message names the limit by its config key. Safe on any program.
absl::Status Check(const Program& program, const SwitchLimits& limits, Nanos window_length);

struct StageUsage {
  int64_t units = 0;
  int64_t register_bits = 0;
  int64_t tables = 0;
  int64_t ternary_entries = 0;
  int64_t exact_entries = 0;
};

struct ProgramUsage {
  StageUsage& Stage(size_t index) {
    if (index >= stages.size()) stages.resize(index + 1);
    return stages[index];
  }
  // Returns the bytes of one bank.
  int64_t AddUnit(size_t stage, int64_t bank_bits) {
    ++Stage(stage).units;
    Stage(stage).register_bits += kBanks * bank_bits;
    bank_bytes += (bank_bits + 7) / 8;
    return (bank_bits + 7) / 8;
  }

  std::vector<StageUsage> stages;  // Up to the last that is used.
  int64_t metadata_bits = 0;       // For the kind of packet that needs most.
  int64_t parsed_field_bits = 0;   // Likewise.
  int64_t fixed_entries = 0;       // Written to install the program: all but pins and zooms.
  int64_t bank_bytes = 0;          // Read once a window.
  int64_t spills = 0;              // A window, at most.
  int64_t snapshot_bytes = 0;      // A bank, and spills up to their quotas.
  int64_t payload_bytes = 0;       // The part of that which is set aside for mirrored payloads.
  int64_t kept_bytes = 0;          // Long tables' snapshots that `previous` needs.
};

// Needs a well-formed program with seats.
ProgramUsage UsageOf(const Program& program, const SwitchLimits& limits);

}  // namespace needlepoint::program
