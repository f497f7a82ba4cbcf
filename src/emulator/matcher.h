// The tests and formulas of all tables, as flat lists for column_scan.h.
#pragma once

#include <map>
#include <vector>

#include "emulator/column_scan.h"

namespace needlepoint::emulator {

// Passes if a packet's word, under `mask`, lies in one of the ranges, which ascend and are
// disjoint.
struct WordTest {
  uint8_t word = kPresentWord;
  uint32_t mask = 0;
  std::vector<program::Test::Range> ranges;
  auto operator<=>(const WordTest&) const = default;
};

// Numbers the masks that a batch needs, each of which is computed once however often it is asked
// for.
class Matcher {
 public:
  // The first three masks, which the caller sets.
  static constexpr uint32_t kNone = 0;
  static constexpr uint32_t kAll = 1;
  static constexpr uint32_t kInBatch = 2;

  uint32_t Test(const WordTest& test);
  uint32_t Input() { return AddMask(0); }  // One more that the caller sets.
  uint32_t And(uint32_t a, uint32_t b) { return Step(a, b, kNone); }
  uint32_t Nand(uint32_t a, uint32_t b) { return Step(a, b, kAll); }
  uint32_t Or(uint32_t a, uint32_t b) { return a == kNone ? b : Step(Nand(a, a), b, a); }

  // Puts steps that wait for each other far apart. Nothing may be added afterwards.
  void Finish();

  size_t masks() const { return depths_.size(); }
  std::span<const WordPart> parts() const { return parts_; }
  std::span<const MaskStep> steps() const { return steps_; }

 private:
  uint32_t AddMask(uint32_t depth);
  uint32_t Step(uint32_t a, uint32_t b, uint32_t flips);

  std::vector<uint32_t> depths_ = {0, 0, 0};  // By mask: the longest chain of steps to it.
  std::vector<WordPart> parts_;
  std::vector<MaskStep> steps_;
  std::map<WordTest, uint32_t> known_tests_;
  std::map<std::array<uint32_t, 3>, uint32_t> known_steps_;
};

}  // namespace needlepoint::emulator
