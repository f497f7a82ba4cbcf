// Where keys fall in one view of a table, and how its parts are named to users.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "dataflow/bound.h"
#include "pipeline/key.h"
#include "pipeline/slices.h"

namespace needlepoint::dataflow {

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
  ViewMap(const pipeline::Program& program, const pipeline::View& view, const Topology& topology);

  const pipeline::View& view() const { return view_; }
  const pipeline::Table& table() const { return table_; }
  uint64_t secret() const { return secret_; }
  bool Zooms() const { return !table_.zoom_levels.empty(); }
  int Shift(uint32_t region) const { return table_.regions[region].sample_shift; }
  const std::vector<int>& shifts() const { return shifts_; }  // Those in use.

  // The key's cell; one for each level if the table zooms; none if the key lies outside the view.
  absl::InlinedVector<CellId, 1> CellsOf(const pipeline::Key& key) const;

  // Whether this names a cell of an anonymous table, and not a key.
  bool IsCellName(const pipeline::Key& key) const {
    return pipeline::ParseCellName(table_, key).has_value();
  }
  // How asks name the cell that `key` falls in or names.
  pipeline::Key NameOf(const CellId& cell, const pipeline::Key& key) const;

  pipeline::KeyValues Unpack(std::span<const uint32_t> key) const;

  // Into how many slices its keys fall.
  size_t SliceCount() const;
  double CellsIn(pipeline::Slices slices) const;
  bool IsDivisible() const { return SliceCount() > 1; }
  pipeline::Slices SliceOf(const CellId& cell) const {
    return regions_.at(cell.region).slices.OfCell(Zooms() ? 0 : cell.index);
  }

  // The prefixes of the route field that hold the view's packets, or the region's.
  const std::vector<Prefix>& Scope() const;
  std::vector<Prefix> PrefixesOf(uint32_t region) const;

  // Bounds on the key columns, which between them hold every key of the slices or the cell. Past
  // about `most`, neighbouring prefixes share one.
  std::vector<std::vector<Bound>> Patterns(pipeline::Slices slices, size_t most) const;
  std::vector<std::vector<Bound>> Patterns(const CellId& cell, size_t most) const;

 private:
  struct Region {
    pipeline::RegionSlices slices;
    std::vector<Prefix> prefixes;
  };

  std::vector<Prefix> PrefixesIn(pipeline::Slices slices) const;
  std::vector<std::vector<Bound>> PatternsWithin(std::optional<uint32_t> column,
                                                 const std::vector<Prefix>& prefixes) const;

  const pipeline::View& view_;
  const pipeline::Table& table_;
  const Topology& topology_;
  const uint64_t secret_;
  const std::optional<uint32_t> routed_key_;
  mutable std::optional<pipeline::Router> router_;  // Most runs never meet a key.
  absl::flat_hash_map<uint32_t, Region> regions_;
  mutable std::optional<std::vector<Prefix>> scope_;
  std::vector<int> shifts_;
};

// Any value that the operand can take.
Bound AnyValueOf(const pipeline::Operand& operand);

}  // namespace needlepoint::dataflow
