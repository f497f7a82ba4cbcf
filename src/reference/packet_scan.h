// Where packets become rows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <memory>
#include <vector>

#include "reference/operators.h"

namespace needlepoint::reference {

// Gives the packets of batches as rows, except those from core-facing ports.
class PacketScan : public Operator {
 public:
  explicit PacketScan(const Topology& topology);
  ~PacketScan() override;

  void Feed(const PacketBatch& batch);
  void Flush() override;

  // A scan that gives at least the packets that meet `condition`. If that confines them to a few
  // destinations, it is a new one that gives few others; otherwise it is this one.
  PacketScan& ScanFor(const query::Expr& condition);

 private:
  class FieldColumn;
  class Branch;

  // A destination's block is 16 of its bits, with its IP version.
  static constexpr size_t kBlocks = 2 << 16;

  void FeedBranches(const Selection& rows);

  const Topology& topology_;
  const PacketBatch* batch_ = nullptr;
  uint64_t batches_ = 0;
  std::vector<std::unique_ptr<Branch>> branches_;
  absl::flat_hash_map<uint32_t, std::vector<Branch*>> branches_by_block_;
  std::bitset<kBlocks> block_has_branch_;
};

}  // namespace needlepoint::reference
