// The names of a struct's fields and of an enum's values, as the compiler spells them.
#pragma once

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <string>
#include <string_view>
#include <utility>

namespace needlepoint::wire {
namespace names {

// Has the addresses of a T's fields at compile time, though no T is ever made.
template <typename T>
union Unmade {
  constexpr Unmade() : none() {}
  ~Unmade() {}  // NOLINT(modernize-use-equals-default): that would be deleted.
  char none;
  T value;
};
template <typename T>
inline const Unmade<T> kUnmade;

// Clang takes a field's address as a template argument only inside a struct.
template <typename T>
struct Address {
  const T* field;
};
template <typename T>
Address(const T*) -> Address<T>;

template <auto Value>
const char* Signature() {
  return __PRETTY_FUNCTION__;
}

// Compilers differ in all else. Empty for a number, which is how they show an unnamed value.
inline std::string_view LastName(std::string_view signature) {
  signature = signature.substr(0, signature.find_last_not_of(")}]") + 1);
  signature.remove_prefix(signature.find_last_of(":.) ") + 1);
  return signature.find_first_of("-0123456789") == 0 ? "" : signature;
}

}  // namespace names

template <typename T, size_t Index>
std::string_view FieldName() {
  return names::LastName(
      names::Signature<names::Address{&boost::pfr::get<Index>(names::kUnmade<T>.value)}>());
}

// Such as "0=kRed 1=kBlue ", for the values below 64.
template <typename Enum>
std::string ValueNames() {
  std::string text;
  const auto add = [&](size_t value, std::string_view name) {
    if (!name.empty()) text += std::to_string(value) + "=" + std::string(name) + " ";
  };
  [&]<size_t... Value>(std::index_sequence<Value...>) {
    (add(Value, names::LastName(names::Signature<static_cast<Enum>(Value)>())), ...);
  }
  (std::make_index_sequence<64>());
  return text;
}

}  // namespace needlepoint::wire
