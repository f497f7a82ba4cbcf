#include "reference/group_table.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/hash.h"
#include "base/status.h"
#include "reference/cells.h"

namespace needlepoint::reference {
namespace {

constexpr size_t kHugePageBytes = 2 << 20;
constexpr size_t kPrefetchGroups = 32;  // How far ahead.

bool IsZero(const uint32_t* key, size_t words) {
  uint32_t bits = 0;
  for (size_t i = 0; i < words; ++i) bits |= key[i];
  return bits == 0;
}

bool AreEqual(const uint32_t* a, const uint32_t* b, size_t words) {
  uint32_t difference = 0;
  for (size_t i = 0; i < words; ++i) difference |= a[i] ^ b[i];
  return difference == 0;
}

int64_t Combine(query::Fold fold, int64_t a, int64_t b) {
  if (fold == query::Fold::kMin) return std::min(a, b);
  if (fold == query::Fold::kMax) return std::max(a, b);
  return static_cast<int64_t>(static_cast<uint64_t>(a) + static_cast<uint64_t>(b));
}

inline void FoldValues(std::span<const query::Fold> folds, const uint32_t* from, uint32_t* into) {
  for (const query::Fold fold : folds) {
    StoreWords(Combine(fold, LoadWords<int64_t>(into), LoadWords<int64_t>(from)), into);
    from += GroupShape::kValueWords;
    into += GroupShape::kValueWords;
  }
}

// Moves the groups out of `slots`, a chunk at a time.
void DrainSlots(const GroupShape& shape, std::span<uint32_t> slots,
                const std::function<void(GroupTable::Groups)>& visit) {
  const size_t words = shape.words();
  const size_t key_words = shape.key_words;
  std::vector<uint32_t> chunk(std::min(slots.size(), kChunkRows * words));
  for (size_t next = 0; next < slots.size();) {
    size_t size = 0;
    for (; next < slots.size() && size < chunk.size(); next += words) {
      for (size_t i = 0; i < words; ++i) chunk[size + i] = std::exchange(slots[next + i], 0);
      size += IsZero(&chunk[size], key_words) ? 0 : words;
    }
    visit({chunk.data(), size});
  }
}

}  // namespace

// Large blocks bypass the heap, which would keep them once freed, and may get huge pages.
std::shared_ptr<uint32_t[]> AllocateZeros(size_t words) {
  const size_t bytes = words * sizeof(uint32_t);
  if (bytes < kHugePageBytes) return std::make_shared<uint32_t[]>(words);
  void* block = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (block == MAP_FAILED) throw std::bad_alloc();
  madvise(block, bytes, MADV_HUGEPAGE);
  return {static_cast<uint32_t*>(block), [bytes](uint32_t* start) { munmap(start, bytes); }};
}

void GroupTable::Fold(Groups groups) {
  const size_t words = shape_.words();
  Reserve(size_ + groups.size() / words);
  for (size_t next = 0; next < groups.size(); next += kChunkRows * words) {
    FoldChunk(groups.subspan(next, std::min(kChunkRows * words, groups.size() - next)));
  }
}

// The commonest widths are compiled apart, so that their loops unroll.
void GroupTable::FoldChunk(Groups groups) {
  if (shape_.key_words == 1) return FoldChunkWith<1>(groups);
  if (shape_.key_words == 2) return FoldChunkWith<2>(groups);
  if (shape_.key_words == 3) return FoldChunkWith<3>(groups);
  FoldChunkWith<0>(groups);
}

template <size_t kKeyWords>
void GroupTable::FoldChunkWith(Groups groups) {
  const size_t key_words = kKeyWords == 0 ? shape_.key_words : kKeyWords;
  const size_t words = shape_.words();
  const size_t count = groups.size() / words;
  const std::span<const query::Fold> folds = shape_.folds;
  uint32_t* const begin = slots_.get();
  uint32_t* const end = begin + capacity_ * words;

  // A slot, or the next one, may reach into another cache line.
  const auto prefetch = [=](const uint32_t* slot) {
    __builtin_prefetch(slot);
    __builtin_prefetch(std::min<const uint32_t*>(slot + words + key_words, end));
  };
  std::array<uint32_t*, kChunkRows> homes;
  for (size_t i = 0; i < count; ++i) {
    const uint64_t hash = HashWords({&groups[i * words], key_words}, shape_.seed);
    homes[i] = begin + words * Spread(hash, capacity_);
    if (i < kPrefetchGroups) prefetch(homes[i]);
  }
  for (size_t i = 0; i < count; ++i) {
    if (i + kPrefetchGroups < count) prefetch(homes[i + kPrefetchGroups]);
    const uint32_t* group = &groups[i * words];
    uint32_t* slot = homes[i];
    while (!AreEqual(slot, group, key_words) && !IsZero(slot, key_words)) {
      slot = slot + words == end ? begin : slot + words;
    }
    if (!IsZero(slot, key_words)) {
      FoldValues(folds, group + key_words, slot + key_words);
    } else if (!IsZero(group, key_words)) {
      for (size_t word = 0; word < words; ++word) slot[word] = group[word];
      ++size_;
    } else if (zero_group_.empty()) {
      zero_group_.assign(group, group + words);
      ++size_;
    } else {
      FoldValues(folds, group + key_words, zero_group_.data() + key_words);
    }
  }
}

void GroupTable::Reserve(size_t groups) {
  if (4 * groups <= 3 * capacity_) return;
  const size_t old_words = capacity_ * shape_.words();
  capacity_ = std::max(capacity_, first_capacity_);
  while (4 * groups > 3 * capacity_) capacity_ += capacity_ / 2;
  NP_CHECK(capacity_ <= UINT32_MAX);
  const Memory old = std::exchange(slots_, AllocateZeros(capacity_ * shape_.words()));
  size_ = zero_group_.empty() ? 0 : 1;
  DrainSlots(shape_, {old.get(), old_words}, [&](Groups chunk) { FoldChunk(chunk); });
}

void GroupTable::Drain(const std::function<void(Groups)>& visit) {
  if (size_ == 0) return;
  DrainSlots(shape_, {slots_.get(), capacity_ * shape_.words()}, visit);
  if (!zero_group_.empty()) visit(zero_group_);
  zero_group_.clear();
  size_ = 0;
}

void GroupTable::Release() {
  slots_.reset();
  zero_group_.clear();
  capacity_ = size_ = 0;
}

}  // namespace needlepoint::reference
