// Holds a placed program to the limits. Trusts nothing that the placer did.
#include <algorithm>
#include <bit>
#include <map>

#include "program/direct_routes.h"
#include "program/match.h"
#include "program/resources.h"
#include "program/zoom_rows.h"

namespace needlepoint::program {
namespace {

constexpr int64_t kFlagBitsPerTable = 6;  // Matched, pinned, new, seat it, same key, spill.
constexpr int64_t kSlotFlagBits = 2;      // Has a way, same key.
constexpr int64_t kRankBits = 8;
constexpr int64_t kHitCounterBytes = 8;

int64_t IndexBits(int64_t size) { return std::bit_width(static_cast<uint64_t>(size)); }

int64_t MetadataBits(const Table& table, const std::vector<Array>& arrays) {
  int64_t bits = kFlagBitsPerTable + IndexBits(std::ssize(table.regions));
  int64_t slots = 0;
  int64_t cache_slots = 0;
  for (const Region& region : table.regions) {
    slots += int64_t{region.cells} + region.pins;
    cache_slots += region.cache_slots;
  }
  bits += IndexBits(slots) + IndexBits(cache_slots);
  if (const int64_t key_slots = SlotsOf(table); key_slots > 0)
    bits += IndexBits(key_slots) + kFingerprintBits + kSlotFlagBits;
  if (RanksSpills(table)) bits += kRankBits;
  if (table.hashes_pairs.value_or(false)) bits += kPairHashBits;
  // The pair that leaves the cache's first way rides with the packet to the second.
  if (table.keeps_latest_pairs.value_or(false)) bits += CachedBits(table);
  const auto keyed = [](const Array& array) { return array.holds == Array::Holds::kKey; };
  if (std::ranges::none_of(arrays, keyed)) return bits;
  bits += kFingerprintBits;
  if (table.kind != TableKind::kReduce) return bits;
  // An ousted incumbent rides with the packet to the mirror. What it ousts takes its place.
  for (const Measure& measure : table.measures) bits += measure.bits;
  return bits + BitsOf(table.keys);
}

// Headers that no packet has together share the parser's output, and no bit is parsed twice.
int64_t ParsedBits(const std::vector<Field>& fields, uint32_t presence) {
  std::array<uint32_t, kPacketWords> taken{};
  for (const Field field : fields) {
    const FieldInfo& info = Info(field);
    if ((info.present & presence) == 0 || info.parsed_bits == 0) continue;
    if (info.storage == Storage::kAddress) {
      std::fill_n(taken.begin() + info.word, (presence & kHasIpv6) != 0 ? 4 : 1, ~0U);
    } else {
      taken[info.word] |= (~0U >> (32 - info.parsed_bits)) << info.shift;
    }
  }
  int64_t bits = 0;
  for (const uint32_t word : taken) bits += std::popcount(word);
  return bits;
}

void CountPerPacket(const Program& program, const ProgramNeeds& needs, ProgramUsage& usage) {
  std::array<int64_t, kParsePaths> metadata{};
  std::vector<Field> fields;
  for (size_t t = 0; t < program.tables.size(); ++t) {
    const Table& table = program.tables[t];
    const PathSet paths = Reach(table).paths();
    const int64_t bits = MetadataBits(table, needs.tables[t].arrays);
    for (int path = 0; path < kParsePaths; ++path) metadata[path] += paths[path] ? bits : 0;
    std::ranges::copy(NeededFields(table), std::back_inserter(fields));
    for (const Rule& rule : table.match) {
      for (const Test& test : rule) {
        if (!TestsPresence(test)) fields.push_back(test.field);
      }
    }
  }
  usage.metadata_bits = needs.test_and_class_bits + std::ranges::max(metadata);
  for (int path = 0; path < kParsePaths; ++path) {
    usage.parsed_field_bits =
        std::max(usage.parsed_field_bits, ParsedBits(fields, PresenceOn(path)));
  }
}

struct Unit {
  int64_t cell_bits = 0;
  int64_t cells = 0;
  std::vector<size_t> tables;
};

std::map<std::pair<uint16_t, uint16_t>, Unit> UnitsOf(const Program& program,
                                                      const ProgramNeeds& needs) {
  std::map<std::pair<uint16_t, uint16_t>, Unit> units;
  for (size_t t = 0; t < program.tables.size(); ++t) {
    const std::vector<Array>& arrays = needs.tables[t].arrays;
    for (size_t a = 0; a < arrays.size(); ++a) {
      const Seat seat = program.tables[t].seats[a];
      Unit& unit = units[{seat.stage, seat.unit}];
      unit.cell_bits = std::max(unit.cell_bits, arrays[a].cell_bits);
      unit.cells += arrays[a].cells;
      unit.tables.push_back(t);
    }
  }
  return units;
}

int64_t SnapshotBytes(const Table& table, const std::vector<Array>& arrays) {
  int64_t bits = 0;
  for (const Array& array : arrays) bits += array.cell_bits * array.cells;
  return bits / 8 + MostSpills(table) * SpillBytes(table);
}

ProgramUsage UsageOf(const Program& program, const ProgramNeeds& needs,
                     const SwitchLimits& limits) {
  ProgramUsage usage{needs.field_stages};
  for (const StageUsage& fields : needs.field_stages)
    usage.fixed_entries += fields.ternary_entries + fields.exact_entries;
  for (const auto& [seat, unit] : UnitsOf(program, needs))
    usage.AddUnit(seat.first, unit.cell_bits * unit.cells);
  for (const Table& table : program.tables)
    usage.bank_bytes += kHitCounterBytes * table.skip_entries;
  usage.snapshot_bytes = usage.bank_bytes;
  for (size_t t = 0; t < program.tables.size(); ++t) {
    const Table& table = program.tables[t];
    const TableNeeds& own = needs.tables[t];
    for (size_t i = 0; i < own.lookups.size(); ++i) {
      Add(own.lookups[i], usage.Stage(table.seats[own.arrays.size() + i].stage));
    }
    usage.fixed_entries += own.fixed_entries;
    const int64_t spills = MostSpills(table);
    usage.spills += spills;
    if (table.periods_kept > 0)
      usage.kept_bytes += table.periods_kept * SnapshotBytes(table, own.arrays);
    if (KeepsPayloads(table)) usage.payload_bytes += spills * kTypicalPayloadBytes;
  }
  usage.spills += program.spill_pool;
  usage.snapshot_bytes += MostSpillBytes(program);
  CountPerPacket(program, needs, usage);
  AddZoomUsage(program, limits, usage);
  return usage;
}

// A step reads only what earlier stages wrote. A lookup may drive a unit of its own stage.
bool InOrder(const std::vector<Seat>& seats, const TableNeeds& needs) {
  int64_t looked_up = needs.first_stage;
  int64_t meter = kNever;
  for (size_t i = 0; i < needs.lookups.size(); ++i) {
    const int64_t stage = seats[needs.arrays.size() + i].stage;
    if (stage < looked_up) return false;
    (needs.lookups[i].is_meter ? meter : looked_up) = stage;
  }
  for (size_t a = 0; a < needs.arrays.size(); ++a) {
    const auto earlier = [&](uint32_t other) { return seats[other].stage < seats[a].stage; };
    if (seats[a].stage < looked_up || seats[a].stage >= meter ||
        !std::ranges::all_of(needs.arrays[a].after, earlier)) {
      return false;
    }
  }
  return true;
}

absl::Status Within(int64_t used, int64_t limit, std::string_view what, std::string_view key) {
  if (used <= limit) return absl::OkStatus();
  return OverLimit("the program needs {} {}, and {} allows {}", used, what, key, limit);
}

absl::Status CheckSeats(const Program& program, const ProgramNeeds& needs,
                        const SwitchLimits& limits) {
  std::vector<Reach> reaches;
  for (size_t t = 0; t < program.tables.size(); ++t) {
    const Table& table = program.tables[t];
    const TableNeeds& own = needs.tables[t];
    if (table.seats.size() != own.arrays.size() + own.lookups.size()) {
      return BadInput("table {} lacks a seat for each of its arrays and lookups", t);
    }
    if (!InOrder(table.seats, own)) {
      return BadInput("a step of table {} reads what no earlier stage wrote", t);
    }
    reaches.emplace_back(table);
  }
  for (const auto& [seat, unit] : UnitsOf(program, needs)) {
    NP_RETURN_IF_ERROR(Within(seat.second + 1, limits.stateful_per_stage, "units in a stage",
                              "stateful_per_stage"));
    NP_RETURN_IF_ERROR(Within(unit.cell_bits, limits.cell_bits, "bits in a cell", "cell_bits"));
    for (size_t i = 0; i < unit.tables.size(); ++i) {
      for (size_t j = 0; j < i; ++j) {
        const size_t a = unit.tables[j];
        const size_t b = unit.tables[i];
        if (a != b && reaches[a].Excludes(reaches[b])) continue;
        return BadInput("a packet could touch unit {} of stage {} twice, for tables {} and {}",
                        seat.second, seat.first, a, b);
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckStage(const StageUsage& stage, const SwitchLimits& limits) {
  NP_RETURN_IF_ERROR(Within(stage.register_bits, limits.register_bits_per_stage,
                            "register bits in a stage", "register_bits_per_stage"));
  NP_RETURN_IF_ERROR(
      Within(stage.tables, limits.tables_per_stage, "tables in a stage", "tables_per_stage"));
  NP_RETURN_IF_ERROR(Within(stage.ternary_entries, limits.ternary_entries_per_stage,
                            "ternary entries in a stage", "ternary_entries_per_stage"));
  return Within(stage.exact_entries, limits.exact_entries_per_stage, "exact entries in a stage",
                "exact_entries_per_stage");
}

ProgramUsage UsageOf(const Program& program, const SwitchLimits& limits) {
  return UsageOf(program, SeatedNeedsOf(program, limits), limits);
}

absl::Status Check(const Program& program, const SwitchLimits& limits, Nanos window_length) {
  NP_RETURN_IF_ERROR(CheckForm(program));
  NP_RETURN_IF_ERROR(CheckRouteActions(program));
  const ProgramNeeds needs = SeatedNeedsOf(program, limits);
  NP_RETURN_IF_ERROR(CheckSeats(program, needs, limits));
  NP_RETURN_IF_ERROR(CheckZoomRows(program, limits));
  const ProgramUsage usage = UsageOf(program, needs, limits);
  NP_RETURN_IF_ERROR(Within(std::ssize(usage.stages), limits.stages, "stages", "stages"));
  for (const StageUsage& stage : usage.stages) NP_RETURN_IF_ERROR(CheckStage(stage, limits));
  NP_RETURN_IF_ERROR(
      Within(usage.metadata_bits, limits.metadata_bits, "bits of metadata", "metadata_bits"));
  NP_RETURN_IF_ERROR(Within(usage.parsed_field_bits, limits.parsed_field_bits,
                            "bits of parsed fields", "parsed_field_bits"));
  NP_RETURN_IF_ERROR(Within(usage.fixed_entries,
                            PerWindow(limits.entry_writes_per_second, window_length),
                            "entries written in one window", "entry_writes_per_second"));
  NP_RETURN_IF_ERROR(Within(usage.bank_bytes,
                            PerWindow(limits.register_read_bytes_per_second, window_length),
                            "register bytes read a window", "register_read_bytes_per_second"));
  NP_RETURN_IF_ERROR(Within(usage.spills, SpillsPerWindow(limits, window_length), "spills a window",
                            "mirrors_per_second"));
  return Within(kSnapshotsHeld * usage.snapshot_bytes + usage.kept_bytes, limits.agent_memory_bytes,
                "bytes for its snapshots", "agent_memory_bytes");
}

}  // namespace needlepoint::program
