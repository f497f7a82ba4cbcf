#include "emulator/matcher.h"

#include <algorithm>
#include <bit>

namespace needlepoint::emulator {
namespace {

// The narrowest aligned part of the word that has all the test's bits.
WordPart PartFor(const WordTest& test) {
  for (const uint8_t bits : {8, 16}) {
    const auto shift = static_cast<uint8_t>(std::countr_zero(test.mask) % 32 / bits * bits);
    if (test.mask >> shift >> bits == 0) return {test.word, shift, bits};
  }
  return {test.word, 0, 32};
}

}  // namespace

uint32_t Matcher::AddMask(uint32_t depth) {
  depths_.push_back(depth);
  return depths_.size() - 1;
}

uint32_t Matcher::Test(const WordTest& test) {
  const auto [known, is_new] = known_tests_.try_emplace(test, masks());
  if (!is_new) return known->second;
  const WordPart wanted = PartFor(test);
  auto part = std::ranges::find_if(parts_, [&](const WordPart& one) {
    return one.word == wanted.word && one.shift == wanted.shift && one.bits == wanted.bits;
  });
  if (part == parts_.end()) part = parts_.insert(part, wanted);
  LaneTest& moved = part->tests.emplace_back(LaneTest{AddMask(0), test.mask >> wanted.shift});
  for (const auto [low, high] : test.ranges) {  // The mask leaves no bit below the part.
    const uint64_t least = (uint64_t{low} + (1U << wanted.shift) - 1) >> wanted.shift;
    const uint32_t most = std::min(high >> wanted.shift, moved.mask);
    if (least <= most) moved.ranges.push_back({static_cast<uint32_t>(least), most});
  }
  return moved.index;
}

uint32_t Matcher::Step(uint32_t a, uint32_t b, uint32_t flips) {
  if (flips == kNone && (a == b || a == kAll || b == kAll)) return a == kAll ? b : a;
  const auto [known, is_new] =
      known_steps_.try_emplace({std::min(a, b), std::max(a, b), flips}, masks());
  if (is_new)
    steps_.push_back(
        {a, b, flips, AddMask(1 + std::max({depths_[a], depths_[b], depths_[flips]}))});
  return known->second;
}

void Matcher::Finish() {
  std::ranges::stable_sort(steps_, {}, [&](const MaskStep& step) { return depths_[step.result]; });
  known_tests_.clear();
  known_steps_.clear();
}

}  // namespace needlepoint::emulator
