// One table's live registers, cache and spills.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "pipeline/sealed_table.h"

namespace needlepoint::pipeline {

// A slot is a row of 64-bit words: the elector, the totals, the incumbent's counts, and its key.
// Counters are cut to their width when they leave, which gives what saturating them would.
constexpr size_t SlotWords(size_t key_words, size_t measures) {
  const size_t words = 1 + 2 * measures + (key_words + 1) / 2;
  return words == 7 ? 8 : words;  // So that it lies in one cache line.
}

// A cache set is two ways of 32-bit words, each a nonzero tag and a key-element pair.
constexpr size_t SetWords(size_t pair_words) { return 2 * (1 + pair_words); }

// Minima are kept inverted, so that an empty register is 0 for every fold.
constexpr uint64_t InvertIfMin(query::Fold fold, uint64_t value) {
  return fold == query::Fold::kMin ? ~value : value;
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

// Each slot and cache set belongs to one shard, and a shard is worked on by one thread at a time.
struct TableState {
  struct alignas(64) Shard {
    std::vector<uint32_t> spills;         // See SpillWords.
    std::vector<uint64_t> spills_wanted;  // By region.
    TouchLog slots;
    TouchLog sets;
    uint64_t draws = 0;  // For thinning.
  };

  static size_t BytesOf(const TableLayout& layout);

  // `memory` has BytesOf bytes, all 0, as they are again after each Seal.
  TableState(const TableLayout& layout, std::byte* memory, int shard_count);

  void Begin(std::shared_ptr<const Refinement> refined, Window window, uint32_t switch_index);
  SealedTable Seal(std::vector<uint32_t>& scratch);

  bool MeterIsOpen(uint32_t region) const {
    return spill_room[region].load(std::memory_order_relaxed) > 0;
  }
  bool PassMeter(uint32_t region) {
    return spill_room[region].fetch_sub(1, std::memory_order_relaxed) > 0;
  }

  const TableLayout& layout;
  uint64_t* const slots;
  uint32_t* const cache;
  std::shared_ptr<const Refinement> refinement;
  uint64_t sample_seed = 0;
  std::vector<std::atomic<int32_t>> spill_room;  // By region.
  std::vector<Shard> shards;

  std::mutex mirror_mutex;  // A mirror has all in its first shard, under this lock.
  std::string payloads;

 private:
  void MoveSlot(uint32_t slot, SealedTable::Contents& contents) const;
  void ClearCache();
};

}  // namespace needlepoint::pipeline
