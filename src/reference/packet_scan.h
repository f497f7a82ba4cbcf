// Where packets become rows.
#pragma once

#include <memory>
#include <vector>

#include "reference/header_filter.h"

namespace needlepoint::reference {

// Gives the packets of batches as rows, except those from core-facing ports.
class PacketScan : public MaskedPackets {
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
  class AddressHashes;
  class Branch;

  // A destination's block is 16 of its bits, with its IP version.
  static constexpr size_t kBlocks = 2 << 16;

  void FeedBranches(const Mask& rows);

  const Topology& topology_;
  const PacketBatch* batch_ = nullptr;
  uint64_t batches_ = 0;
  WordColumns words_;
  std::vector<std::unique_ptr<Branch>> branches_;
  // Only with branches. Many blocks share a list, and the first list is empty.
  std::vector<uint32_t> list_by_block_;
  std::vector<std::vector<Branch*>> lists_ = {{}};
};

}  // namespace needlepoint::reference
