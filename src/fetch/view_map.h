// Where keys fall in one view of a table, and how its parts are named to users.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "bounds/bound.h"
#include "program/key.h"
#include "program/slices.h"

namespace needlepoint::fetch {

struct CellId {
  uint32_t region = 0;
  uint32_t index = 0;
  Prefix prefix;  // In a table with zoom levels.

  bool operator==(const CellId&) const = default;
  template <typename H>
  friend H AbslHashValue(H state, const CellId& id) {
    return H::combine(std::move(state), uint64_t{id.region} << 32 | id.index,
                      id.prefix.high ^ id.prefix.low);
  }
};

class ViewMap {
 public:
  // The arguments must outlive it.
  ViewMap(const program::Program& program, const program::View& view, const Topology& topology);

  const program::View& view() const { return view_; }
  const program::Table& table() const { return table_; }
  uint64_t secret() const { return secret_; }
  bool Zooms() const { return !table_.zoom_levels.empty(); }
  int Shift(uint32_t region) const { return table_.regions[region].sample_shift; }
  const std::vector<int>& shifts() const { return shifts_; }  // Those in use.

  // The key's cell; one for each level if the table zooms; none if the key lies outside the view.
  absl::InlinedVector<CellId, 1> CellsOf(const program::Key& key) const;

  // Whether this names a cell of an anonymous table, and not a key.
  bool IsCellName(const program::Key& key) const {
    return program::ParseCellName(table_, key).has_value();
  }
  // How asks name the cell that `key` falls in or names.
  program::Key NameOf(const CellId& cell, const program::Key& key) const;

  program::KeyValues Unpack(std::span<const uint32_t> key) const;

  // Into how many slices its keys fall.
  size_t SliceCount() const;
  double CellsIn(program::Slices slices) const;
  bool IsDivisible() const { return SliceCount() > 1; }
  program::Slices SliceOf(const CellId& cell) const {
    return regions_.at(cell.region).slices.OfCell(Zooms() ? 0 : cell.index);
  }

  // The prefixes of the route field that hold the view's packets, or the region's.
  const std::vector<Prefix>& Scope() const;
  std::vector<Prefix> PrefixesOf(uint32_t region) const;

  // Bounds on the key columns, which between them hold every key of the slices or the cell. Past
  // about `most`, neighbouring prefixes share one.
  std::vector<std::vector<bounds::Bound>> Patterns(program::Slices slices, size_t most) const;
  std::vector<std::vector<bounds::Bound>> Patterns(const CellId& cell, size_t most) const;

 private:
  struct Region {
    program::RegionSlices slices;
    std::vector<Prefix> prefixes;
  };

  std::vector<Prefix> PrefixesIn(program::Slices slices) const;
  std::vector<std::vector<bounds::Bound>> PatternsWithin(std::optional<uint32_t> column,
                                                         const std::vector<Prefix>& prefixes) const;

  const program::View& view_;
  const program::Table& table_;
  const Topology& topology_;
  const uint64_t secret_;
  const std::optional<uint32_t> routed_key_;
  mutable std::optional<program::Router> router_;  // Most runs never meet a key.
  absl::flat_hash_map<uint32_t, Region> regions_;
  mutable std::optional<std::vector<Prefix>> scope_;
  std::vector<int> shifts_;
};

// Any value that the operand can take.
bounds::Bound AnyValueOf(const program::Operand& operand);

}  // namespace needlepoint::fetch
