// Workers' own copies of a busy table's rows, for the updates that can make no spill.
//
// Those are most updates, and passing one to the table's owner can cost more than counting it; see
// journal/row-copies.md. Totals and pinned keys' counts add up to what one set of rows would hold.
// A cell keeps one incumbent, which a copy's can oust by its votes.
#pragma once

#include <boost/align/aligned_allocator.hpp>

#include <deque>
#include <vector>

#include "base/parallel.h"
#include "emulator/placement.h"
#include "emulator/step_watch.h"

namespace needlepoint::emulator {

// Only Take may be called while workers run.
class RowCopies {
 public:
  // They are added to `rows`.
  RowCopies(const TableLayout& layout, SlotRows& rows, StepWatch& steps, size_t workers);

  void Begin(uint32_t slots);  // They must have been gathered.

  // Takes out of the updates those that the worker counts by itself. It overwrites the other two.
  void Take(int worker, PlacedUpdates& updates, Updates& aside, Records& records);

  // Whether any has counted in this window.
  bool AreUsed() const;

  // These move counts to the table's rows: a slot's, those that may have brought one near its
  // step, or all.
  void Gather(uint32_t slot);
  void GatherNearSteps();
  void GatherAll();

 private:
  struct alignas(kLineBytes) Copy {
    explicit Copy(const TableLayout& layout) : rows(layout) {}

    SlotRows rows;
    std::vector<uint32_t, boost::alignment::aligned_allocator<uint32_t, kLineBytes>> words;
    uint64_t offered = 0;                          // Updates of this window, until it is used.
    absl::flat_hash_map<uint32_t, uint32_t> near;  // By slot: its region.
  };

  bool IsUsed(const Copy& copy) const;
  PacketMask Spilless(const PlacedUpdates& updates) const;

  const TableLayout& layout_;
  SlotRows& rows_;
  StepWatch& steps_;
  uint32_t slots_ = 0;
  std::deque<Copy> copies_;  // By worker, if the table suits them.
};

}  // namespace needlepoint::emulator
