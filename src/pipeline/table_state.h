// One table's live registers, cache and spills.
#pragma once

#include <atomic>
#include <bit>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "pipeline/sealed_table.h"

namespace needlepoint::pipeline {

inline constexpr size_t kLineBytes = 64;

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

  // Appends them, and starts afresh. False if some are missing.
  bool MoveTo(std::vector<uint32_t>& all);

 private:
  std::vector<uint32_t> indexes_;
  bool overflowed_ = false;
};

// A table's slots, and what has left them.
struct alignas(kLineBytes) Registers {
  uint64_t* Counters() const { return reinterpret_cast<uint64_t*>(slots); }

  std::byte* slots = nullptr;    // See SlotView; for an anonymous table, Counters.
  std::vector<uint32_t> spills;  // See SpillWords.
  // By region: how many more spills are worth a look at the meter. Each that is wanted takes one.
  std::vector<int64_t> spill_credit;
  TouchLog touched;
};

struct TableState {
  static size_t BytesOf(const TableLayout& layout);

  // `memory` has BytesOf bytes, all 0, as they are again after each Seal.
  TableState(const TableLayout& layout, std::byte* memory);

  void Begin(std::shared_ptr<const Refinement> refined, Window window);
  SealedTable Seal(std::vector<uint32_t>& scratch);

  // Takes one spill from the region's quota, or else from the pool.
  bool PassMeter(uint32_t region);

  const TableLayout& layout;
  std::shared_ptr<const Refinement> refinement;
  uint64_t sample_seed = 0;
  std::vector<std::atomic<int64_t>> spill_room;  // By region.
  std::atomic<int64_t> pool_room = 0;

  alignas(kLineBytes) std::mutex mutex;  // While workers run, guards all below.
  Registers shared;
  uint32_t* const cache;
  TouchLog touched_sets;
  std::string payloads;

 private:
  void MoveSlot(uint32_t index, SealedTable::Contents& contents) const;
  void ClearCache();
};

}  // namespace needlepoint::pipeline
