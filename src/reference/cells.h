// Rows move through the reference evaluator in chunks, stored column by column.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "packet/packet.h"

namespace needlepoint::reference {

inline constexpr size_t kChunkRows = PacketBatch::kCapacity;

// A bit for each row of a chunk.
struct Mask {
  static constexpr size_t kPartRows = 64;

  static Mask First(size_t rows);

  bool operator==(const Mask&) const = default;
  void Remove(size_t row) { parts[row / kPartRows] &= ~(uint64_t{1} << row % kPartRows); }
  Mask& operator&=(const Mask& other) {
    for (size_t i = 0; i < parts.size(); ++i) parts[i] &= other.parts[i];
    return *this;
  }
  Mask& operator|=(const Mask& other) {
    for (size_t i = 0; i < parts.size(); ++i) parts[i] |= other.parts[i];
    return *this;
  }
  Mask operator~() const {
    Mask opposite;
    for (size_t i = 0; i < parts.size(); ++i) opposite.parts[i] = ~parts[i];
    return opposite;
  }

  std::array<uint64_t, kChunkRows / kPartRows> parts = {};
};

// The numbers of the rows of a chunk that are still in play.
class Selection {
 public:
  Selection() = default;
  Selection(const Selection& other) { *this = other; }
  Selection& operator=(const Selection& other) {
    if (this != &other) std::ranges::copy(other, rows_.begin());
    size_ = other.size_;
    return *this;
  }

  const uint16_t* begin() const { return rows_.data(); }
  const uint16_t* end() const { return rows_.data() + size_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  void SelectFirst(size_t count) {
    for (size_t row = 0; row < count; ++row) rows_[row] = row;
    size_ = count;
  }

  void SelectMarked(const Mask& mask);

  // `from` may be this selection.
  template <typename Predicate>
  void SelectIf(const Selection& from, Predicate keep) {
    size_t size = 0;
    for (const uint16_t row : from) {
      rows_[size] = row;
      size += keep(row) ? 1 : 0;
    }
    size_ = size;
  }

 private:
  std::array<uint16_t, kChunkRows> rows_;
  size_t size_ = 0;
};

// One column of a chunk, by row number. Only the vector of its type is used.
struct Cells {
  explicit Cells(Type type);

  bool IsTrue(size_t row) const { return present[row] && numbers[row] != 0; }
  void SetNumber(size_t row, int64_t number) {
    present[row] = true;
    numbers[row] = number;
  }

  Value Get(size_t row) const;
  void Set(size_t row, Value value);

  // A compact form for joins. Two values are equal just when their encodings are, and no
  // encoding is the start of another. Decode moves `bytes` past the value.
  void Encode(size_t row, std::string& bytes) const;
  void Decode(size_t row, std::string_view& bytes);

  Type type;
  std::array<bool, kChunkRows> present = {};
  std::vector<int64_t> numbers;
  std::vector<Prefix> prefixes;
  std::vector<std::string> texts;
};

// Replaces `bytes` with the encodings of one row of the columns.
void EncodeRow(const std::vector<const Cells*>& columns, size_t row, std::string& bytes);

// For values that lie among 32-bit words, and so may not be aligned.
template <typename T>
T LoadWords(const uint32_t* words) {
  T value;
  std::memcpy(&value, words, sizeof(T));
  return value;
}
template <typename T>
void StoreWords(T value, uint32_t* words) {
  std::memcpy(words, &value, sizeof(T));
}

}  // namespace needlepoint::reference
