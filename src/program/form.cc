// Whether a program means anything, whatever the limits.
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>

#include "program/key.h"
#include "program/match.h"
#include "program/resources.h"
#include "program/sorted_routes.h"

namespace needlepoint::program {
namespace {

// Indexes of cells, pins and spills must fit in 32 bits with room to spare.
constexpr int64_t kMaxSlotsPerTable = int64_t{1} << 30;

bool Exists(Field field) { return static_cast<size_t>(field) < kFields.size(); }

absl::Status CheckReadable(Field field) {
  if (!Exists(field)) return BadInput("there is no field {}", static_cast<int>(field));
  if (Info(field).storage != Storage::kDeep) return absl::OkStatus();
  return BadInput("{} is too deep for a switch", Info(field).name);
}

bool IsCanonical(const Prefix& prefix) {
  const Prefix whole{prefix.v6, prefix.high, prefix.low, 129};
  return prefix.length <= prefix.MaxLength() && whole.Truncated(prefix.length) == prefix;
}

absl::Status CheckMatch(const Match& match) {
  for (const Rule& rule : match) {
    for (const Test& test : rule) {
      NP_RETURN_IF_ERROR(CheckReadable(test.field));
      if (!std::ranges::all_of(test.prefixes, IsCanonical))
        return BadInput("a prefix is malformed");
    }
  }
  return absl::OkStatus();
}

absl::Status CheckMeasures(const Table& table) {
  if (table.measures.empty() || table.measures[0].fold != query::Fold::kCount) {
    return BadInput("the first measure must be the count");
  }
  const size_t most = table.kind == TableKind::kReduce ? kMaxMeasures : 1;
  if (table.measures.size() > most) return BadInput("it has more measures than {}", most);
  for (const Measure& measure : table.measures) {
    if (measure.fold > query::Fold::kMax) return BadInput("a measure has an unknown fold");
    if (measure.bits == 0 || measure.bits > kMaxMeasureBits) {
      return BadInput("a counter must have 1 to {} bits", kMaxMeasureBits);
    }
    if (measure.floor > 0 && measure.fold != query::Fold::kSum)
      return BadInput("only a sum has a floor");
    if (measure.fold == query::Fold::kCount) continue;
    NP_RETURN_IF_ERROR(CheckReadable(measure.operand.field));
    if (Info(measure.operand.field).type != Type::kNumber) return BadInput("it measures no number");
  }
  return absl::OkStatus();
}

absl::Status CheckCellWidths(const Table& table) {
  if (!table.narrow_cells) return absl::OkStatus();
  const CellWidths& widths = *table.narrow_cells;
  const auto is_within = [](uint32_t bits, uint32_t most) { return bits > 0 && bits <= most; };
  if (!HasIncumbents(table)) return BadInput("only cells with incumbents can be narrow");
  if (!std::ranges::equal(widths.counters, table.measures, is_within, {}, &Measure::bits))
    return BadInput("a cell must have a counter for each measure, no wider than a pin's");
  if (!is_within(widths.fingerprint, kFingerprintBits) || !is_within(widths.votes, kMostVoteBits))
    return BadInput("its elector's widths are out of range");
  return absl::OkStatus();
}

absl::Status CheckOperands(const Table& table) {
  for (const auto* operands : {&table.keys, &table.elements}) {
    for (const Operand& operand : *operands) {
      NP_RETURN_IF_ERROR(CheckReadable(operand.field));
      if (operand.shift > std::min(std::countr_zero(operand.mask), 31)) {
        return BadInput("a key is shifted by more bits than its mask clears");
      }
    }
  }
  if (WordsOf(table.keys) + WordsOf(table.elements) > kMaxKeyWords) {
    return BadInput("its keys and elements take more than {} words", kMaxKeyWords);
  }
  if (table.kind != TableKind::kDistinct && !table.elements.empty()) {
    return BadInput("only a distinct table has elements");
  }
  if (!table.common_elements.empty() &&
      (table.elements.size() != 1 || Info(table.elements[0].field).type != Type::kNumber)) {
    return BadInput("common elements need one numeric element");
  }
  if (table.anonymous && (table.kind != TableKind::kDistinct || !table.zoom_levels.empty())) {
    return BadInput("only a distinct table of hashed cells can be anonymous");
  }
  if (table.skip_entries > 0 && table.elements.empty())
    return BadInput("it has no element to skip");
  if (table.pin_bitmaps && BitmapMask(table) == 0) {
    return BadInput("a bitmap has room for only {} elements of a key", kMostBitmapBits);
  }
  if (table.kind == TableKind::kMirror && !table.keys.empty()) return BadInput("a mirror has keys");
  if (!std::ranges::all_of(table.carried, Exists)) return BadInput("it carries an unknown field");
  return absl::OkStatus();
}

absl::Status CheckRegions(const Table& table) {
  if (table.period.windows < 1 || table.period.windows > kLongestQueryWindow / kMillisecond)
    return BadInput("its period is out of range");
  if (table.regions.empty()) return BadInput("it has no region");
  if (table.regions.size() >= 1U << kRegionBits) return BadInput("it has too many regions");
  int64_t slots = table.spill_pool;
  for (const Region& region : table.regions) {
    if (region.cells == 0 || region.thinning == 0)
      return BadInput("a region has no cell or no odds");
    if (table.kind == TableKind::kMirror && region.cells != 1) {
      return BadInput("a mirror's region must have one cell");
    }
    if (table.kind != TableKind::kDistinct &&
        (region.sample_shift > 0 || region.cache_slots > 0 || region.spill_reserve > 0)) {
      return BadInput("only a distinct table has samples, a reserve or a cache");
    }
    if (region.sample_shift > kMaxSampleShift) return BadInput("a sample is too thin");
    slots += int64_t{region.cells} + region.pins + region.cache_slots + region.spill_quota +
             region.spill_reserve;
  }
  if (slots > kMaxSlotsPerTable) return OverLimit("it has more than {} slots", kMaxSlotsPerTable);
  return absl::OkStatus();
}

absl::Status CheckCache(const Table& table) {
  const auto thins = [](const Region& region) { return region.thinning > 1; };
  if (table.keeps_latest_pairs &&
      (table.kind != TableKind::kDistinct || std::ranges::any_of(table.regions, thins)))
    return BadInput("only a distinct table that does not thin keeps its latest pairs");
  if (table.hashes_pairs && BitsOf(table.keys) + BitsOf(table.elements) <= kPairHashBits)
    return BadInput("its pairs are no wider than their hashes");
  return absl::OkStatus();
}

absl::Status CheckSlots(const Table& table) {
  const int64_t slots = SlotsOf(table);
  if (slots == 0) return absl::OkStatus();
  if (BitsOf(table.keys) == 0 || !table.zoom_levels.empty())
    return BadInput("only a table of hashed keys has slots");
  if (table.shared_slots % kSharedWays != 0)
    return BadInput("its shared slots do not make {} equal ways", kSharedWays);
  if (slots == table.shared_slots) return BadInput("no region uses its shared slots");
  if (slots > kMaxSlotsPerTable) return OverLimit("it has more than {} slots", kMaxSlotsPerTable);
  return absl::OkStatus();
}

absl::Status CheckRoutes(const Table& table) {
  if (!table.route_field) {
    if (table.routes.empty() && table.regions.size() == 1 && !table.direct_routes)
      return absl::OkStatus();
    return BadInput("routes or several regions need a route field");
  }
  NP_RETURN_IF_ERROR(CheckReadable(*table.route_field));
  if (Info(*table.route_field).type != Type::kAddress) return BadInput("it routes on no address");
  for (const Route& route : table.routes) {
    if (!IsCanonical(route.prefix)) return BadInput("a route's prefix is malformed");
    if (route.region != kNoRegion && route.region >= table.regions.size()) {
      return BadInput("a route leads to a region that it lacks");
    }
  }
  const auto prefixes = SortedRoutes(table);
  if (const auto twice = std::ranges::adjacent_find(*prefixes); twice != prefixes->end())
    return BadInput("it has two routes for {}", FormatPrefix(*twice));
  return absl::OkStatus();
}

absl::Status CheckRegionKeys(const Table& table) {
  const auto fits = [words = WordsOf(table.keys)](const Key& key, const Region& region) {
    return key.size() == words && region == Region{};
  };
  if (table.region_keys.empty() || (table.kind == TableKind::kReduce && table.zoom_levels.empty() &&
                                    std::ranges::equal(table.region_keys, table.regions, fits)))
    return absl::OkStatus();
  return BadInput("its regions cannot have one key each");
}

absl::Status CheckZoom(const Table& table) {
  if (table.zoom_levels.empty()) return absl::OkStatus();
  if (table.regions.size() != 1) return BadInput("a table with zoom levels must have one region");
  if (table.zoom_key >= table.keys.size() ||
      Info(table.keys[table.zoom_key].field).type != Type::kAddress ||
      Info(table.keys[table.zoom_key].field).present == kHasIp) {
    return BadInput("its zoom key must be an address of one IP version");
  }
  const auto step_fits = [](uint32_t from, uint32_t to) {
    return from < to && to - from <= kMaxZoomStepBits;
  };
  const std::vector<uint8_t>& levels = table.zoom_levels;
  if (std::ranges::adjacent_find(levels, std::not_fn(step_fits)) != levels.end() ||
      levels.back() > BitsOf({table.keys[table.zoom_key]})) {
    return BadInput("zoom levels must rise by 1 to {} bits, within the key", kMaxZoomStepBits);
  }
  if (levels[0] > kMaxZoomStepBits || (1U << levels[0]) > table.regions[0].cells) {
    return BadInput("its first zoom level needs more cells than it has");
  }
  return absl::OkStatus();
}

absl::Status CheckTable(const Table& table) {
  if (table.kind > TableKind::kMirror) return BadInput("it is of an unknown kind");
  NP_RETURN_IF_ERROR(CheckMatch(table.match));
  for (const auto check : {CheckMeasures, CheckOperands, CheckCellWidths, CheckRegions, CheckCache,
                           CheckSlots, CheckRoutes, CheckRegionKeys, CheckZoom}) {
    NP_RETURN_IF_ERROR(check(table));
  }
  return absl::OkStatus();
}

absl::Status CheckView(const View& view, const Program& program) {
  if (view.table >= program.tables.size()) return BadInput("it reads a table that is not there");
  const Table& table = program.tables[view.table];
  absl::flat_hash_set<uint32_t> seen;
  for (const uint32_t region : view.regions) {
    if (region >= table.regions.size() || !seen.insert(region).second) {
      return BadInput("it names a region twice, or one that its table lacks");
    }
  }
  if (view.regions.size() > 1 && table.kind != TableKind::kMirror && !RoutedKey(table)) {
    return BadInput("it has several regions, but its keys do not tell the region");
  }
  const auto fits = [words = WordsOf(table.keys)](const Key& key) { return key.size() == words; };
  if (!std::ranges::all_of(view.first_pins, fits)) return BadInput("a pin has the wrong width");
  return absl::OkStatus();
}

absl::Status About(std::string_view what, size_t index, const absl::Status& status) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{} {}: {}", what, index, std::string(status.message()))};
}

}  // namespace

absl::Status CheckForm(const Program& program) {
  for (size_t i = 0; i < program.tables.size(); ++i) {
    NP_RETURN_IF_ERROR(About("table", i, CheckTable(program.tables[i])));
  }
  for (size_t i = 0; i < program.views.size(); ++i) {
    NP_RETURN_IF_ERROR(About("view", i, CheckView(program.views[i], program)));
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::program
