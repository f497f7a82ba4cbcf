// A map from a switch's index to what is known there.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace needlepoint::fetch {

// Most keys are seen at a few switches and some at all, and a run looks up every switch for each.
// So a short list is searched, and a longer one is indexed. Iterates in the order of insertion.
template <typename T>
class BySwitch {
 public:
  // Null if there is none.
  const T* Find(uint32_t s) const {
    if (!places_.empty()) {
      return s < places_.size() && places_[s] > 0 ? &entries_[places_[s] - 1].second : nullptr;
    }
    for (const auto& [index, value] : entries_) {
      if (index == s) return &value;
    }
    return nullptr;
  }
  T* Find(uint32_t s) { return const_cast<T*>(std::as_const(*this).Find(s)); }

  T ValueOr(uint32_t s, T otherwise) const {
    const T* found = Find(s);
    return found != nullptr ? *found : otherwise;
  }

  // The switch's value, which starts as T(initial...).
  template <typename... Initial>
  T& Get(uint32_t s, Initial... initial) {
    if (T* found = Find(s)) return *found;
    entries_.emplace_back(s, T(initial...));
    if (entries_.size() > kMaxSearched) {
      for (size_t i = places_.empty() ? 0 : entries_.size() - 1; i < entries_.size(); ++i) Index(i);
    }
    return entries_.back().second;
  }

  void Prefetch() const {
    PrefetchAt(entries_.data());
    PrefetchAt(places_.data());
  }

  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }

 private:
  static constexpr size_t kMaxSearched = 4;
  static constexpr size_t kIndexGrowth = 64;

  void Index(size_t i) {
    const uint32_t s = entries_[i].first;
    if (s >= places_.size()) places_.resize((s / kIndexGrowth + 1) * kIndexGrowth);
    places_[s] = static_cast<uint16_t>(i + 1);
  }

  std::vector<std::pair<uint32_t, T>> entries_;
  std::vector<uint16_t> places_;  // By switch: one past its place in `entries_`, or 0.
};

}  // namespace needlepoint::fetch
