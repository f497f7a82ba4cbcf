// The schema of what proto.h encodes, as a .proto file.
#pragma once

#include <boost/core/demangle.hpp>
#include <regex>
#include <set>

#include "base/proto.h"
#include "base/wire_names.h"

namespace needlepoint::proto {

class Schema {
 public:
  // Gives the type's name in the schema.
  template <typename T>
  std::string Add() {
    if constexpr (std::is_same_v<T, bool>) {
      return "bool";
    } else if constexpr (Number<T>) {
      return std::is_signed_v<T> ? "int64" : "uint64";
    } else if constexpr (std::is_same_v<T, double> || std::is_same_v<T, std::string>) {
      return std::is_class_v<T> ? "bytes" : "double";
    } else {
      std::string name = NameOf(typeid(T));
      if (added_.insert(name).second) {
        const std::string fields = Fields<T>();
        text_ += fmt::format("\nmessage {} {{\n{}}}\n", name, fields);
      }
      return name;
    }
  }

  const std::string& text() const { return text_; }

 private:
  static std::string NameOf(const std::type_info& type) {
    static const std::regex kNoise("needlepoint::|std::|__cxx11::|[^A-Za-z0-9_:<]");
    const std::string name = std::regex_replace(boost::core::demangle(type.name()), kNoise, "");
    std::string plain = std::regex_replace(name, std::regex("::|<"), "_");
    if (name.find('<') == std::string::npos) return plain;
    return fmt::format("{}_{:04x}", plain.substr(0, 32), HashBytes(name) & 0xffff);
  }

  template <typename T>
  static std::string ValuesOf() {
    if constexpr (std::is_enum_v<T>) return " // " + wire::ValueNames<T>();
    if constexpr (Repeated<T> || Optional<T>) return ValuesOf<typename T::value_type>();
    return "";
  }

  template <typename T>
  std::string Field(std::string_view name, size_t number, const T* usual = nullptr) {
    std::string option;
    if constexpr (Number<T> && !std::is_same_v<T, bool>) {
      using Wide = std::conditional_t<std::is_signed_v<T>, int64_t, uint64_t>;
      if (usual && *usual != T{})
        option = fmt::format(" [default = {}]", static_cast<Wide>(*usual));
    } else if constexpr (std::is_arithmetic_v<T>) {
      if (usual && *usual != T{}) option = fmt::format(" [default = {}]", *usual);
    } else if constexpr (Scalar<T>) {
      if (usual && !usual->empty()) option = fmt::format(" [default = {:?}]", *usual);
    }
    std::string type;
    if constexpr (Map<T>) {
      type = Add<std::pair<typename T::key_type, typename T::mapped_type>>();
    } else if constexpr (Repeated<T> || Optional<T>) {
      type = Add<typename T::value_type>();
      if (Repeated<T> && Number<typename T::value_type>) option = " [packed = true]";
    } else {
      type = Add<T>();
    }
    const char* label = Repeated<T> ? "repeated" : "required";
    if (Optional<T> || (Scalar<T> && usual)) label = "optional";
    const std::string own = name.empty() ? fmt::format("field_{}", number) : std::string(name);
    if (Packed<T>) {
      return fmt::format("  optional bytes {} = {}; // Packed: {} {}\n", own, number, label, type);
    }
    return fmt::format("  {} {} {} = {}{};{}\n", label, type, own, number, option, ValuesOf<T>());
  }

  template <typename T>
  std::string Fields() {
    std::string lines;
    size_t number = 0;
    T usual{};
    if constexpr (Variant<T>) {
      boost::mp11::mp_for_each<boost::mp11::mp_transform<std::type_identity, T>>(
          [&]<typename F>(std::type_identity<F>) {
            lines += Field<std::optional<F>>("", ++number);
          });
    } else if constexpr (Struct<T>) {
      boost::pfr::for_each_field(usual, [&](const auto& field, auto index) {
        lines += Field(wire::FieldName<T, index>(), index + 1, &field);
      });
    } else {
      WithFields(usual, [&]<typename... F>(F&...) { ((lines += Field<F>("", ++number)), ...); });
    }
    return lines;
  }

  std::set<std::string> added_;
  std::string text_ = "syntax = \"proto2\";\npackage needlepoint.schema;\n";
};

}  // namespace needlepoint::proto
