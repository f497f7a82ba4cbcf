#include "fetch/lookout.h"

#include <algorithm>

#include "program/key.h"
#include "program/sighted_focus.h"

namespace needlepoint::fetch {
namespace {

constexpr uint32_t kFirstSightings = 2;  // From each switch.

// Switches see the same flood, so each round asks only 2^kLookoutWideningBits times as many as the
// last.
constexpr int kLookoutWideningBits = 2;
constexpr int kMostRounds = 4;

}  // namespace

Lookout::Lookout(const program::Program& program,
                 std::span<const bounds::SplitQuery* const> queries, Window window,
                 std::vector<uint32_t> switches, Post post)
    : program_(program),
      window_(window),
      switches_(std::move(switches)),
      watches_(WatchesOf(program, queries, post)) {}

std::vector<std::pair<uint32_t, program::Ask>> Lookout::Next(int64_t room) {
  std::vector<std::pair<uint32_t, program::Ask>> asks;
  if (watches_.empty() || rounds_ == kMostRounds) return asks;
  program::Ask ask{.window = window_, .limit = kFirstSightings};
  for (const Watch& watch : watches_) ask.looks.push_back(watch.look);
  if (rounds_++ == 0) {
    for (const uint32_t s : switches_) asks.emplace_back(s, ask);
    return asks;
  }
  std::ranges::sort(withheld_);
  for (int64_t left = 1 << kLookoutWideningBits * (rounds_ - 2); left > 0 && !withheld_.empty();
       --left) {
    const auto [sightings, s] = withheld_.back();
    ask.limit = std::clamp<int64_t>(room / std::min(left, std::ssize(withheld_)) - 2, 0, sightings);
    if (ask.limit == 0) continue;
    withheld_.pop_back();
    room -= ask.limit + 2;
    asks.emplace_back(s, ask);
  }
  return asks;
}

void Lookout::Absorb(uint32_t switch_index, const program::Section& section) {
  for (const auto& [index, key] : section.sightings) {
    if (index >= watches_.size()) continue;
    Watch& watch = watches_[index];
    const program::Table& table = program_.tables[watch.view->table];
    const bool fits =
        key.size() == program::WordsOf(watch.look.for_elements ? table.elements : table.keys);
    if (fits && seen_.emplace(index, key).second) watch.look.known.push_back(key);
  }
  if (section.withheld) withheld_.emplace_back(section.withheld->entries, switch_index);
}

std::vector<program::Focus> Lookout::Focus() const {
  std::vector<program::Focus> all;
  for (const Watch& watch : watches_) {
    if (watch.look.known.empty()) continue;
    if (watch.look.for_elements) {
      std::vector<program::Key> skips = watch.look.known;
      skips.resize(std::min<size_t>(skips.size(), watch.most_elements / watch.look.parts));
      all.push_back({.tap = watch.view->tap, .skips = std::move(skips), .adds_skips = true});
      continue;
    }
    const std::vector<program::Operand>& from = program_.tables[watch.view->table].keys;
    for (const auto& [view, operands] : watch.targets) {
      program::Focus& focus = all.emplace_back(program::SightedFocus(view->tap));
      for (const program::Key& key : watch.look.known) {
        if (auto own = program::ConvertKey(from, key, program_.tables[view->table].keys, operands))
          focus.pins.push_back(*std::move(own));
      }
    }
  }
  return all;
}

}  // namespace needlepoint::fetch
