// Binary encoding of plain structs, on cereal. A struct's fields are written in order, so adding,
// removing or moving one changes the format. Decoding is safe on any bytes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <cereal/cereal.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/hash.h"
#include "base/status.h"

namespace needlepoint::wire {

inline constexpr int kMaxDepth = 512;
inline constexpr size_t kMaxVarintBytes = 10;
// A list's length is taken on trust up to this much, before its elements have been read.
inline constexpr size_t kMaxReservedBytes = 4 << 20;

class Writer : public cereal::OutputArchive<Writer, cereal::AllowEmptyClassElision> {
 public:
  Writer() : OutputArchive(this) {}
  void Varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<char>(value | 0x80));
    bytes.push_back(static_cast<char>(value));
  }
  std::string bytes;
};

class Reader : public cereal::InputArchive<Reader, cereal::AllowEmptyClassElision> {
 public:
  explicit Reader(std::string_view input) : InputArchive(this), bytes(input) {}
  uint64_t Varint() {
    if (bytes.empty() || static_cast<uint8_t>(bytes.front()) >= 0x80) return LongVarint();
    const uint64_t value = static_cast<uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    return value;
  }
  // Every element takes a byte or more, so a forged length cannot allocate much.
  size_t Length() {
    const uint64_t length = Varint();
    if (length > bytes.size()) throw cereal::Exception("a length exceeds the input");
    return length;
  }
  std::string_view bytes;
  int depth = 0;

 private:
  uint64_t LongVarint() {
    uint64_t value = 0;
    const size_t most = std::min(bytes.size(), kMaxVarintBytes);
    for (size_t i = 0; i < most; ++i) {
      const auto byte = static_cast<uint8_t>(bytes[i]);
      value |= uint64_t{byte & 0x7fU} << (7 * i);
      if (byte >= 0x80) continue;
      bytes.remove_prefix(i + 1);
      return value;
    }
    throw cereal::Exception("cut short");
  }
};

template <typename T>
inline constexpr bool kIsList = false;
template <typename T>
inline constexpr bool kIsList<std::vector<T>> = true;
template <typename T, size_t N>
inline constexpr bool kIsList<absl::InlinedVector<T, N>> = true;

template <typename T>
concept Struct = std::is_aggregate_v<T> && !std::is_empty_v<T>;

template <typename T>
requires std::is_arithmetic_v<T>
void save(Writer& out, const T& value) {
  if constexpr (std::is_same_v<T, double>) {
    out.Varint(std::bit_cast<uint64_t>(value));
  } else {
    static_assert(std::is_integral_v<T>);
    out.Varint(static_cast<uint64_t>(value));
  }
}
template <typename T>
requires std::is_arithmetic_v<T>
void load(Reader& in, T& value) {
  if constexpr (std::is_same_v<T, double>) {
    value = std::bit_cast<double>(in.Varint());
  } else {
    value = static_cast<T>(in.Varint());
  }
}

inline void save(Writer& out, const std::string& text) {
  out.Varint(text.size());
  out.bytes += text;
}
inline void load(Reader& in, std::string& text) {
  const size_t length = in.Length();
  text = in.bytes.substr(0, length);
  in.bytes.remove_prefix(length);
}

template <typename T>
requires kIsList<T>
void save(Writer& out, const T& list) {
  out.Varint(list.size());
  for (const auto& element : list) out(element);
}
template <typename T>
requires kIsList<T>
void load(Reader& in, T& list) {
  if (++in.depth > kMaxDepth) throw cereal::Exception("nested too deeply");
  list.clear();
  const size_t length = in.Length();
  list.reserve(std::min(length, kMaxReservedBytes / sizeof(typename T::value_type)));
  for (size_t i = 0; i < length; ++i) in(list.emplace_back());
  --in.depth;
}

template <Struct T>
void save(Writer& out, const T& value) {
  boost::pfr::for_each_field(value, [&](const auto& field) { out(field); });
}
template <Struct T>
void load(Reader& in, T& value) {
  boost::pfr::for_each_field(value, [&](auto& field) { in(field); });
}

template <typename T>
requires std::is_aggregate_v<T> && std::is_empty_v<T>
void save(Writer& /*out*/, const T& /*empty*/) {}
template <typename T>
requires std::is_aggregate_v<T> && std::is_empty_v<T>
void load(Reader& /*in*/, T& /*empty*/) {}

template <typename T>
void save(Writer& out, const cereal::NameValuePair<T>& pair) {
  out(pair.value);
}
template <typename T>
void load(Reader& in, cereal::NameValuePair<T>& pair) {
  in(pair.value);
}
template <typename T>
void save(Writer& out, const cereal::SizeTag<T>& tag) {
  out.Varint(tag.size);
}
template <typename T>
void load(Reader& in, cereal::SizeTag<T>& tag) {
  tag.size = in.Length();
}

template <typename... T>
std::string Encode(const T&... values) {
  Writer out;
  out(values...);
  return std::move(out.bytes);
}

template <typename T>
absl::StatusOr<T> Decode(std::string_view bytes) {
  Reader in(bytes);
  T value{};
  try {
    in(value);
  } catch (const cereal::Exception& error) {
    return BadInput("damaged record: {}", error.what());
  }
  if (!in.bytes.empty()) return BadInput("damaged record: {} stray bytes", in.bytes.size());
  return value;
}

// Identifies values by their content.
template <typename... T>
uint64_t Fingerprint(const T&... values) {
  return HashBytes(Encode(values...));
}

}  // namespace needlepoint::wire

CEREAL_SETUP_ARCHIVE_TRAITS(needlepoint::wire::Reader, needlepoint::wire::Writer)
