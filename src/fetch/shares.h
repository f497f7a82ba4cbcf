// Splits a bound among switches, by how much traffic each has.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

namespace needlepoint::fetch {

class Shares {
 public:
  explicit Shares(size_t switches) : weights_(switches, 1.0 / static_cast<double>(switches)) {}

  void Weigh(const std::function<uint64_t(uint32_t)>& volume_at);

  // Cutoffs for those switches, which add up to at most `samples` in a region that samples by
  // `shift`.
  std::vector<uint64_t> Split(uint64_t samples, const std::vector<uint32_t>& among,
                              int shift) const;

 private:
  std::vector<double> weights_;
};

}  // namespace needlepoint::fetch
