#include "reference/group_table.h"

#include <algorithm>
#include <cstring>

#include "base/status.h"

namespace needlepoint::reference {
namespace {

using KeySize = uint32_t;

template <typename T>
T LoadAt(const std::string& bytes, size_t offset) {
  T value;
  std::memcpy(&value, &bytes[offset], sizeof(T));
  return value;
}

template <typename T>
void StoreAt(std::string& bytes, size_t offset, T value) {
  std::memcpy(&bytes[offset], &value, sizeof(T));
}

int64_t Combine(query::Fold fold, int64_t a, int64_t b) {
  if (fold == query::Fold::kMin) return std::min(a, b);
  if (fold == query::Fold::kMax) return std::max(a, b);
  return static_cast<int64_t>(static_cast<uint64_t>(a) + static_cast<uint64_t>(b));
}

}  // namespace

std::string_view GroupTable::KeyAt(size_t key_offset) const {
  return {&groups_[key_offset], LoadAt<KeySize>(groups_, key_offset - sizeof(KeySize))};
}

void GroupTable::Fold(std::string_view key, uint32_t hash, Aggregates aggregates,
                      const int64_t* values) {
  if (4 * size_ >= 3 * slots_.size()) Grow();
  const size_t mask = slots_.size() - 1;
  size_t i = hash & mask;
  while (slots_[i].key_offset != 0 &&
         (slots_[i].hash != hash || KeyAt(slots_[i].key_offset) != key)) {
    i = (i + 1) & mask;
  }

  const bool is_new = slots_[i].key_offset == 0;
  if (is_new) {
    const size_t key_offset = groups_.size() + sizeof(KeySize);
    NP_CHECK(key_offset <= UINT32_MAX);
    slots_[i] = {hash, static_cast<uint32_t>(key_offset)};
    groups_.resize(key_offset + key.size() + aggregates.size() * sizeof(int64_t));
    StoreAt<KeySize>(groups_, key_offset - sizeof(KeySize), key.size());
    key.copy(&groups_[key_offset], key.size());
    ++size_;
  }
  size_t at = slots_[i].key_offset + key.size();
  for (size_t a = 0; a < aggregates.size(); ++a, at += sizeof(int64_t)) {
    StoreAt(
        groups_, at,
        is_new ? values[a] : Combine(aggregates[a].fold, LoadAt<int64_t>(groups_, at), values[a]));
  }
}

size_t GroupTable::Read(size_t offset, std::string_view& key, std::span<int64_t> values) const {
  key = KeyAt(offset + sizeof(KeySize));
  offset += sizeof(KeySize) + key.size();
  for (int64_t& value : values) {
    value = LoadAt<int64_t>(groups_, offset);
    offset += sizeof(int64_t);
  }
  return offset;
}

void GroupTable::Clear() {
  std::ranges::fill(slots_, Slot());
  groups_.clear();
  size_ = 0;
}

void GroupTable::Grow() {
  std::vector<Slot> larger(std::max<size_t>(8, 2 * slots_.size()));
  const size_t mask = larger.size() - 1;
  for (const Slot& slot : slots_) {
    if (slot.key_offset == 0) continue;
    size_t i = slot.hash & mask;
    while (larger[i].key_offset != 0) i = (i + 1) & mask;
    larger[i] = slot;
  }
  slots_ = std::move(larger);
}

}  // namespace needlepoint::reference
