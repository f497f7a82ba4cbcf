#include "reference/cells.h"

#include "packet/bytes.h"

namespace needlepoint::reference {
namespace {

// An encoding's first byte.
enum Tag : uint8_t { kAbsentTag, kShortTag, kNumberTag, kIpv4Tag, kPrefixTag, kTextTag };

void Put(uint64_t value, size_t count, std::string& bytes) {
  AppendBig(bytes, value, static_cast<int>(count));
}

uint64_t Take(size_t count, std::string_view& bytes) {
  uint64_t value = 0;
  for (size_t i = 0; i < count; ++i) value = value << 8 | Load8(bytes, i);
  bytes.remove_prefix(count);
  return value;
}

constexpr size_t kByteBits = 8;

struct SetBits {
  std::array<uint16_t, kByteBits> places;
  uint16_t count;
};

// By the value of a byte.
constexpr auto kSetBits = [] {
  std::array<SetBits, 1 << kByteBits> table = {};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    for (size_t bit = 0; bit < kByteBits; ++bit) {
      if ((byte >> bit & 1) != 0) table[byte].places[table[byte].count++] = bit;
    }
  }
  return table;
}();

}  // namespace

Mask Mask::First(size_t rows) {
  Mask mask;
  std::fill_n(mask.parts.begin(), rows / kPartRows, ~uint64_t{0});
  if (rows % kPartRows > 0) mask.parts[rows / kPartRows] = (uint64_t{1} << rows % kPartRows) - 1;
  return mask;
}

void Selection::SelectMarked(const Mask& mask) {
  size_t size = 0;
  for (size_t part = 0; part < mask.parts.size(); ++part) {
    if (mask.parts[part] == 0) continue;
#pragma GCC unroll 8
    for (size_t shift = 0; shift < Mask::kPartRows; shift += kByteBits) {
      const SetBits& set = kSetBits[mask.parts[part] >> shift & UINT8_MAX];
      // All eight are written, and the next byte's overwrite those that are too many.
      std::array<uint16_t, kByteBits> rows = set.places;
      for (uint16_t& row : rows) row += part * Mask::kPartRows + shift;
      std::memcpy(&rows_[size], &rows, sizeof rows);
      size += set.count;
    }
  }
  size_ = size;
}

Cells::Cells(Type type) : type(type) {
  if (type == Type::kNumber) {
    numbers.resize(kChunkRows);
  } else if (type == Type::kText) {
    texts.resize(kChunkRows);
  } else {
    prefixes.resize(kChunkRows);
  }
}

Value Cells::Get(size_t row) const {
  if (!present[row]) return {};
  if (type == Type::kNumber) return numbers[row];
  if (type == Type::kText) return texts[row];
  return prefixes[row];
}

void Cells::Set(size_t row, Value value) {
  present[row] = !IsAbsent(value);
  if (!present[row]) return;
  if (type == Type::kNumber) {
    numbers[row] = std::get<int64_t>(value);
  } else if (type == Type::kText) {
    texts[row] = std::get<std::string>(std::move(value));
  } else {
    prefixes[row] = std::get<Prefix>(value);
  }
}

void Cells::Encode(size_t row, std::string& bytes) const {
  if (!present[row]) {
    Put(kAbsentTag, 1, bytes);
  } else if (type == Type::kNumber) {
    const bool is_short = numbers[row] >= 0 && numbers[row] <= UINT16_MAX;
    Put(is_short ? kShortTag : kNumberTag, 1, bytes);
    Put(numbers[row], is_short ? 2 : 8, bytes);
  } else if (type == Type::kText) {
    Put(kTextTag, 1, bytes);
    Put(texts[row].size(), 4, bytes);
    bytes += texts[row];
  } else if (const Prefix& prefix = prefixes[row]; !prefix.v6 && prefix.IsAddress()) {
    Put(kIpv4Tag, 1, bytes);
    Put(prefix.high >> 32, 4, bytes);
  } else {
    Put(kPrefixTag, 1, bytes);
    Put(prefix.v6 ? 1 : 0, 1, bytes);
    Put(prefix.length, 1, bytes);
    Put(prefix.high, 8, bytes);
    if (prefix.v6) Put(prefix.low, 8, bytes);
  }
}

void Cells::Decode(size_t row, std::string_view& bytes) {
  const auto tag = static_cast<Tag>(Take(1, bytes));
  present[row] = tag != kAbsentTag;
  if (tag == kShortTag || tag == kNumberTag) {
    numbers[row] = static_cast<int64_t>(Take(tag == kShortTag ? 2 : 8, bytes));
  } else if (tag == kTextTag) {
    const size_t size = Take(4, bytes);
    texts[row] = bytes.substr(0, size);
    bytes.remove_prefix(size);
  } else if (tag == kIpv4Tag) {
    prefixes[row] = Prefix::V4(Take(4, bytes));
  } else if (tag == kPrefixTag) {
    Prefix& prefix = prefixes[row];
    prefix.v6 = Take(1, bytes) != 0;
    prefix.length = Take(1, bytes);
    prefix.high = Take(8, bytes);
    prefix.low = prefix.v6 ? Take(8, bytes) : 0;
  }
}

void EncodeRow(const std::vector<const Cells*>& columns, size_t row, std::string& bytes) {
  bytes.clear();
  for (const Cells* column : columns) column->Encode(row, bytes);
}

}  // namespace needlepoint::reference
