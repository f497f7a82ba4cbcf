#include "emulator/layout.h"

#include <algorithm>
#include <bit>

#include "emulator/pin_index.h"
#include "program/key.h"
#include "program/resources.h"
#include "program/zoom_rows.h"

namespace needlepoint::emulator {
namespace {

// Against one for any other key. With one each, equal rivals would keep ousting each other, and
// neither would have much counted under its name. Sums keep one each, as they come in bursts: a
// large flow must oust a small one at once.
constexpr uint32_t kIncumbentVotes = 4;

// Each takes 16 bytes of a worker's cache.
constexpr size_t kMostClassesToPlaceBy = 2'048;

bool RoutesAll(const TableLayout& layout) {
  const uint32_t versions = Info(*layout.table.route_field).present;
  for (uint32_t c = 0; const Prefix& prefix : layout.classes->prefixes()) {
    const bool may_come = (versions & (prefix.v6 ? kHasIpv6 : kHasIpv4)) != 0;
    if (may_come && layout.classes->IsReached(c) && layout.route_of_class[c] == program::kNoRegion)
      return false;
    ++c;
  }
  return true;
}

uint32_t TopBits(int bits) { return bits <= 0 ? 0 : ~0U << (32 - std::min(bits, 32)); }

// A switch gets a new id when it moves. Its keys and elements must still equal its former self's.
uint32_t FirstIdOf(const Topology& topology, uint32_t id) {
  return std::ranges::find(topology.switches, topology.switches[id].name, &Topology::Switch::name) -
         topology.switches.begin();
}

void AddSources(const program::Operand& operand, const Origin& origin,
                std::vector<WordSource>& sources) {
  const FieldInfo& info = Info(operand.field);
  if (info.storage == Storage::kOrigin) {
    sources.push_back({.constant = origin.ValueOf(operand.field)});
    return;
  }
  if (info.storage == Storage::kBits) {
    const uint32_t mask = operand.mask & (~0U >> (32 - info.width));
    sources.push_back({info.word, info.shift, {mask, mask}});
    return;
  }
  if (info.present == kHasIp) {
    sources.push_back({kPresentWord, std::countr_zero<uint32_t>(kHasIpv6), {1, 1}});
  }
  for (int i = 0; i < info.width / 32; ++i) {
    const uint32_t v6_mask = TopBits(operand.v6_bits - 32 * i);
    const uint32_t v4_mask = i == 0 ? TopBits(operand.v4_bits) : v6_mask;  // Later words are 0.
    const auto word = static_cast<uint8_t>(info.word + i);
    sources.push_back({word,
                       0,
                       {info.present == kHasIpv6 ? v6_mask : v4_mask,
                        info.present == kHasIpv4 ? v4_mask : v6_mask}});
  }
}

}  // namespace

TableLayout::TableLayout(const program::Table& table, const Classifier& classifier,
                         const Origin& origin, const SwitchLimits& limits, uint64_t secret,
                         uint32_t lendable, const program::PrefixRow* prefix_row)
    : table(table),
      secret(secret),
      key_words(program::WordsOf(table.keys)),
      measures(table.measures.size()),
      lendable(lendable),
      prefix_row(prefix_row),
      prefix_word(
          program::WordsOf(std::span(table.keys).first(program::PrefixKeyOf(table).value_or(0)))),
      voting_measure(program::VotingMeasure(table)),
      incumbent_votes(voting_measure == 0 ? kIncumbentVotes : 1),
      most_votes((uint64_t{1} << program::VoteBits(table, limits)) - 1),
      fingerprint_padding(table.narrow_cells ? (kLowestTag - 1) >> table.narrow_cells->fingerprint
                                             : 0) {
  for (const program::Operand& operand : table.keys) AddSources(operand, origin, sources);
  // Such a table's cells see one key, which is named when they are read.
  if (!table.region_keys.empty()) std::ranges::fill(sources, WordSource{});
  for (const program::Operand& operand : table.elements) AddSources(operand, origin, sources);
  for (const program::Measure& measure : std::span(table.measures).subspan(1)) {
    if (measure.fold == query::Fold::kCount) {
      sources.push_back({.constant = 1});
    } else {
      AddSources(measure.operand, origin, sources);
      sources.back().constant = measure.floor;
    }
  }
  for (const program::Region& region : table.regions) {
    regions.push_back({0, region.cells, sets, region.cache_slots / 2, 0, region.spill_quota,
                       region.pool_draw, region.thinning, region.sample_shift, region.spill_reserve,
                       region.own_slots});
    pins += region.pins;
    slots += region.cells + region.pins;
    sets += regions.back().sets;
    spills |= regions.back().Credit() > 0;
    thins |= region.thinning > 1;
    thinnest_shift = std::max<uint32_t>(thinnest_shift, region.sample_shift);
  }
  using Holds = program::Array::Holds;
  slot_read_time = static_cast<double>(program::ReadTime(table, Holds::kTotals, limits)) / slots;
  key_slots_read_time = program::ReadTime(table, Holds::kSlots, limits);
  const auto route_to = [&](uint32_t region) {
    return region == program::kNoRegion
               ? region
               : region | regions[region].sample_shift << program::kRegionBits;
  };
  if (!table.route_field) {
    route_of_class = {route_to(0)};
    return;
  }
  classes = &classifier.ClassesOf(*table.route_field);
  const program::Router router(table.routes);
  for (const Prefix& prefix : classes->prefixes()) {
    route_of_class.push_back(route_to(router.RegionOf(prefix)));
  }
  places_by_class = thinnest_shift == 0 && regions.size() > 1 && table.skip_entries == 0 &&
                    route_of_class.size() <= kMostClassesToPlaceBy && RoutesAll(*this);
  if (const std::optional<uint32_t> key = program::RoutedKey(table)) {
    routed_word = program::WordsOf(std::span(table.keys).first(*key));
  }
}

uint32_t TableLayout::RegionOf(Words key) const {
  if (!routed_word) return 0;
  const uint32_t* address = &key[*routed_word];
  const uint32_t versions = Info(*table.route_field).present;
  const bool v6 = versions == kHasIp ? *address++ != 0 : versions == kHasIpv6;
  return RegionOfClass(classes->Find(v6, address));
}

uint32_t TableLayout::RegionFor(const program::View& view, Words key) const {
  if (view.regions.empty()) return program::kNoRegion;
  if (!routed_word) return view.regions[0];
  const uint32_t region = RegionOf(key);
  return std::ranges::find(view.regions, region) == view.regions.end() ? program::kNoRegion
                                                                       : region;
}

ProgramLayout::ProgramLayout(std::shared_ptr<const program::Program> checked,
                             const Topology& topology, uint32_t switch_index,
                             const SwitchLimits& limits)
    : program(std::move(checked)),
      origin{FirstIdOf(topology, switch_index), topology.switches[switch_index].site,
             topology.switches[switch_index].core_ports},
      classifier(*program, origin),
      leases_read_time(program::LeasesReadTime(*program, limits)),
      host_block_read_time(program::HostBlocksReadTime(*program, 1, limits)) {
  tables.reserve(program->tables.size());
  for (uint32_t t = 0; t < program->tables.size(); ++t) {
    tables.emplace_back(program->tables[t], classifier, origin, limits, program->secret,
                        program::LendableTo(*program, t), program::PrefixRowOf(*program, t));
    tables.back().prefix_row_read_time = program::PrefixRowReadTime(*program, t, limits);
  }
  for (const program::View& view : program->views) views.try_emplace(view.id, &view);
}

}  // namespace needlepoint::emulator
