// The lengths of one lane's packets: in their order, and how common each is.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace needlepoint {

// From `least` to `most`, both included.
struct LengthRange {
  bool Has(int64_t length) const { return length >= least && length <= most; }
  int64_t CountIn(std::span<const uint32_t> lengths) const {
    return std::ranges::count_if(lengths, [this](uint32_t length) { return Has(length); });
  }

  int64_t least = 0;
  int64_t most = 0;
};

class LaneLengths {
 public:
  // Gives its position, which counts from 0.
  int64_t Append(uint32_t length);
  // Only those that were appended since the last Forget.
  std::span<const uint32_t> Between(int64_t first, int64_t end) const;
  void Forget();

  void Count(uint32_t length);
  // Of the last few thousand that were counted, and one more that is in the range.
  double Share(LengthRange range) const;

 private:
  std::vector<uint32_t> in_order_;
  int64_t forgotten_ = 0;
  std::vector<uint32_t> first_;   // Most lanes of a flood have too few for a histogram.
  std::vector<uint16_t> counts_;  // By length, modulo its size.
  uint32_t total_ = 0;
};

}  // namespace needlepoint
