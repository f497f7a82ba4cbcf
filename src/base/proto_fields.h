// How the encodings of proto.h see a C++ type.
#pragma once

#include <boost/mp11/algorithm.hpp>

#include "base/proto_bulk.h"
#include "base/wire.h"

namespace needlepoint::proto {

template <typename T, typename Example>
concept Like = boost::mp11::mp_similar<T, Example>::value;
template <typename T>
concept Optional = Like<T, std::optional<int>>;
template <typename T>
concept Variant = Like<T, std::variant<int>>;
template <typename T>
concept Map = Like<T, std::map<int, int>>;
template <typename T>
concept Array = std::is_same_v<T, std::array<typename T::value_type, std::tuple_size<T>::value>>;
template <typename T>
concept Number = std::is_integral_v<T> || std::is_enum_v<T>;
template <typename T>
concept Scalar = !std::is_class_v<T> || std::is_same_v<T, std::string>;
template <typename T>
concept Repeated = wire::kIsList<T> || Map<T> || Array<T>;
template <typename T>
concept Struct = wire::Struct<T> && !Array<T>;
template <typename T>
concept Packed = kIsBulk<typename T::value_type>;  // A list, or an optional.

// Stands in for an archive, to a class that lists its own members.
template <typename Visit, bool Loading>
struct MemberList {
  using is_loading = std::bool_constant<Loading>;  // NOLINT(readability-identifier-naming)
  void operator()(auto&... members) { visit(members...); }
  const Visit& visit;
};

// Calls `visit` once, with all the fields of a message. What can only be a field is wrapped in one.
template <typename T>
void WithFields(T& value, const auto& visit) {
  using Plain = std::remove_const_t<T>;
  if constexpr (Optional<Plain> || Repeated<Plain>) {
    visit(value);
  } else if constexpr (Like<Plain, std::pair<int, int>>) {
    visit(value.first, value.second);
  } else if constexpr (std::is_empty_v<Plain>) {
    visit();
  } else if constexpr (std::is_aggregate_v<Plain>) {
    std::apply(visit, boost::pfr::structure_tie(value));
  } else {
    MemberList<std::remove_cvref_t<decltype(visit)>, !std::is_const_v<T>> members{visit};
    const_cast<Plain&>(value).serialize(members);
  }
}

// Whether a field needs no bytes. `usual` is its default, if it is a struct's.
template <typename T>
bool IsLeftOut(const T& value, const T* usual) {
  if constexpr (Optional<T>) {
    return !value;
  } else if constexpr (Repeated<T>) {
    return value.empty();
  } else if constexpr (Scalar<T>) {
    return usual != nullptr && value == *usual;
  } else {
    return false;
  }
}

// No bytes mean an empty list, whatever its default.
template <typename T>
void EmptyIfList(T& field) {
  if constexpr (Optional<T>) field.reset();
  if constexpr (wire::kIsList<T> || Map<T>) field.clear();
}

inline void Require(bool holds, const char* otherwise) {
  if (!holds) throw cereal::Exception(otherwise);
}

// What a decoder may use. A byte or two can stand for a large struct that has its defaults.
class Allowance {
 public:
  explicit Allowance(size_t input_bytes) : bytes_(kFreeBytes + kBytesPerByte * input_bytes) {}

  void Take(size_t bytes) {
    Require(bytes <= bytes_, "it would take too much memory");
    bytes_ -= bytes;
  }
  void Enter() { Require(++depth_ <= wire::kMaxDepth, "nested too deeply"); }
  void Leave() { --depth_; }

 private:
  static constexpr size_t kFreeBytes = 128 << 20;
  static constexpr size_t kBytesPerByte = 32;

  size_t bytes_;
  int depth_ = 0;
};

}  // namespace needlepoint::proto
