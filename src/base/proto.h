// Plain structs in the Protocol Buffers encoding. A field's number is its place in its struct, from
// 1, so fields may be renamed and appended, but never moved or removed. proto_schema.h writes the
// matching schema.
//
// A field that has its default is left out, and a reader refuses a field that it does not know. So
// a new release's bytes are an old one's until it uses a new field, and are then never misread.
#pragma once

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "base/proto_packed.h"

namespace needlepoint::proto {

template <typename T>
void PutMessage(std::string& out, const T& value);

template <typename T>
void PutOne(std::string& out, uint32_t number, const T& value) {
  protozero::pbf_writer writer(out);
  if constexpr (Number<T>) {
    writer.add_uint64(number, static_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, double>) {
    writer.add_double(number, value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    writer.add_bytes(number, value);
  } else {
    const size_t before = out.size();
    {
      const protozero::pbf_writer framing(writer, number);
      PutMessage(out, value);
    }
    if (out.size() == before) writer.add_bytes(number, "");  // It has dropped an empty one.
  }
}

template <typename T>
void PutField(std::string& out, uint32_t number, const T& value, const T* usual) {
  if (IsLeftOut(value, usual)) return;
  if constexpr (Packed<T>) {
    protozero::pbf_writer writer(out);
    const protozero::pbf_writer framing(writer, number);
    Pack(out, value);
  } else if constexpr (Optional<T>) {
    if (value) PutOne(out, number, *value);
  } else if constexpr (!Repeated<T>) {
    PutOne(out, number, value);
  } else if constexpr (Number<typename T::value_type>) {
    protozero::pbf_writer writer(out);
    protozero::packed_field_uint64 packed(writer, number);
    for (const auto element : value) packed.add_element(static_cast<uint64_t>(element));
  } else {
    for (const auto& element : value) PutOne(out, number, element);
  }
}

template <typename... T>
void PutFields([[maybe_unused]] std::string& out, const T&... fields) {
  [[maybe_unused]] uint32_t number = 0;
  (PutField<T>(out, ++number, fields, nullptr), ...);
}

template <typename T>
void PutMessage(std::string& out, const T& value) {
  if constexpr (Variant<T>) {
    std::visit([&](const auto& one) { PutOne(out, value.index() + 1, one); }, value);
  } else if constexpr (Struct<T>) {
    static const T kUsual{};
    boost::pfr::for_each_field(value, [&](const auto& field, auto index) {
      PutField(out, index + 1, field, &boost::pfr::get<index>(kUsual));
    });
  } else {
    WithFields(value, [&](const auto&... fields) { PutFields(out, fields...); });
  }
}

inline void RequireType(const protozero::pbf_reader& in, protozero::pbf_wire_type type) {
  Require(in.wire_type() == type, "a field has another type");
}

template <typename T>
void GetMessage(protozero::pbf_reader in, T& value, Allowance& allowance);

template <typename T>
void GetOne(protozero::pbf_reader& in, T& value, Allowance& allowance) {
  using enum protozero::pbf_wire_type;
  constexpr auto kType = Number<T>                   ? varint
                         : std::is_same_v<T, double> ? fixed64
                                                     : length_delimited;
  RequireType(in, kType);
  if constexpr (Number<T>) {
    value = static_cast<T>(in.get_uint64());
  } else if constexpr (std::is_same_v<T, double>) {
    value = in.get_double();
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = in.get_bytes();
  } else {
    GetMessage(in.get_message(), value, allowance);
  }
}

template <typename T>
void GetField(protozero::pbf_reader& in, T& value, Allowance& allowance) {
  if constexpr (Packed<T>) {
    RequireType(in, protozero::pbf_wire_type::length_delimited);
    const protozero::data_view bytes = in.get_view();
    Unpacker unpacker({bytes.data(), bytes.size()}, allowance);
    unpacker.Get(value = T{});
    Require(unpacker.IsAtEnd(), "it has stray bytes");
  } else if constexpr (Optional<T>) {
    GetOne(in, value.emplace(), allowance);
  } else if constexpr (!Repeated<T>) {
    GetOne(in, value = T{}, allowance);
  } else if constexpr (Map<T>) {
    std::pair<typename T::key_type, typename T::mapped_type> entry;
    GetOne(in, entry, allowance);
    value.insert(std::move(entry));
  } else if constexpr (Number<typename T::value_type>) {
    RequireType(in, protozero::pbf_wire_type::length_delimited);
    [[maybe_unused]] size_t count = 0;
    for (const uint64_t element : in.get_packed_uint64()) {
      if constexpr (Array<T>) {
        Require(count < value.size(), "a list is too long");
        value[count++] = static_cast<T::value_type>(element);
      } else {
        value.push_back(static_cast<T::value_type>(element));
      }
    }
  } else {
    allowance.Take(sizeof(typename T::value_type));
    allowance.Enter();
    GetOne(in, value.emplace_back(), allowance);
    allowance.Leave();
  }
}

template <typename T>
void GetMessage(protozero::pbf_reader in, T& value, Allowance& allowance) {
  if constexpr (Variant<T>) {
    Require(in.next() && in.tag() <= std::variant_size_v<T>, "it is of a later release");
    boost::mp11::mp_with_index<std::variant_size_v<T>>(
        in.tag() - 1, [&](auto index) { GetOne(in, value.template emplace<index>(), allowance); });
    Require(!in.next(), "it is of two kinds");
  } else {
    WithFields(value, [&](auto&... fields) {
      (EmptyIfList(fields), ...);
      while (in.next()) {
        [[maybe_unused]] uint32_t number = 0;
        Require((... || (++number == in.tag() && (GetField(in, fields, allowance), true))),
                "it has a field of a later release");
      }
    });
  }
}

template <typename T>
std::string Encode(const T& value) {
  std::string bytes;
  PutMessage(bytes, value);
  return bytes;
}

// Identifies values by their content, alike in all releases: a new field counts only once it is
// used. Every hash that goes into a plan or a message must be of this kind, if it covers a struct.
template <typename... T>
uint64_t Fingerprint(const T&... values) {
  std::string bytes;
  PutFields(bytes, values...);
  return HashBytes(bytes);
}

// Safe on any bytes.
template <typename T>
absl::StatusOr<T> Decode(std::string_view bytes) {
  T value{};
  Allowance allowance(bytes.size());
  try {
    GetMessage(protozero::pbf_reader(bytes.data(), bytes.size()), value, allowance);
  } catch (const protozero::exception& error) {
    return BadInput("damaged record: {}", error.what());
  } catch (const cereal::Exception& error) {
    return BadInput("unreadable record: {}", error.what());
  }
  return value;
}

}  // namespace needlepoint::proto
