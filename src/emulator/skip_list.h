// The elements that a distinct table leaves out in one window; see Table::skip_entries.
//
// A region skips what its narrowest views ask for, as a wider one's list could be too long for
// their bounds. Regions with the same narrowest views form a group, and share their entries.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "emulator/layout.h"

namespace needlepoint::emulator {

class SkipList {
 public:
  struct Wish {
    const program::View* view = nullptr;
    std::span<const program::Key> elements;
  };
  struct Entry {
    uint32_t group = 0;  // Its first region.
    program::Key element;
  };
  // One group's entries.
  struct Run {
    uint32_t first = 0;
    uint32_t end = 0;
    uint64_t hash = 0;  // Of its elements: the same at every switch that has the same.
  };

  SkipList() = default;
  // Takes a wish for each view of the table. The shortest go first, while the table has room.
  SkipList(const TableLayout& layout, std::vector<Wish> wishes);

  // By group, and then by element.
  const std::vector<Entry>& entries() const { return entries_; }

  // Those that are not empty, each once, in the order of the view's regions.
  std::vector<Run> RunsOf(const program::View& view) const;

  // The index of its entry. Needs a list that has entries.
  std::optional<uint32_t> Find(uint32_t region, Words element) const {
    const uint32_t group = group_of_[region];
    const auto found = by_hash_.find(HashOf(group, element));
    if (found == by_hash_.end()) return std::nullopt;
    const Entry& entry = entries_[found->second];
    if (entry.group != group || !std::ranges::equal(entry.element, element)) return std::nullopt;
    return found->second;
  }

  int64_t Bytes() const;

 private:
  uint64_t HashOf(uint32_t group, Words element) const {
    return HashWords(element, secret_) + group;
  }
  void Index();

  uint64_t secret_ = 0;
  std::vector<uint32_t> group_of_;  // By region.
  std::vector<Entry> entries_;
  absl::flat_hash_map<uint64_t, uint32_t> by_hash_;
  absl::flat_hash_map<uint32_t, Run> runs_;  // By group.
};

}  // namespace needlepoint::emulator
