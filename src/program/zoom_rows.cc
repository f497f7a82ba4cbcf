#include "program/zoom_rows.h"

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "program/key.h"
#include "program/resources.h"

namespace needlepoint::program {
namespace {

constexpr int kFinestIpv6Level = 64;
constexpr int64_t kMostOtherKeyBits = 32;
constexpr uint32_t kMaxRowCounters = 1U << 22;
constexpr int64_t kTableNumberBits = 8;

// What names the owner of a block: a table, and the rest of its key.
constexpr int64_t kOwnerBits = kTableNumberBits + kMostOtherKeyBits;
// One half has the owner and the net, and the other the lease and the hosts seen.
constexpr int64_t kClaimNameBits = kOwnerBits + kNetLength;

int64_t ClaimBits(const SwitchLimits& limits) {
  return kClaimNameBits + (limits.cell_has_halves ? kClaimNameBits : kLeaseBits + kClaimHostGroups);
}

// The width of one cell with these counters; kNever if they need more than one.
int64_t PlainCellBits(std::vector<Measure> measures, const SwitchLimits& limits) {
  const std::vector<Array> arrays =
      ArraysOf({.measures = std::move(measures), .regions = {{}}}, limits);
  return arrays.size() == 1 ? arrays[0].cell_bits : kNever;
}

int64_t PrefixCellBits(const Table& table, const SwitchLimits& limits) {
  return PlainCellBits({table.measures[VotingMeasure(table)]}, limits);
}

int64_t HostCellBits(const Program& program, const SwitchLimits& limits) {
  int64_t bits = 0;
  for (const uint32_t table : program.zoom.hosts.tables)
    bits = std::max(bits, PlainCellBits(program.tables[table].measures, limits));
  return bits;
}

// One finds the zoomed nets, and the other the single hosts.
std::array<Lookup, 2> LookupsOf(const HostRows& hosts, int64_t rows) {
  return {{{.exact_entries = rows * hosts.blocks}, {.exact_entries = hosts.single_hosts}}};
}

int64_t FirstArrayStage(const Table& table, const TableNeeds& needs) {
  return std::ranges::min(std::span(table.seats).first(needs.arrays.size()), {}, &Seat::stage)
      .stage;
}

struct RowUnit {
  int64_t Bits() const { return kBanks * cell_bits * cells; }

  int64_t cell_bits = 0;
  int64_t cells = 0;
  std::vector<uint32_t> tables;  // Whose prefix rows it holds.
  int64_t rows = 0;              // Of all kinds.
};
using RowUnits = std::map<std::pair<uint16_t, uint16_t>, RowUnit>;

RowUnits RowUnitsOf(const Program& program, const SwitchLimits& limits) {
  RowUnits units;
  const auto add = [&](Seat seat, int64_t cell_bits, int64_t cells) -> RowUnit& {
    RowUnit& unit = units[{seat.stage, seat.unit}];
    unit.cell_bits = std::max(unit.cell_bits, cell_bits);
    unit.cells += cells;
    ++unit.rows;
    return unit;
  };
  const HostRows& hosts = program.zoom.hosts;
  for (const Seat seat : hosts.seats)
    add(seat, HostCellBits(program, limits), int64_t{hosts.blocks} * kBlockCounters);
  for (const Seat seat : hosts.claim_seats) add(seat, ClaimBits(limits), hosts.blocks);
  for (const PrefixRow& row : program.zoom.prefixes) {
    add(row.seat, PrefixCellBits(program.tables[row.table], limits), row.counters)
        .tables.push_back(row.table);
  }
  return units;
}

// The earliest stage with room for them all.
std::optional<uint16_t> StageFor(std::span<const Lookup> lookups, int64_t first,
                                 std::span<const StageUsage> stages, const SwitchLimits& limits) {
  for (int64_t at = first; at < std::ssize(stages); ++at) {
    StageUsage stage = stages[at];
    for (const Lookup& lookup : lookups) Add(lookup, stage);
    if (CheckStage(stage, limits).ok()) return at;
  }
  return std::nullopt;
}

// Takes units from the last stage back. That one is mostly free, as meters come after all arrays.
class RowSeater {
 public:
  RowSeater(Program& program, const SwitchLimits& limits)
      : program_(program),
        limits_(limits),
        wanted_(std::exchange(program.zoom, {})),
        needs_(SeatedNeedsOf(program, limits)),
        stages_(UsageOf(program, limits).stages) {
    stages_.resize(limits.stages);
  }

  void Run() && {
    if (!SeatHostRows()) program_.zoom.hosts = {};
    for (const PrefixRow& row : wanted_.prefixes) SeatPrefixRow(row);
  }

 private:
  int64_t FreeBits(int64_t stage) const {
    return limits_.register_bits_per_stage - stages_[stage].register_bits;
  }

  std::optional<Seat> TakeUnit(int64_t bits, int64_t first, int64_t last) {
    for (int64_t at = last; at >= first; --at) {
      if (stages_[at].units >= limits_.stateful_per_stage || FreeBits(at) < bits) continue;
      stages_[at].register_bits += bits;
      return Seat{static_cast<uint16_t>(at), static_cast<uint16_t>(stages_[at].units++)};
    }
    return std::nullopt;
  }

  bool SeatHostRows() {
    HostRows& hosts = program_.zoom.hosts = wanted_.hosts;
    const int64_t rows = std::ssize(std::exchange(hosts.seats, {}));
    const std::optional<uint16_t> stage = StageFor(LookupsOf(hosts, rows), 0, stages_, limits_);
    if (!stage) return false;
    hosts.lookup_stage = *stage;
    std::erase_if(hosts.tables, [&](uint32_t t) {
      return FirstArrayStage(program_.tables[t], needs_.tables[t]) < *stage ||
             PlainCellBits(program_.tables[t].measures, limits_) > limits_.cell_bits;
    });
    if (hosts.tables.empty()) return false;
    const int64_t bits = kBanks * HostCellBits(program_, limits_) * hosts.blocks * kBlockCounters;
    for (int64_t row = 0; row < rows; ++row) {
      if (const auto seat = TakeUnit(bits, AfterMatches(hosts.tables), limits_.stages - 1))
        hosts.seats.push_back(*seat);
    }
    if (hosts.seats.empty()) return false;
    for (const Lookup& lookup : LookupsOf(hosts, rows)) Add(lookup, stages_[*stage]);
    SeatClaims(hosts);
    return true;
  }

  int64_t AfterMatches(std::span<const uint32_t> tables) const {
    int64_t stage = program_.zoom.hosts.lookup_stage;
    for (const uint32_t t : tables)
      stage = std::max<int64_t>(stage, MatchStage(program_.tables[t], needs_.tables[t]));
    return stage + 1;
  }

  void SeatClaims(HostRows& hosts) {
    hosts.claim_seats.clear();
    std::erase_if(hosts.claimers, [&](uint32_t t) { return !std::ranges::count(hosts.tables, t); });
    int64_t next = std::ranges::min(hosts.seats, {}, &Seat::stage).stage;
    while (!hosts.claimers.empty() && ClaimBits(limits_) <= limits_.cell_bits &&
           hosts.claim_seats.size() < hosts.seats.size()) {
      const std::optional<Seat> seat = TakeUnit(kBanks * ClaimBits(limits_) * hosts.blocks,
                                                AfterMatches(hosts.claimers), next - 1);
      if (!seat) break;
      hosts.claim_seats.insert(hosts.claim_seats.begin(), *seat);
      next = seat->stage;
    }
    if (hosts.claim_seats.empty()) hosts.claimers.clear();
  }

  std::optional<Seat> ShareUnit(const PrefixRow& row, int64_t cell_bits) {
    const Reach reach(program_.tables[row.table]);
    const auto excluded = [&](uint32_t t) { return reach.Excludes(Reach(program_.tables[t])); };
    for (const auto& [seat, unit] : RowUnitsOf(program_, limits_)) {
      const int64_t added =
          RowUnit{std::max(unit.cell_bits, cell_bits), unit.cells + row.counters}.Bits() -
          unit.Bits();
      if (unit.tables.empty() || seat.first < row.lookup_stage || added > FreeBits(seat.first) ||
          !std::ranges::all_of(unit.tables, excluded)) {
        continue;
      }
      stages_[seat.first].register_bits += added;
      return Seat{seat.first, seat.second};
    }
    return std::nullopt;
  }

  void SeatPrefixRow(PrefixRow row) {
    const Table& table = program_.tables[row.table];
    const Lookup lookup{.ternary_entries = row.zooms};
    const auto stage =
        StageFor({&lookup, 1}, MatchStage(table, needs_.tables[row.table]), stages_, limits_);
    if (!stage) return;
    row.lookup_stage = *stage;
    const int64_t cell_bits = PrefixCellBits(table, limits_);
    std::optional<Seat> seat = ShareUnit(row, cell_bits);
    if (!seat) seat = TakeUnit(kBanks * cell_bits * row.counters, *stage, limits_.stages - 1);
    if (!seat) return;
    row.seat = *seat;
    Add(lookup, stages_[*stage]);
    program_.zoom.prefixes.push_back(row);
  }

  Program& program_;
  const SwitchLimits& limits_;
  const ZoomRows wanted_;
  const ProgramNeeds needs_;
  std::vector<StageUsage> stages_;
};

// Long tables are taken out of a program to be run apart, which must leave its number the same.
bool HasPrefixKey(const Program& program, uint32_t table) {
  return table < program.tables.size() && PrefixKeyOf(program.tables[table]) &&
         std::ranges::none_of(std::span(program.tables).first(table), &Period::IsLong,
                              &Table::period);
}

absl::Status CheckPrefixRows(const Program& program, const ProgramNeeds& needs) {
  for (const PrefixRow& row : program.zoom.prefixes) {
    if (!HasPrefixKey(program, row.table) || PrefixRowOf(program, row.table) != &row)
      return BadInput("only a count by address has a prefix row, and only one");
    if (row.counters < kBlockCounters || row.counters > kMaxRowCounters)
      return BadInput("a prefix row has {} to {} counters", kBlockCounters, kMaxRowCounters);
    if (row.lookup_stage < MatchStage(program.tables[row.table], needs.tables[row.table]) ||
        row.seat.stage < row.lookup_stage) {
      return BadInput("the prefix row of table {} reads what no earlier stage wrote", row.table);
    }
  }
  return absl::OkStatus();
}

absl::Status CheckHostRows(const Program& program, const ProgramNeeds& needs) {
  const HostRows& hosts = program.zoom.hosts;
  if (hosts.tables.empty() != hosts.seats.empty() || hosts.seats.size() > kMaxHostRows ||
      hosts.tables.size() >> kTableNumberBits != 0 || hosts.seats.empty() != (hosts.blocks == 0) ||
      hosts.blocks > kMaxRowCounters / kBlockCounters ||
      hosts.claim_seats.size() > hosts.seats.size() ||
      hosts.claimers.empty() != hosts.claim_seats.empty()) {
    return BadInput("the host rows' tables, blocks and seats do not go together");
  }
  bool in_order = true;
  const auto precedes = [&](int64_t stage, std::span<const Seat> seats) {
    for (const Seat seat : seats) in_order &= stage < seat.stage;
  };
  for (const uint32_t t : hosts.tables) {
    if (!HasPrefixKey(program, t) || !SuitsHostRows(program.tables[t]) ||
        std::ranges::count(hosts.tables, t) > 1) {
      return BadInput("only a count by destination uses the host rows, and only once");
    }
    in_order &= hosts.lookup_stage <= FirstArrayStage(program.tables[t], needs.tables[t]);
    precedes(MatchStage(program.tables[t], needs.tables[t]), hosts.seats);
  }
  for (const uint32_t t : hosts.claimers) {
    if (std::ranges::count(hosts.tables, t) == 0 || HasIpv6Keys(program.tables[t]))
      return BadInput("only an IPv4 table that uses the host rows can claim their blocks");
    precedes(MatchStage(program.tables[t], needs.tables[t]), hosts.claim_seats);
  }
  precedes(hosts.lookup_stage, hosts.seats);
  precedes(hosts.lookup_stage, hosts.claim_seats);
  for (size_t i = 0; i < hosts.claim_seats.size(); ++i) {
    precedes(hosts.claim_seats[i].stage, std::span(hosts.claim_seats).subspan(i + 1));
    precedes(hosts.claim_seats[i].stage, hosts.seats);
  }
  return in_order ? absl::OkStatus() : BadInput("a host row reads what no earlier stage wrote");
}

}  // namespace

std::optional<uint32_t> PrefixKeyOf(const Table& table) {
  if (table.kind != TableKind::kReduce || table.keys.empty() || !table.zoom_levels.empty() ||
      table.period.IsLong() || !table.region_keys.empty()) {
    return std::nullopt;
  }
  const std::optional<uint32_t> key = table.route_field ? RoutedKey(table) : 0;
  if (!key) return std::nullopt;
  const FieldInfo& info = Info(table.keys[*key].field);
  const bool suits = info.storage == Storage::kAddress && info.present != kHasIp &&
                     BitsOf({table.keys[*key]}) >= kLevelBits;
  return suits ? key : std::nullopt;
}

bool HasIpv6Keys(const Table& table) {
  return Info(table.keys[PrefixKeyOf(table).value_or(0)].field).present == kHasIpv6;
}

int FinestLevel(const Table& table) {
  const auto bits = static_cast<int>(BitsOf({table.keys[PrefixKeyOf(table).value_or(0)]}));
  return std::min(bits / kLevelBits * kLevelBits,
                  HasIpv6Keys(table) ? kFinestIpv6Level : kNetLength);
}

std::vector<uint8_t> LevelsOf(const Table& table) {
  std::vector<uint8_t> levels;
  for (int level = kLevelBits; level <= FinestLevel(table); level += kLevelBits)
    levels.push_back(level);
  return levels;
}

bool SuitsHostRows(const Table& table) {
  const Operand& address = table.keys[PrefixKeyOf(table).value_or(0)];
  const FieldInfo& info = Info(address.field);
  return info.word == kDstWord && BitsOf({address}) == info.width &&
         WordsOf(table.keys) <= WordsOf(address) + 1 && table.measures.size() <= 2 &&
         Adds(table.measures.back());
}

const PrefixRow* PrefixRowOf(const Program& program, uint32_t table) {
  const auto row = std::ranges::find(program.zoom.prefixes, table, &PrefixRow::table);
  return row == program.zoom.prefixes.end() ? nullptr : &*row;
}

uint32_t LendableTo(const Program& program, uint32_t table) {
  const HostRows& hosts = program.zoom.hosts;
  if (std::ranges::count(hosts.tables, table) == 0) return 0;
  const uint32_t counters = hosts.seats.size() * hosts.blocks * kBlockCounters;
  return HasIpv6Keys(program.tables[table]) ? std::min(counters, hosts.single_hosts) : counters;
}

void ReserveForHostRows(const HostRows& hosts, const SwitchLimits& limits,
                        std::vector<StageUsage>& stages) {
  // Meters that take units fill the last stage, so the rows would seldom get seats.
  if (hosts.seats.empty() || limits.meter_takes_unit) return;
  stages.resize(limits.stages);
  const std::array lookups = LookupsOf(hosts, std::ssize(hosts.seats));
  if (const std::optional<uint16_t> stage = StageFor(lookups, 0, stages, limits)) {
    for (const Lookup& lookup : lookups) Add(lookup, stages[*stage]);
  }
  for (int64_t at = std::max<int64_t>(limits.stages - 1 - std::ssize(hosts.claim_seats), 0);
       at < limits.stages - 1; ++at) {
    ++stages[at].units;
    stages[at].register_bits += kBanks * ClaimBits(limits) * hosts.blocks;
  }
}

void SeatZoomRows(Program& program, const SwitchLimits& limits) {
  if (!program.zoom.IsEmpty()) RowSeater(program, limits).Run();
}

absl::Status CheckZoomRows(const Program& program, const SwitchLimits& limits) {
  if (program.zoom.IsEmpty()) return CheckHostRows(program, {});
  const ProgramNeeds needs = SeatedNeedsOf(program, limits);
  NP_RETURN_IF_ERROR(CheckPrefixRows(program, needs));
  NP_RETURN_IF_ERROR(CheckHostRows(program, needs));
  std::set<std::pair<uint16_t, uint16_t>> taken;
  for (size_t t = 0; t < program.tables.size(); ++t) {
    for (const Seat seat : std::span(program.tables[t].seats).first(needs.tables[t].arrays.size()))
      taken.emplace(seat.stage, seat.unit);
  }
  for (const auto& [seat, unit] : RowUnitsOf(program, limits)) {
    if (seat.second >= limits.stateful_per_stage || unit.cell_bits > limits.cell_bits)
      return OverLimit("a row of zoomed counters breaks stateful_per_stage or cell_bits");
    bool twice = taken.contains(seat) || (unit.rows > 1 && unit.rows > std::ssize(unit.tables));
    for (size_t i = 0; i < unit.tables.size(); ++i) {
      const Reach reach(program.tables[unit.tables[i]]);
      for (size_t j = 0; j < i; ++j)
        twice |= !reach.Excludes(Reach(program.tables[unit.tables[j]]));
    }
    if (twice)
      return BadInput("a packet could touch unit {} of stage {} twice", seat.second, seat.first);
  }
  return absl::OkStatus();
}

Nanos PrefixRowReadTime(const Program& program, uint32_t table, const SwitchLimits& limits) {
  const PrefixRow* row = PrefixRowOf(program, table);
  if (row == nullptr) return 0;
  return TimeToRead(PrefixCellBits(program.tables[table], limits) * row->counters, limits);
}

Nanos LeasesReadTime(const Program& program, const SwitchLimits& limits) {
  const HostRows& hosts = program.zoom.hosts;
  return TimeToRead(std::ssize(hosts.claim_seats) * ClaimBits(limits) * hosts.blocks, limits);
}

Nanos HostBlocksReadTime(const Program& program, int64_t blocks, const SwitchLimits& limits) {
  if (program.zoom.hosts.seats.empty()) return 0;
  return TimeToRead(blocks * HostCellBits(program, limits) * kBlockCounters, limits);
}

Nanos HostRowsReadTime(const Program& program, const SwitchLimits& limits) {
  const HostRows& hosts = program.zoom.hosts;
  return LeasesReadTime(program, limits) +
         HostBlocksReadTime(program, std::ssize(hosts.seats) * hosts.blocks, limits);
}

void AddZoomUsage(const Program& program, const SwitchLimits& limits, ProgramUsage& usage) {
  for (const auto& [seat, unit] : RowUnitsOf(program, limits)) {
    usage.snapshot_bytes += usage.AddUnit(seat.first, unit.cell_bits * unit.cells);
  }
  for (const PrefixRow& row : program.zoom.prefixes) {
    Add({.ternary_entries = row.zooms}, usage.Stage(row.lookup_stage));
    usage.metadata_bits += std::bit_width(row.counters);
    // It starts out zoomed into the table's routes.
    usage.fixed_entries +=
        std::min<int64_t>(row.zooms, std::ssize(program.tables[row.table].routes));
  }
  const HostRows& hosts = program.zoom.hosts;
  if (hosts.seats.empty()) return;
  for (const Lookup& lookup : LookupsOf(hosts, std::ssize(hosts.seats)))
    Add(lookup, usage.Stage(hosts.lookup_stage));
  usage.metadata_bits +=
      std::ssize(hosts.seats) * (kOwnerBits + std::bit_width(hosts.blocks * kBlockCounters)) +
      (hosts.claimers.empty() ? 0 : kOwnerBits);
}

}  // namespace needlepoint::program
