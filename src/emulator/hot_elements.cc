#include "emulator/hot_elements.h"

#include <algorithm>

namespace needlepoint::emulator {
namespace {

// Where few spills are held each stands for many pairs, so one alone would make any element hot.
constexpr uint32_t kFewestSpills = 2;
// Far lighter elements are mostly benign. Any that are not show once the heavy ones are skipped.
constexpr double kLeastShareOfMost = 1.0 / 64;

uint64_t UnsampledHits(const SealedTable& table, uint32_t entry) {
  const uint32_t region = table.refinement().skips().entries()[entry].group;
  return table.skip_hits()[entry] << table.layout().regions[region].sample_shift;
}

// By their shares of the held spills, and by their hit counters.
PairsByElement PairsIn(const SealedTable& table, const program::View& view) {
  SpilledElements spilled;
  for (const uint32_t region : view.regions) {
    const Words held = table.SpillsOf(table.EntriesOf(region));
    const auto pairs = static_cast<double>(table.SpillsWanted(region)
                                           << table.layout().regions[region].sample_shift);
    for (const uint32_t serial : held)
      spilled.Add(table.TailOfSpill(serial), pairs / static_cast<double>(held.size()));
  }
  PairsByElement elements = spilled.Frequent();
  const SkipList& skips = table.refinement().skips();
  for (const SkipList::Run& run : skips.RunsOf(view)) {
    for (uint32_t i = run.first; i < run.end; ++i)
      elements[skips.entries()[i].element] += static_cast<double>(UnsampledHits(table, i));
  }
  return elements;
}

}  // namespace

void SpilledElements::Add(Words element, double pairs) {
  Evidence& evidence = elements_[program::Key(element.begin(), element.end())];
  ++evidence.spills;
  evidence.pairs += pairs;
}

PairsByElement SpilledElements::Frequent() const {
  double most = 0;
  for (const auto& [element, evidence] : elements_) most = std::max(most, evidence.pairs);
  PairsByElement frequent;
  for (const auto& [element, evidence] : elements_) {
    if (evidence.spills >= kFewestSpills && evidence.pairs >= kLeastShareOfMost * most)
      frequent.emplace(element, evidence.pairs);
  }
  return frequent;
}

std::optional<program::Skipped> SkippedIn(const SealedTable& table, const program::View& view) {
  const SkipList& skips = table.refinement().skips();
  program::Skipped skipped;
  for (const SkipList::Run& run : skips.RunsOf(view)) {
    skipped.elements = std::max(skipped.elements, run.end - run.first);
    skipped.hash = Mix(Mix(skipped.hash, skips.entries()[run.first].group), run.hash);
    for (uint32_t i = run.first; i < run.end; ++i) skipped.hits += UnsampledHits(table, i);
  }
  return skipped.elements > 0 ? std::optional(skipped) : std::nullopt;
}

std::vector<program::Key> HotElementsIn(const SealedTable& table, const program::View& view,
                                        const program::HotElements& asked) {
  PairsByElement all = PairsIn(table, view);
  for (const program::Key& element : asked.known) all.erase(element);
  std::vector<std::pair<double, program::Key>> hot;
  for (const auto& [element, pairs] : all) {
    if (pairs > static_cast<double>(asked.cutoff)) hot.emplace_back(pairs, element);
  }
  std::ranges::sort(hot, std::greater());
  std::vector<program::Key> elements(std::min<size_t>(hot.size(), asked.limit));
  for (size_t i = 0; i < elements.size(); ++i) elements[i] = std::move(hot[i].second);
  return elements;
}

}  // namespace needlepoint::emulator
