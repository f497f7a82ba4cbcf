// The sources of one IP version: from a rank in popularity to an address.
#pragma once

#include <cstdint>
#include <vector>

#include "packet/prefix.h"
#include "traffic/random.h"
#include "traffic/settings.h"

namespace needlepoint::traffic {

class Sources {
 public:
  Sources(uint64_t seed, const NetworkSettings& settings, bool v6);

  const RankLaw& law() const { return law_; }

  void Prefetch(uint32_t rank) const {
    __builtin_prefetch(&blocks_[rank % static_cast<uint32_t>(blocks_.size())]);
  }

  Prefix Address(uint32_t rank) const {
    const auto count = static_cast<uint32_t>(blocks_.size());
    const uint64_t block = blocks_[rank % count];
    const uint64_t host = host_order_[rank / count] ^ (block * kGoldenRatio >> (64 - kHostBits));
    const uint64_t high = block | host << (64 - kHostBits - block_length_);
    return {v6_, high, high * kGoldenRatio * v6_, static_cast<uint8_t>(32 + 96 * v6_)};
  }

 private:
  static constexpr int kHostBits = 12;

  bool v6_;
  int block_length_;
  RankLaw law_;
  std::vector<uint64_t> blocks_;
  std::vector<uint16_t> host_order_;
};

}  // namespace needlepoint::traffic
