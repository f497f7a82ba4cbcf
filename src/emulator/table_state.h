// One table's live registers, cache and spills.
//
// Workers share them under a lock. That is too slow for a busy table, so there each worker counts
// in a copy of the slots, which is merged into them at the seal. A copy must not save a spill that
// one set of registers would have made. It therefore takes only updates whose spill, or lack of
// one, does not depend on what the slot holds. The cache, the KeySlots and the meters are never
// copied.
#pragma once

#include <algorithm>
#include <bit>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/parallel.h"
#include "emulator/net_claims.h"
#include "emulator/pin_bitmaps.h"
#include "emulator/prefix_counters.h"
#include "emulator/preview.h"
#include "emulator/register_memory.h"
#include "emulator/sealed_table.h"
#include "emulator/spill_meters.h"

namespace needlepoint::emulator {

// Where the registers of one cell or pin lie.
struct SlotView {
  struct Elector {
    uint32_t fingerprint;  // 0 while the slot is empty.
    uint32_t votes;
  };

  static constexpr size_t HeadBytes(size_t key_words) {
    return sizeof(Elector) + (key_words + 1) / 2 * sizeof(uint64_t);
  }
  static constexpr size_t Bytes(size_t key_words, size_t measures) {
    const size_t bytes = HeadBytes(key_words) + 2 * measures * sizeof(uint64_t);
    return bytes < kLineBytes ? std::bit_ceil(bytes) : bytes;  // In one cache line, if it can be.
  }

  SlotView(std::byte* slots, size_t slot, size_t key_words, size_t measures)
      : start(slots + slot * Bytes(key_words, measures)),
        elector(reinterpret_cast<Elector*>(start)),
        key(reinterpret_cast<uint32_t*>(start + sizeof(Elector))),
        totals(reinterpret_cast<uint64_t*>(start + HeadBytes(key_words))),
        counted(totals + measures) {}

  std::byte* start;
  Elector* elector;
  uint32_t* key;  // The incumbent's.
  uint64_t* totals;
  uint64_t* counted;  // The incumbent's.
};

// A cache set is two ways of 32-bit words, each a 1 if it is in use, and a key-element pair.
constexpr size_t SetWords(size_t pair_words) { return 2 * (1 + pair_words); }

// Minima are kept inverted, so that an empty register is 0 for every fold.
constexpr uint64_t InvertIfMin(query::Fold fold, uint64_t value) {
  return fold == query::Fold::kMin ? ~value : value;
}

// For choices that no branch predictor could foresee.
constexpr uint64_t AllIf(bool condition) { return -uint64_t{condition}; }

// Of two stored values.
constexpr uint64_t FoldStored(query::Fold fold, uint64_t a, uint64_t b) {
  return fold <= query::Fold::kSum ? a + b : std::max(a, b);
}

// A counter is cut to its width as it leaves, which gives what saturating it would have.
inline uint64_t ReadCounter(const TableLayout& layout, uint32_t measure, uint64_t stored) {
  return std::min(InvertIfMin(layout.table.measures[measure].fold, stored),
                  layout.Ceiling(measure));
}

// Lists the first few indexes that a window touched, so that a quiet one is quick to seal.
class TouchLog {
 public:
  static constexpr size_t kLimit = 1024;

  // Whether to Add so many more.
  bool Admits(size_t count) {
    overflowed_ |= indexes_.size() + count > kLimit;
    return !overflowed_;
  }
  void Add(uint32_t index) { indexes_.push_back(index); }

  void GiveUp() { overflowed_ = true; }

  // Null if some are missing.
  const std::vector<uint32_t>* indexes() const { return overflowed_ ? nullptr : &indexes_; }

  // Appends them, and starts afresh. False if some are missing.
  bool MoveTo(std::vector<uint32_t>& all);

 private:
  std::vector<uint32_t> indexes_;
  bool overflowed_ = false;
};

struct SpillOrigin {
  bool IsMirrored() const { return region != program::kNoRegion; }

  uint32_t region = program::kNoRegion;  // None if it is read from a bitmap.
  uint32_t second = 0;                   // Of the window.
};

// A table's slots, and what has left them.
struct alignas(kLineBytes) Registers {
  uint64_t* Counters() const { return reinterpret_cast<uint64_t*>(slots); }

  std::byte* slots = nullptr;        // See SlotView; for an anonymous table, Counters.
  std::vector<uint32_t> spills;      // See SpillWords.
  std::vector<SpillOrigin> origins;  // By spill.
  // By region: how many more spills are worth a look at the meter. Each that is wanted takes one.
  std::vector<int64_t> spill_credit;
  TouchLog touched;
};

// One worker's copy of the slots.
struct Copy : Registers {
  uint64_t offered = 0;  // Updates, in this window.
  // By region of a kReduce table: slots below this may still spill, so they are not counted here.
  std::vector<uint32_t> shared_below;
  uint32_t sharing_regions = 0;  // Those for which that is not 0.
};

struct TableState {
  static size_t BytesOf(const TableLayout& layout, size_t workers);

  // Takes up to BytesOf bytes of the memory. They are all 0 again after each Seal.
  TableState(const TableLayout& layout, RegisterMemory& memory, size_t workers);

  TablePreview::Contents Peek();
  void Begin(std::shared_ptr<const Refinement> refined, Window window, SpillPool& switch_pool);
  SealedTable Seal(std::vector<uint32_t>& scratch);

  // The shared ones and the copies.
  std::vector<Registers*> AllRegisters();

  // A lone worker does without, as a locked instruction waits for all its cache misses.
  std::unique_lock<std::mutex> Lock() {
    return HasOneWorker() ? std::unique_lock<std::mutex>() : LockEagerly(mutex_);
  }

  // Where the worker counts so many more updates: null until they are enough to repay a merge.
  Copy* CopyFor(int worker, uint32_t updates);

  // Lets the copy take those of the regions that can spill no more. Needs the lock.
  void ReleaseSpent(Words regions, Copy& copy) const;

  // That a kDistinct region has counted, in unsampled units, as of the last Peek.
  uint64_t Pairs(uint32_t region) const;

  // Whether a new key-element pair is spilled.
  bool PassPair(SpillOrigin origin, uint32_t slot, Words pair, const Registers& registers);
  // Whether only pairs that evict none from the cache can still be spilled.
  bool SpillsOnlyNewcomers(uint32_t region) const;

  const TableLayout& layout;
  std::shared_ptr<const Refinement> refinement;
  uint64_t sample_seed = 0;
  SpillMeters meters{layout};
  PrefixCounters prefixes;

  // While workers run, these need the lock.
  Registers shared;
  uint32_t* const cache;
  TouchLog touched_sets;
  std::string payloads;
  PinBitmaps bitmaps{layout};
  KeySlots key_slots{layout};
  std::vector<uint64_t> skip_hits;

  // From the NetClaims, for the next Peek or Seal.
  std::vector<ClaimedHost> claimed_hosts;

 private:
  bool HasOneWorker() const { return copies_.empty(); }
  std::byte* TakeSlots();
  bool InUse(const Copy& copy) const { return copy.offered > layout.slots; }
  int64_t FirstCreditOfCopy(size_t region) const;
  void MergeSlot(SlotView from, SlotView into) const;
  void Merge(Copy& copy);
  void MergeCopies();
  void ReadSlot(uint32_t index, EntryRows& rows) const;
  void MoveSlot(uint32_t index, EntryRows& rows) const;
  void ClearCache();

  alignas(kLineBytes) std::mutex mutex_;
  alignas(kLineBytes) RegisterMemory& memory_;
  std::optional<RegisterMemory> with_loans_;  // For the slots instead, from its first loan on.
  std::vector<Copy> copies_;                  // By worker, if there are several.
};

}  // namespace needlepoint::emulator
