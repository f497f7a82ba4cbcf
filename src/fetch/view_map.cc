#include "fetch/view_map.h"

#include <algorithm>
#include <bit>

#include "packet/merged_prefixes.h"

namespace needlepoint::fetch {
namespace {

// Prefixes that hold all of these, which are sorted: at most `most`, and one more for IPv6.
std::vector<Prefix> Coarsened(const std::vector<Prefix>& prefixes, size_t most) {
  if (prefixes.size() <= most) return prefixes;
  const size_t each = (prefixes.size() + most - 1) / most;
  std::vector<Prefix> fewer;
  for (size_t i = 0; i < prefixes.size(); ++i) {
    const std::optional<Prefix> common =
        i % each == 0 ? std::nullopt : bounds::CommonPrefix(fewer.back(), prefixes[i]);
    (common ? fewer.back() : fewer.emplace_back()) = common.value_or(prefixes[i]);
  }
  return Merged(std::move(fewer));
}

}  // namespace

bounds::Bound AnyValueOf(const program::Operand& operand) {
  const FieldInfo& info = Info(operand.field);
  if (info.type != Type::kNumber) return bounds::Bound::Any(info.type);
  // Never a point, which would claim to be a key's own row.
  return bounds::Bound::Between(
      0, std::max(1U, (operand.mask & (~0U >> (32 - info.width))) >> operand.shift));
}

ViewMap::ViewMap(const program::Program& program, const program::View& view,
                 const Topology& topology)
    : view_(view),
      table_(program.tables[view.table]),
      topology_(topology),
      secret_(program.secret),
      routed_key_(program::RoutedKey(table_)) {
  const std::vector<program::RegionSlices> cut = program::CutIntoSlices(table_, view);
  for (const uint32_t region : view.regions) {
    regions_.emplace(region, Region{cut[regions_.size()]});
    if (std::ranges::find(shifts_, Shift(region)) == shifts_.end())
      shifts_.push_back(Shift(region));
  }
  for (const program::Route& route : table_.routes) {
    if (const auto found = regions_.find(route.region); found != regions_.end()) {
      found->second.prefixes.push_back(route.prefix);
    }
  }
}

double ViewMap::CellsIn(program::Slices slices) const {
  double cells = 0;
  for (const uint32_t index : view_.regions) {
    const program::RegionSlices& cut = regions_.at(index).slices;
    cells += static_cast<double>(table_.regions[index].cells) * std::popcount(cut.All() & slices) /
             static_cast<double>(cut.count());
  }
  return cells;
}

size_t ViewMap::SliceCount() const {
  if (Zooms() || table_.keys.empty() || (view_.regions.size() > 1 && !routed_key_)) return 1;
  size_t slices = 0;
  for (const auto& [index, region] : regions_) slices += region.slices.count();
  return std::clamp<size_t>(slices, 1, program::kSlices);
}

absl::InlinedVector<CellId, 1> ViewMap::CellsOf(const program::Key& key) const {
  if (const std::optional<program::CellName> name = program::ParseCellName(table_, key)) {
    if (name->position >= view_.regions.size() ||
        name->cell >= table_.regions[view_.regions[name->position]].cells)
      return {};
    return {{view_.regions[name->position], name->cell}};
  }
  if (view_.regions.empty() || key.size() != program::WordsOf(table_.keys)) return {};
  uint32_t region = view_.regions[0];
  if (routed_key_) {
    if (!router_) router_.emplace(table_.routes);
    region = router_->RegionOf(program::AddressIn(table_.keys, key, *routed_key_));
    if (!regions_.contains(region)) return {};
  }
  if (!Zooms()) {
    return {{region, program::CellOf(program::HashKey(key, secret_), table_.regions[region])}};
  }
  const Prefix address = program::AddressIn(table_.keys, key, table_.zoom_key);
  absl::InlinedVector<CellId, 1> cells;
  for (const uint8_t length : table_.zoom_levels) {
    cells.push_back({.region = region, .index = length, .prefix = address.Truncated(length)});
  }
  return cells;
}

program::Key ViewMap::NameOf(const CellId& cell, const program::Key& key) const {
  if (!table_.anonymous) return key;
  const auto position = std::ranges::find(view_.regions, cell.region) - view_.regions.begin();
  return program::MakeCellName(table_, {static_cast<uint32_t>(position), cell.index});
}

program::KeyValues ViewMap::Unpack(std::span<const uint32_t> key) const {
  return program::UnpackKey(table_.keys, key, topology_);
}

std::vector<Prefix> ViewMap::PrefixesIn(program::Slices slices) const {
  std::vector<Prefix> all;
  for (const auto& [index, region] : regions_) {
    if ((region.slices.All() & slices) != 0)
      all.insert(all.end(), region.prefixes.begin(), region.prefixes.end());
  }
  return Merged(std::move(all));
}

const std::vector<Prefix>& ViewMap::Scope() const {
  return scope_ ? *scope_ : scope_.emplace(PrefixesIn(program::kAllSlices));
}

std::vector<Prefix> ViewMap::PrefixesOf(uint32_t region) const {
  return Merged(regions_.at(region).prefixes);
}

std::vector<std::vector<bounds::Bound>> ViewMap::Patterns(program::Slices slices,
                                                          size_t most) const {
  return PatternsWithin(
      routed_key_, Coarsened(slices == program::kAllSlices ? Scope() : PrefixesIn(slices), most));
}

std::vector<std::vector<bounds::Bound>> ViewMap::Patterns(const CellId& cell, size_t most) const {
  if (Zooms()) return PatternsWithin(table_.zoom_key, {cell.prefix});
  return PatternsWithin(routed_key_, Coarsened(PrefixesOf(cell.region), most));
}

std::vector<std::vector<bounds::Bound>> ViewMap::PatternsWithin(
    std::optional<uint32_t> column, const std::vector<Prefix>& prefixes) const {
  std::vector<bounds::Bound> any;
  for (const program::Operand& operand : table_.keys) any.push_back(AnyValueOf(operand));
  if (!column) return {any};
  std::vector<std::vector<bounds::Bound>> patterns(prefixes.size(), any);
  for (size_t i = 0; i < prefixes.size(); ++i)
    patterns[i][*column] = bounds::Bound::Within(prefixes[i]);
  return patterns;
}

}  // namespace needlepoint::fetch
