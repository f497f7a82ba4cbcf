// Tells encodings apart by their types, so that no change to a struct can pass unnoticed.
#pragma once

#include <algorithm>
#include <typeindex>

#include "base/wire.h"
#include "base/wire_names.h"

namespace needlepoint::wire {

// Spells out a type's structure, with the names of fields and values. Those of types are left out,
// as compilers spell them differently.
class LayoutText {
 public:
  template <typename T>
  void Add() {
    // A type that contains itself refers back to its depth.
    const auto outer = std::ranges::find(open_, std::type_index(typeid(T)));
    if (outer != open_.end()) {
      text_ += fmt::format("^{} ", outer - open_.begin());
      return;
    }
    open_.emplace_back(typeid(T));
    Spell(std::type_identity<T>());
    open_.pop_back();
  }

  const std::string& text() const { return text_; }

 private:
  // Stands in for an archive, to a class that lists its own members.
  struct Members {
    using is_loading = std::false_type;  // NOLINT(readability-identifier-naming): cereal's name.
    template <typename... Parts>
    void operator()(const Parts&... /*parts*/) {
      layout.Group<Parts...>("struct");
    }
    LayoutText& layout;
  };

  template <typename... Parts>
  void Group(std::string_view kind) {
    text_ += fmt::format("{}( ", kind);
    (Add<Parts>(), ...);
    text_ += ") ";
  }

  template <typename T>
  void Spell(std::type_identity<T> /*type*/) {
    if constexpr (std::is_enum_v<T>) {
      Group<std::underlying_type_t<T>>("enum");
      text_ += ValueNames<T>();
    } else if constexpr (std::is_arithmetic_v<T>) {
      text_ += fmt::format("{}{} ", std::is_integral_v<T> ? "int" : "real",
                           std::numeric_limits<T>::digits);
    } else if constexpr (std::is_same_v<T, std::string>) {
      Group<>("text");
    } else if constexpr (kIsList<T>) {
      Group<typename T::value_type>("list");
    } else if constexpr (std::is_class_v<T> && !std::is_aggregate_v<T>) {
      Members members{*this};
      T().serialize(members);
    } else {
      [this]<size_t... Index>(std::index_sequence<Index...>) {
        this->Group<boost::pfr::tuple_element_t<Index, T>...>("struct");
        ((text_ += fmt::format("{} ", FieldName<T, Index>())), ...);
      }
      (std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
    }
  }
  template <typename T>
  void Spell(std::type_identity<std::optional<T>> /*type*/) {
    Group<T>("optional");
  }
  template <typename... T>
  void Spell(std::type_identity<std::variant<T...>> /*type*/) {
    Group<T...>("variant");
  }
  template <typename Key, typename Mapped>
  void Spell(std::type_identity<std::map<Key, Mapped>> /*type*/) {
    Group<Key, Mapped>("map");
  }
  template <typename First, typename Second>
  void Spell(std::type_identity<std::pair<First, Second>> /*type*/) {
    Group<First, Second>("struct");
  }

  std::string text_;
  std::vector<std::type_index> open_;
};

// Changes when a field or an enum's value is added, removed, moved or renamed, or a field is given
// another type, at any depth. Raise `revision` when only a meaning changes.
template <typename T>
uint32_t LayoutOf(int revision) {
  LayoutText layout;
  layout.Add<T>();
  return static_cast<uint32_t>(Fingerprint(revision, layout.text()));
}

}  // namespace needlepoint::wire
