// A query after splitting: leaves that switches count, and the steps left for the stream side.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bounds/relation.h"
#include "program/program.h"
#include "query/query.h"

namespace needlepoint::bounds {

// While no row of a leaf exceeds `value` in this measure, the query has no rows.
struct Threshold {
  uint8_t measure = 0;
  int64_t value = 0;
  bool operator==(const Threshold&) const = default;
};

// A join ties each key of a leaf's table to a key of another's, or to a prefix of it.
struct Following {
  uint32_t leaf = 0;
  std::vector<uint32_t> keys;  // For each key operand, the other table's.
};

// The network-wide rows of one view. Its step's columns are, by the table's kind:
//   kReduce: the keys, then every measure; or with `bag`, only the keys, a row for each packet.
//   kDistinct: the keys, then the number of distinct elements.
//   kMirror: the carried fields.
struct Leaf {
  program::TableKind kind = program::TableKind::kReduce;
  uint32_t key_count = 0;
  bool bag = false;
  int lag = 0;  // Read from this many of the query's windows back.

  // Its first keys, if they are `switch` or `site`. The table lacks them, and is read apart for
  // each of their values: a key then has the whole threshold at its own switches, and none
  // elsewhere.
  std::vector<Field> origins;
  std::optional<Following> follows;

  uint64_t view = 0;
  uint64_t tap = 0;
  // Set on the leaf that leads: switches keep quiet below their share of it, and other leaves are
  // read only for the keys that it leaves in doubt.
  std::optional<Threshold> threshold;
};

// A version of a query keeps its steps and its leaves' shapes for life; views change with layouts.
struct SplitQuery {
  // No kPackets or kPrevious, and one kLeaf for each leaf. The `limit` of kRows is its lag.
  std::vector<query::Step> steps;
  std::vector<Leaf> leaves;
  Ceilings ceilings = {kMaxPacketsPerWindow, kHighest};  // Tighter ones decide more.
  std::vector<query::TableRef> tables;  // All that its text names, though its steps may not.

  // If not empty, the steps have one kLeaf and treat each row by itself, and each leaf is a band of
  // its keys with a threshold of its own. By leaf, this picks those of its rows that the steps
  // take.
  std::vector<query::Expr> bands;

  Period period;
  Nanos every = 0;  // As in the query.

  // By band: the tuples that training expects. Slices are shared by them. From kBandPricesLevel.
  std::optional<std::vector<int64_t>> band_prices;
};

inline constexpr uint32_t kBandPricesLevel = 3;  // Of the protocol.

// The query for the rows of one band, with only that leaf.
SplitQuery BandOf(const SplitQuery& query, uint32_t leaf);

// How many of its own windows back the query reads through `previous`.
int Lookback(const SplitQuery& query);

// Null if it has none, as where `top` leads.
const Leaf* LeafWithThreshold(const SplitQuery& query);

// Each stands for whatever its leaf could hold.
std::vector<Relation> UnknownLeaves(const SplitQuery& query);

// The largest value that proves the query empty when no row of the leaf exceeds it in `measure`
// (0 for kDistinct), whatever the other leaves hold. Found by evaluation, so it holds for any
// steps. With `lowest`, it holds only while that other measure is as low as it can be.
std::optional<int64_t> QuietBound(const SplitQuery& query, uint32_t leaf, uint8_t measure,
                                  std::optional<uint8_t> lowest = std::nullopt);

}  // namespace needlepoint::bounds
