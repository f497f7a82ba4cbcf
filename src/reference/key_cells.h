// Packets' weights added up in a few cells by the hash of their key. No key outweighs its cell.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>
#include <vector>

#include "reference/key_filter.h"
#include "reference/thresholds.h"

namespace needlepoint::reference {

class KeyCells : public Table {
 public:
  using SampleSizes = absl::flat_hash_map<uint64_t, size_t>;  // By the key's hash.

  static constexpr uint64_t kRowsPerSampledRow = 1 << 12;

  // Any threshold on the same keys and weight may use it.
  KeyCells(const query::Step& grouping, const Thresholded& thresholded)
      : grouping_(grouping), keys_(thresholded.keys), weight_(thresholded.weight) {}

  std::unique_ptr<Consumer> NewWriter(const Scope& input) override;

  // Opens the cells that weigh more.
  KeyFilter Over(int64_t threshold) const;
  uint64_t TotalWeight() const;

  // An estimate of the rows of a `distinct` whose keys pass the key filters. 0 for a `reduce`.
  size_t DistinctRows(std::span<const KeyFilter> key_filters) const;
  // How many of those rows were sampled, for each key that has any.
  SampleSizes SampledRows(std::span<const KeyFilter> key_filters) const;

 private:
  class Writer;
  using Sample = absl::flat_hash_map<uint64_t, uint64_t>;  // The key's hash, by the whole row's.

  const query::Step& grouping_;
  const std::vector<query::Item> keys_;
  const query::Expr weight_;
  std::mutex mutex_;
  std::vector<uint64_t> weights_;  // Empty until a packet comes.
  Sample sample_;
};

}  // namespace needlepoint::reference
