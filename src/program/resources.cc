#include "program/resources.h"

#include <absl/container/flat_hash_set.h>
#include <absl/numeric/int128.h>

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>
#include <ranges>
#include <set>
#include <span>

#include "program/direct_routes.h"
#include "program/key.h"
#include "program/match.h"
#include "program/zoom_rows.h"

namespace needlepoint::program {
namespace {

constexpr int64_t kVoteBits = 24;
constexpr int64_t kFewestVoteBits = 16;
constexpr int64_t kClassBits = 16;
constexpr int64_t kMeterBits = 32;
constexpr int64_t kRankEntries = kMeterBits * kRanksPerDoubling;  // Give a count's logarithm.
constexpr int64_t kSpillHeaderBytes = 16;

int64_t CeilDiv(int64_t a, int64_t b) { return (a + b - 1) / b; }

int64_t CounterBits(const Measure& measure) {
  return Adds(measure) ? measure.bits : std::max(measure.bits, Info(measure.operand.field).width);
}

using FieldWidths = std::vector<int64_t>;  // Of fields, in bits.

FieldWidths CounterWidths(const Table& table) {
  FieldWidths widths;
  for (const Measure& measure : table.measures) widths.push_back(CounterBits(measure));
  return widths;
}

FieldWidths WidthsInCells(const Table& table) {
  FieldWidths widths = CounterWidths(table);
  for (size_t m = 0; table.narrow_cells && m < widths.size(); ++m) {
    if (Adds(table.measures[m])) widths[m] = table.narrow_cells->counters[m];
  }
  return widths;
}

FieldWidths Joined(FieldWidths first, const FieldWidths& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

// The width of a cell with these fields. Halves are equal, and a field may have both to itself.
int64_t CellBits(std::span<const int64_t> fields, const SwitchLimits& limits) {
  if (!limits.cell_has_halves || fields.size() < 2)
    return std::reduce(fields.begin(), fields.end());
  return fields.size() == 2 ? 2 * std::ranges::max(fields) : kNever;
}

bool FitInACell(std::span<const int64_t> fields, const SwitchLimits& limits) {
  return CellBits(fields, limits) <= limits.cell_bits;
}

// Builds a table's arrays, step by step.
class ArrayList {
 public:
  using Group = std::vector<uint32_t>;

  explicit ArrayList(const SwitchLimits& limits) : limits_(limits) {}

  // Packs the fields, in order, into as few cells as hold them. A field is never split.
  Group Pack(Array::Holds holds, const FieldWidths& fields, int64_t cells, const Group& after) {
    Group group;
    for (std::span rest(fields); !rest.empty();) {
      size_t count = 1;
      while (count < rest.size() && FitInACell(rest.first(count + 1), limits_)) ++count;
      const int64_t bits = CellBits(rest.first(count), limits_);
      rest = rest.subspan(count);
      const int64_t longest = std::max<int64_t>(1, limits_.register_bits_per_stage / kBanks / bits);
      // More parts than stages cannot be placed in any case.
      const int64_t parts = std::min(CeilDiv(cells, longest), std::max<int64_t>(1, limits_.stages));
      for (int64_t part = 0; part < parts; ++part) {
        group.push_back(arrays_.size());
        arrays_.push_back({holds, bits, (cells + part) / parts, after});
      }
    }
    return group;
  }

  // Cuts a key into pieces that fit a cell.
  FieldWidths Pieces(int64_t bits) const {
    const int64_t cell_bits = std::max<int64_t>(1, limits_.cell_bits);
    FieldWidths pieces(bits / cell_bits, cell_bits);
    if (bits % cell_bits != 0) pieces.push_back(bits % cell_bits);
    return pieces;
  }

  // Returns the arrays that know whether a pair is new.
  Group AddCache(int64_t pair_bits, int64_t slots) {
    const int64_t bits = pair_bits + 1;  // One more says that the slot is in use.
    const int64_t sets = CeilDiv(slots, 2);
    if (2 * bits <= limits_.cell_bits) return Pack(Array::Holds::kCache, {bits, bits}, sets, {});
    // Each piece of the first way has such a bit, so that all of them can fill in the same stage.
    const int64_t spare = CeilDiv(pair_bits, std::max<int64_t>(1, limits_.cell_bits - 1));
    const Group kept = Pack(Array::Holds::kCache, Pieces(pair_bits + spare), sets, {});
    return Pack(Array::Holds::kCache, Pieces(bits), sets, kept);
  }

  // Whole keys with their counts, in the cells that `chooser` picks. Returns the last arrays.
  Group AddKeys(Array::Holds keys, Array::Holds counts, int64_t key_bits, FieldWidths counters,
                int64_t cells, const Group& chooser) {
    FieldWidths pieces = Pieces(key_bits);
    const FieldWidths last_and_counters = Joined({pieces.back()}, counters);
    const bool together = FitInACell(last_and_counters, limits_);
    if (together) {
      counters = last_and_counters;
      pieces.pop_back();
    }
    const Group compared = Pack(keys, pieces, cells, chooser);
    return Pack(together ? keys : counts, counters, cells, compared.empty() ? chooser : compared);
  }

  // A way is tried only if those before it turned the key away. A slot also holds its key's region,
  // whose meter it must pass when it is ousted.
  Group AddSlots(const Table& table, int64_t slots, const FieldWidths& counters, Group before) {
    const FieldWidths lease = {kFingerprintBits, kLeaseBits};
    if (table.shared_slots > 0) {
      before = Pack(Array::Holds::kLeases, lease, slots - table.shared_slots, before);
      for (uint32_t way = 1; way < kSharedWays; ++way)
        before = Pack(Array::Holds::kLeases, lease, table.shared_slots / kSharedWays, before);
    }
    const int64_t key_bits = BitsOf(table.keys) + BitsOf(table.elements) +
                             static_cast<int64_t>(std::bit_width(table.regions.size() - 1));
    const auto holds =
        table.kind == TableKind::kReduce ? Array::Holds::kSlots : Array::Holds::kCache;
    return AddKeys(holds, holds, key_bits, counters, slots, before);
  }

  std::vector<Array> Take() { return std::move(arrays_); }

 private:
  const SwitchLimits& limits_;
  std::vector<Array> arrays_;
};

std::vector<Array> ArraysWith(const Table& table, int64_t cells, int64_t pins, int64_t cache_slots,
                              int64_t slots, const SwitchLimits& limits) {
  ArrayList list(limits);
  const int64_t key_bits = BitsOf(table.keys);
  ArrayList::Group is_new;
  if (cache_slots > 0) is_new = list.AddCache(CachedBits(table), cache_slots);
  if (table.pin_bitmaps && pins > 0) {
    const uint32_t mask = BitmapMask(table);
    const int64_t bits = std::bit_ceil(1 + (mask >> std::countr_zero(mask)));
    for (const uint32_t array : list.Pack(Array::Holds::kBitmaps, {1}, pins * bits, {}))
      is_new.push_back(array);
  }
  // One bit says that a slot is in use.
  if (slots > 0 && table.kind == TableKind::kDistinct)
    is_new = list.AddSlots(table, slots, {1}, is_new);
  if (table.counts_thin_pairs && !limits.meter_takes_unit)
    list.Pack(Array::Holds::kMeter, {kMeterBits}, std::ssize(table.regions), is_new);

  const FieldWidths of_pin = CounterWidths(table);
  if (!HasIncumbents(table)) {
    list.Pack(Array::Holds::kTotals, of_pin, cells + pins, is_new);
    return list.Take();
  }
  const FieldWidths counters = WidthsInCells(table);
  const FieldWidths electing = {
      table.narrow_cells ? table.narrow_cells->fingerprint : kFingerprintBits,
      VoteBits(table, limits)};
  ArrayList::Group elector;
  if (const FieldWidths all = Joined(counters, electing);
      FitInACell(all, limits) && FitInACell(of_pin, limits)) {
    const bool pin_is_wider = CellBits(of_pin, limits) > CellBits(all, limits);
    elector = list.Pack(Array::Holds::kTotals, pin_is_wider ? of_pin : all, cells + pins, is_new);
  } else {
    list.Pack(Array::Holds::kTotals, of_pin, cells + pins, is_new);
    elector = list.Pack(Array::Holds::kElector, electing, cells, is_new);
  }
  const ArrayList::Group incumbent =
      list.AddKeys(Array::Holds::kKey, Array::Holds::kCounts, key_bits, counters, cells, elector);
  if (slots > 0 && table.kind == TableKind::kReduce)
    list.AddSlots(table, slots, counters, incumbent);
  return list.Take();
}

int64_t SumOver(const Table& table, uint32_t Region::*member) {
  int64_t sum = 0;
  for (const Region& region : table.regions) sum += region.*member;
  return sum;
}

// What one field's shared lookup holds.
struct FieldLookup {
  std::set<Test> tests;
  absl::flat_hash_set<Prefix> prefixes;
  bool routed = false;
  int64_t done_at = 0;  // The stage after its last.

  // A range's ends cut the field's values into intervals, each with an entry.
  int64_t Entries() const {
    std::set<std::pair<uint32_t, uint64_t>> cuts;
    for (const Test& test : tests) {
      for (const Test::Range& range : test.ranges) {
        cuts.insert({{test.mask, range.low}, {test.mask, uint64_t{range.high} + 1}});
      }
    }
    return static_cast<int64_t>(cuts.size() + prefixes.size());
  }
};

// Rules read header validity and one-bit fields directly.
bool NeedsLookup(const Test& test) { return Info(test.field).width > 1 && !TestsPresence(test); }

bool HasMeter(const Table& table) { return MostSpills(table) + table.switch_pool_draw > 0; }

bool RoutesByClass(const Table& table) {
  return !HasDirectRoutes(table) &&
         std::ranges::any_of(table.routes, [](const Route& r) { return r.prefix.length > 0; });
}

std::map<Field, FieldLookup> CollectFieldLookups(const Program& program) {
  std::map<Field, FieldLookup> fields;
  for (const Table& table : program.tables) {
    for (const Rule& rule : table.match) {
      for (Test test : rule) {
        if (!NeedsLookup(test)) continue;
        FieldLookup& field = fields[test.field];
        field.prefixes.insert(test.prefixes.begin(), test.prefixes.end());
        test.negated = false;
        field.tests.insert(std::move(test));
      }
    }
    if (!RoutesByClass(table)) continue;
    FieldLookup& field = fields[*table.route_field];
    field.routed = true;
    for (const Route& route : table.routes) field.prefixes.insert(route.prefix);
  }
  return fields;
}

// Seats a lookup from the stage `first` on. One with more entries than a stage holds goes on in the
// next. Returns the stage after its last, or 0 if it has no entries.
int64_t SeatEntries(Lookup left, int64_t first, const SwitchLimits& limits,
                    std::vector<StageUsage>& stages) {
  int64_t done_at = 0;
  for (int64_t at = first; left.ternary_entries + left.exact_entries > 0; ++at) {
    if (at == std::ssize(stages)) stages.emplace_back();
    StageUsage& stage = stages[at];
    Lookup taken = left;
    if (at < limits.stages) {
      if (stage.tables >= limits.tables_per_stage) continue;
      taken = {
          std::min(left.ternary_entries, limits.ternary_entries_per_stage - stage.ternary_entries),
          std::min(left.exact_entries, limits.exact_entries_per_stage - stage.exact_entries)};
    }
    if (taken.ternary_entries + taken.exact_entries <= 0) continue;
    Add(taken, stage);
    left.ternary_entries -= taken.ternary_entries;
    left.exact_entries -= taken.exact_entries;
    done_at = at + 1;
  }
  return done_at;
}

// Returns, by address, the stage after its last. No lookup comes before one that can disable it.
std::map<Word, int64_t> SeatDirectRoutes(const Program& program, const SwitchLimits& limits,
                                         std::vector<StageUsage>& stages) {
  std::map<Word, int64_t> done_at;
  for (const auto& [address, lookups] : DirectRouteLookups(program, limits)) {
    int64_t& done = done_at[address];
    for (const Lookup& lookup : lookups)
      done = SeatEntries(lookup, std::max<int64_t>(done - 1, 0), limits, stages);
  }
  return done_at;
}

// The classes that lie under a table's routes each need an entry, unless its default covers them.
int64_t ClassEntries(const Table& table, const std::vector<Prefix>& sorted_classes) {
  std::vector<Prefix> routes;
  for (const Route& route : table.routes) {
    if (route.prefix.length > 0) routes.push_back(route.prefix);
  }
  std::ranges::sort(routes);
  int64_t entries = 0;
  auto next = sorted_classes.begin();
  for (const Prefix& route : routes) {
    next = std::lower_bound(next, sorted_classes.end(), route);
    for (; next != sorted_classes.end() && route.Contains(*next); ++next) ++entries;
  }
  return entries;
}

}  // namespace

void Add(const Lookup& lookup, StageUsage& stage) {
  ++stage.tables;
  stage.ternary_entries += lookup.ternary_entries;
  stage.exact_entries += lookup.exact_entries;
}

std::string_view NameOf(Array::Holds holds) {
  constexpr std::array<std::string_view, 9> kNames = {"cache",     "totals",           "elector",
                                                      "incumbent", "incumbent counts", "meter",
                                                      "bitmaps",   "leases",           "slots"};
  return kNames[static_cast<size_t>(holds)];
}

int64_t BitsOf(const std::vector<Operand>& operands) {
  int64_t bits = 0;
  for (const Operand& operand : operands) {
    const FieldInfo& info = Info(operand.field);
    const int v4_bits = std::min<int>(operand.v4_bits, 32);
    const int v6_bits = std::min<int>(operand.v6_bits, 128);
    if (info.type != Type::kAddress) {
      bits += std::popcount(operand.mask & ((uint64_t{1} << info.width) - 1));
    } else if (info.present == kHasIp) {
      bits += 1 + std::max(v4_bits, v6_bits);
    } else {
      bits += info.present == kHasIpv6 ? v6_bits : v4_bits;
    }
  }
  return bits;
}

int64_t CachedBits(const Table& table) {
  return table.hashes_pairs.value_or(false) ? kPairHashBits
                                            : BitsOf(table.keys) + BitsOf(table.elements);
}

uint32_t VotingMeasure(const Table& table) {
  uint32_t voting = 0;
  for (uint32_t i = 0; i < table.measures.size(); ++i) {
    if (table.measures[i].fold == query::Fold::kSum) voting = i;
  }
  return voting;
}

bool HasIncumbents(const Table& table) {
  return BitsOf(table.keys) > 0 && !table.anonymous && table.region_keys.empty();
}

int64_t VoteBits(const Table& table, const SwitchLimits& limits) {
  if (BitsOf(table.keys) == 0 || table.anonymous) return 0;
  if (table.narrow_cells) return table.narrow_cells->votes;
  const int64_t wanted = VotingMeasure(table) == 0 ? kVoteBits : kMostVoteBits;
  if (limits.cell_has_halves) return std::clamp(limits.cell_bits / 2, kFewestVoteBits, wanted);
  // A narrower counter is worth a saved unit.
  const int64_t room = limits.cell_bits - CellBits(CounterWidths(table), limits) - kFingerprintBits;
  return room >= kFewestVoteBits ? std::min(wanted, room) : wanted;
}

int64_t PerWindow(int64_t per_second, Nanos window_length) {
  const absl::int128 amount = absl::int128(per_second) * window_length / kSecond;
  return static_cast<int64_t>(std::min<absl::int128>(amount, int64_t{1} << 62));
}

Nanos TimeToRead(int64_t bits, const SwitchLimits& limits) {
  const double rate =
      static_cast<double>(std::max<int64_t>(1, limits.register_read_bytes_per_second));
  return static_cast<Nanos>(static_cast<double>(bits) / 8 / rate * kSecond);
}

Nanos ReadTime(const Table& table, Array::Holds holds, const SwitchLimits& limits) {
  int64_t bits = 0;
  for (const Array& array : ArraysOf(table, limits)) {
    if (array.holds == holds) bits += array.cell_bits * array.cells;
  }
  return TimeToRead(bits, limits);
}

Nanos ReadTime(const Program& program, const SwitchLimits& limits) {
  Nanos time = HostRowsReadTime(program, limits);
  for (const PrefixRow& row : program.zoom.prefixes)
    time += PrefixRowReadTime(program, row.table, limits);
  for (const Table& table : program.tables) {
    for (const Array::Holds holds : {Array::Holds::kTotals, Array::Holds::kSlots})
      time += ReadTime(table, holds, limits);
  }
  return time;
}

int64_t SpillsPerWindow(const SwitchLimits& limits, Nanos window_length) {
  return PerWindow(limits.mirrors_per_second, window_length);
}

int64_t MostSpills(const Table& table) {
  return SumOver(table, &Region::spill_quota) + table.spill_pool +
         SumOver(table, &Region::spill_reserve);
}

int64_t SlotsOf(const Table& table) {
  return table.shared_slots + SumOver(table, &Region::own_slots);
}

bool RanksSpills(const Table& table) {
  return std::ranges::any_of(table.regions, &Region::pool_rank);
}

bool KeepsPayloads(const Table& table) {
  const auto deep = [](Field field) { return Info(field).storage == Storage::kDeep; };
  return table.kind == TableKind::kMirror && std::ranges::any_of(table.carried, deep);
}

int64_t SpillBytes(const Table& table) {
  if (table.kind == TableKind::kMirror) {
    return kSpillHeaderBytes + int64_t{sizeof(Packet)} +
           (KeepsPayloads(table) ? kTypicalPayloadBytes : 0);
  }
  const int64_t counters = table.kind == TableKind::kReduce ? std::ssize(table.measures) : 0;
  return kSpillHeaderBytes + 4 * (WordsOf(table.keys) + WordsOf(table.elements)) + 8 * counters;
}

int64_t MostSpillBytes(const Program& program) {
  int64_t bytes = 0;
  int64_t largest = 0;
  for (const Table& table : program.tables) {
    bytes += MostSpills(table) * SpillBytes(table);
    if (table.switch_pool_draw > 0) largest = std::max(largest, SpillBytes(table));
  }
  return bytes + program.spill_pool * largest;
}

std::vector<Array> ArraysOf(const Table& table, const SwitchLimits& limits) {
  std::vector<Array> arrays =
      ArraysWith(table, SumOver(table, &Region::cells), SumOver(table, &Region::pins),
                 SumOver(table, &Region::cache_slots), SlotsOf(table), limits);
  if (limits.meter_takes_unit && HasMeter(table)) {
    std::vector<uint32_t> all(arrays.size());
    std::iota(all.begin(), all.end(), 0);
    // A cell for each region, and one for the pool.
    const int64_t bits = (table.counts_thin_pairs ? 2 : 1) * kMeterBits;
    arrays.push_back({Array::Holds::kMeter, bits, std::ssize(table.regions) + 1, std::move(all)});
  }
  return arrays;
}

Prices PricesOf(const Table& table, const SwitchLimits& limits) {
  const auto bits = [&](int64_t cells, int64_t pins, int64_t cache_slots) {
    int64_t sum = 0;
    for (const Array& array : ArraysWith(table, cells, pins, cache_slots, 0, limits)) {
      sum += array.Bits();
    }
    return sum;
  };
  return {bits(1, 0, 0), bits(0, 1, 0), bits(0, 0, 2) / 2};
}

ProgramNeeds NeedsOf(const Program& program, const SwitchLimits& limits) {
  ProgramNeeds needs;
  std::map<Field, FieldLookup> fields = CollectFieldLookups(program);
  std::map<Field, std::vector<Prefix>> classes;
  for (const bool routed : {true, false}) {  // More tables wait for a route than for a test.
    for (auto& [name, field] : fields) {
      if (field.routed != routed) continue;
      field.done_at =
          SeatEntries({.ternary_entries = field.Entries()}, 0, limits, needs.field_stages);
      needs.test_and_class_bits += std::ssize(field.tests) + (routed ? kClassBits : 0);
      classes[name].assign(field.prefixes.begin(), field.prefixes.end());
      std::ranges::sort(classes[name]);
    }
  }
  std::map<Word, int64_t> routed_at = SeatDirectRoutes(program, limits, needs.field_stages);
  std::vector<int64_t> zooms(program.tables.size());
  for (const View& view : program.views) zooms[view.table] += view.pin_quota;

  for (const Table& table : program.tables) {
    const size_t index = needs.tables.size();
    TableNeeds& own = needs.tables.emplace_back(TableNeeds{ArraysOf(table, limits)});
    Lookup select{std::ssize(table.match), std::ssize(table.common_elements)};
    const auto reads = [&](Field field) {
      own.first_stage = std::max(own.first_stage, fields[field].done_at);
    };
    for (const Rule& rule : table.match) {
      for (const Test& test : rule) {
        if (NeedsLookup(test)) reads(test.field);
      }
    }
    if (HasDirectRoutes(table)) {
      own.first_stage = std::max(own.first_stage, routed_at[AddressOfRoutes(table)]);
    } else if (RoutesByClass(table)) {
      reads(*table.route_field);
      select.exact_entries += ClassEntries(table, classes[*table.route_field]);
    }
    own.fixed_entries = select.ternary_entries + select.exact_entries;
    if (RanksSpills(table)) select.ternary_entries += kRankEntries;
    own.lookups.push_back(select);
    if (table.skip_entries > 0) own.lookups.push_back({.exact_entries = table.skip_entries});
    if (table.zoom_levels.size() > 1) own.lookups.push_back({.ternary_entries = zooms[index]});
    if (const int64_t pins = SumOver(table, &Region::pins); pins > 0) {
      own.lookups.push_back({.exact_entries = pins});
    }
    if (HasMeter(table) && !limits.meter_takes_unit) own.lookups.push_back({.is_meter = true});
  }
  return needs;
}

// Larger stages never cut an array into more parts, so the number of seats tells the cut.
ProgramNeeds SeatedNeedsOf(const Program& program, const SwitchLimits& limits) {
  ProgramNeeds needs = NeedsOf(program, limits);
  for (size_t t = 0; t < program.tables.size(); ++t) {
    const Table& table = program.tables[t];
    TableNeeds& own = needs.tables[t];
    const int64_t seated = std::ssize(table.seats) - std::ssize(own.lookups);
    if (seated <= std::ssize(own.arrays)) continue;
    const auto cut_for = [&](int64_t stage_bits) {
      SwitchLimits smaller = limits;
      smaller.register_bits_per_stage = stage_bits;
      return ArraysOf(table, smaller);
    };
    const auto sizes = std::views::iota(int64_t{0}, limits.register_bits_per_stage);
    const auto bits = std::ranges::partition_point(
        sizes, [&](int64_t size) { return std::ssize(cut_for(size)) > seated; });
    if (bits != sizes.end()) own.arrays = cut_for(*bits);
  }
  return needs;
}

}  // namespace needlepoint::program
