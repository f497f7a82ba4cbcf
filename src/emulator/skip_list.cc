#include "emulator/skip_list.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

namespace needlepoint::emulator {
namespace {

using Wishes = std::vector<const SkipList::Wish*>;

// By region, those of its narrowest views.
std::vector<Wishes> Heeded(size_t regions, const std::vector<SkipList::Wish>& wishes) {
  std::vector<Wishes> heeded(regions);
  for (const SkipList::Wish& wish : wishes) {
    const size_t width = wish.view->regions.size();
    for (const uint32_t region : wish.view->regions) {
      Wishes& own = heeded[region];
      if (!own.empty() && width < own[0]->view->regions.size()) own.clear();
      if (own.empty() || width == own[0]->view->regions.size()) own.push_back(&wish);
    }
  }
  return heeded;
}

}  // namespace

SkipList::SkipList(const TableLayout& layout, std::vector<Wish> wishes) : secret_(layout.secret) {
  std::ranges::stable_sort(wishes, {}, [](const Wish& wish) { return wish.elements.size(); });
  std::map<Wishes, uint32_t> groups;
  for (const Wishes& heeded : Heeded(layout.regions.size(), wishes))
    group_of_.push_back(groups.try_emplace(heeded, group_of_.size()).first->second);
  for (const Wish& wish : wishes) {
    for (const auto& [heeded, group] : groups) {
      if (std::ranges::count(heeded, &wish) == 0) continue;
      for (const program::Key& element : wish.elements) {
        if (entries_.size() == layout.table.skip_entries) break;
        if (by_hash_.try_emplace(HashOf(group, element)).second)
          entries_.push_back({group, element});
      }
    }
  }
  Index();
}

void SkipList::Index() {
  std::ranges::sort(entries_, {},
                    [](const Entry& one) { return std::tie(one.group, one.element); });
  for (uint32_t i = 0; i < entries_.size(); ++i) {
    const auto& [group, element] = entries_[i];
    by_hash_[HashOf(group, element)] = i;
    Run& run = runs_.try_emplace(group, Run{.first = i}).first->second;
    run.end = i + 1;
    run.hash = Mix(run.hash, HashWords(element, secret_));
  }
}

std::vector<SkipList::Run> SkipList::RunsOf(const program::View& view) const {
  std::vector<Run> runs;
  if (entries_.empty()) return runs;
  absl::flat_hash_set<uint32_t> seen;
  for (const uint32_t region : view.regions) {
    const auto run = runs_.find(group_of_[region]);
    if (run != runs_.end() && seen.insert(run->first).second) runs.push_back(run->second);
  }
  return runs;
}

int64_t SkipList::Bytes() const {
  return static_cast<int64_t>(std::span(entries_).size_bytes() + std::span(group_of_).size_bytes() +
                              by_hash_.capacity() * sizeof(*by_hash_.begin()));
}

}  // namespace needlepoint::emulator
