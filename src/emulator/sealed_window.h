// The emulator's snapshot: one switch's sealed tables of one window.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "emulator/data_plane.h"
#include "emulator/sealed_table.h"

namespace needlepoint::emulator {

class SealedWindow final : public Snapshot {
 public:
  // The layout may be any switch's. `partial` is by table.
  SealedWindow(std::shared_ptr<const ProgramLayout> layout, const Topology& topology,
               uint32_t switch_index, std::vector<SealedTable> tables, std::vector<bool> partial);

  std::optional<program::Section> Answer(const program::Ask& ask) override;
  std::vector<RegisterRun> TotalsOf(const program::Ask& ask) const override;
  void MarkPartial() override { partial_.assign(tables_.size(), true); }
  void MarkDropped(uint64_t packets) override { dropped_ = packets; }
  int64_t LargestTableBytes() const override;
  void DropLargestTable() override;
  int64_t Bytes() const override;

  // These need a window that has dropped no table.
  const SealedTable& table(size_t index) const;
  LastWindow AsLast() const;

  bool IsPartial(size_t table) const { return partial_[table]; }

 private:
  std::shared_ptr<const ProgramLayout> layout_;
  Topology names_;  // Of this switch alone.
  std::vector<std::optional<SealedTable>> tables_;
  std::vector<bool> partial_;
  std::optional<uint64_t> dropped_;
};

}  // namespace needlepoint::emulator
