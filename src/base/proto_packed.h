// Bulk records, as the content of one `bytes` field. A struct is a number with a bit for each field
// that is not left out, and then those fields. So it may grow by the same rules as a message.
#pragma once

#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

#include "base/proto_fields.h"

namespace needlepoint::proto {

template <typename T>
void Pack(std::string& out, const T& value) {
  if constexpr (Number<T>) {
    protozero::add_varint_to_buffer(&out, static_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, double>) {
    Pack(out, std::bit_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, std::string>) {
    Pack(out, value.size());
    out += value;
  } else if constexpr (Optional<T>) {
    Pack(out, value.has_value());
    if (value) Pack(out, *value);
  } else if constexpr (Repeated<T>) {
    if constexpr (!Array<T>) Pack(out, value.size());
    for (const auto& element : value) Pack(out, element);
  } else if constexpr (Variant<T>) {
    Pack(out, value.index());
    std::visit([&](const auto& one) { Pack(out, one); }, value);
  } else if constexpr (Struct<T>) {
    static_assert(boost::pfr::tuple_size_v<T> < 64);
    static const T kUsual{};
    uint64_t present = 0;
    boost::pfr::for_each_field(value, [&](const auto& field, auto index) {
      present |= uint64_t{!IsLeftOut(field, &boost::pfr::get<index>(kUsual))} << index;
    });
    Pack(out, present);
    boost::pfr::for_each_field(value, [&]<typename F>(const F& field, size_t index) {
      if ((present >> index & 1) == 0) return;
      if constexpr (Optional<F>) {
        if (field) Pack(out, *field);
      } else if constexpr (!std::is_same_v<F, bool>) {
        Pack(out, field);
      }
    });
  } else {
    WithFields(value, [&](const auto&... fields) { (Pack(out, fields), ...); });
  }
}

class Unpacker {
 public:
  Unpacker(std::string_view bytes, Allowance& allowance)
      : at_(bytes.data()), end_(at_ + bytes.size()), allowance_(allowance) {}

  bool IsAtEnd() const { return at_ == end_; }

  // Into a value that has its defaults.
  template <typename T>
  void Get(T& value) {
    if constexpr (Number<T>) {
      value = static_cast<T>(Varint());
    } else if constexpr (std::is_same_v<T, double>) {
      value = std::bit_cast<double>(Varint());
    } else if constexpr (std::is_same_v<T, std::string>) {
      const size_t length = Length();
      value.assign(std::exchange(at_, at_ + length), length);
    } else if constexpr (Optional<T>) {
      if (Varint() != 0) Get(value.emplace());
    } else if constexpr (Array<T>) {
      for (auto& element : value) Get(element);
    } else if constexpr (Repeated<T>) {
      GetList(value);
    } else if constexpr (Variant<T>) {
      const uint64_t kind = Varint();
      Require(kind < std::variant_size_v<T>, "it is of a later release");
      boost::mp11::mp_with_index<std::variant_size_v<T>>(
          kind, [&](auto index) { this->Get(value.template emplace<index>()); });
    } else if constexpr (Struct<T>) {
      GetStruct(value);
    } else {
      WithFields(value, [&](auto&... fields) { (this->Get(fields), ...); });
    }
  }

 private:
  uint64_t Varint() { return protozero::decode_varint(&at_, end_); }

  size_t Length() {
    const uint64_t length = Varint();
    Require(std::cmp_less_equal(length, end_ - at_), "a length exceeds the input");
    return length;
  }

  template <typename T>
  void GetList(T& list) {
    const size_t length = Length();
    allowance_.Take(length * sizeof(typename T::value_type));
    allowance_.Enter();
    if constexpr (!Map<T>) list.reserve(length);
    for (size_t i = 0; i < length; ++i) {
      if constexpr (Map<T>) {
        std::pair<typename T::key_type, typename T::mapped_type> entry;
        Get(entry);
        list.insert(std::move(entry));
      } else {
        Get(list.emplace_back());
      }
    }
    allowance_.Leave();
  }

  template <typename T>
  void GetStruct(T& value) {
    const uint64_t present = Varint();
    Require(present >> boost::pfr::tuple_size_v<T> == 0, "it has a field of a later release");
    boost::pfr::for_each_field(value, [&]<typename F>(F& field, size_t index) {
      EmptyIfList(field);
      if ((present >> index & 1) == 0) return;
      if constexpr (std::is_same_v<F, bool>) {
        field = !field;
      } else if constexpr (Optional<F>) {
        this->Get(field.emplace());
      } else if constexpr (Scalar<F> || wire::kIsList<F>) {
        this->Get(field);
      } else {
        this->Get(field = F{});
      }
    });
  }

  const char* at_;
  const char* end_;
  Allowance& allowance_;
};

}  // namespace needlepoint::proto
