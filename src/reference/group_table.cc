#include "reference/group_table.h"

#include <algorithm>
#include <cstring>

#include "base/status.h"

namespace needlepoint::reference {
namespace {

using KeySize = uint32_t;

template <typename T>
T Load(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof(T));
  return value;
}

int64_t Combine(query::Fold fold, int64_t a, int64_t b) {
  if (fold == query::Fold::kMin) return std::min(a, b);
  if (fold == query::Fold::kMax) return std::max(a, b);
  return static_cast<int64_t>(static_cast<uint64_t>(a) + static_cast<uint64_t>(b));
}

}  // namespace

int64_t GroupTable::Group::Value(size_t i) const {
  return Load<int64_t>(values + i * sizeof(int64_t));
}

std::string_view GroupTable::KeyAt(size_t key_offset) const {
  return {&groups_[key_offset], Load<KeySize>(&groups_[key_offset - sizeof(KeySize)])};
}

void GroupTable::Fold(std::span<const Group> groups, Aggregates aggregates) {
  while (4 * (size_ + groups.size()) > 3 * slots_.size()) Grow();
  const size_t mask = slots_.size() - 1;
  for (const Group& group : groups) __builtin_prefetch(&slots_[group.hash & mask]);
  for (const Group& group : groups)
    __builtin_prefetch(&groups_[slots_[group.hash & mask].key_offset]);
  for (const Group& group : groups) FoldOne(group, aggregates);
}

inline void GroupTable::FoldOne(const Group& group, Aggregates aggregates) {
  const auto hash = static_cast<uint32_t>(group.hash);
  const size_t mask = slots_.size() - 1;
  size_t i = hash & mask;
  for (; slots_[i].key_offset != 0; i = (i + 1) & mask) {
    if (slots_[i].hash != hash || KeyAt(slots_[i].key_offset) != group.key) continue;
    char* stored = &groups_[slots_[i].key_offset + group.key.size()];
    for (size_t a = 0; a < aggregates.size(); ++a, stored += sizeof(int64_t)) {
      const int64_t folded = Combine(aggregates[a].fold, Load<int64_t>(stored), group.Value(a));
      std::memcpy(stored, &folded, sizeof(folded));
    }
    return;
  }

  const KeySize key_size = group.key.size();
  groups_.append(reinterpret_cast<const char*>(&key_size), sizeof(key_size));
  NP_CHECK(groups_.size() <= UINT32_MAX);
  slots_[i] = {hash, static_cast<uint32_t>(groups_.size())};
  groups_.append(group.key);
  if (!aggregates.empty()) groups_.append(group.values, aggregates.size() * sizeof(int64_t));
  ++size_;
}

GroupTable::Group GroupTable::Next(size_t& offset, Aggregates aggregates) const {
  const std::string_view key = KeyAt(offset + sizeof(KeySize));
  offset += sizeof(KeySize) + key.size() + aggregates.size() * sizeof(int64_t);
  return {key, key.data() + key.size()};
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
