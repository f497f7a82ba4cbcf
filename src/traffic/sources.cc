#include "traffic/sources.h"

#include <algorithm>

#include "traffic/cascade.h"
#include "traffic/customers.h"
#include "traffic/hosts_inl.h"

namespace needlepoint::traffic {
namespace {

constexpr uint32_t kSourcesPerBlock = 2'000;  // Of its 4,096 addresses.

// Taking every 1/share-th rank of a law leaves a law with its count and offset scaled by `share`.
RankLaw VersionLaw(const NetworkSettings& settings, bool v6) {
  const double share = v6 ? kIpv6Share : 1 - kIpv6Share;
  return {static_cast<uint32_t>(settings.sources * share),
          std::max(1.0, settings.rank_offset * share)};
}

}  // namespace

Sources::Sources(uint64_t seed, const NetworkSettings& settings, bool v6)
    : v6_(v6), block_length_((v6 ? 48 : 32) - kHostBits), law_(VersionLaw(settings, v6)) {
  Random random(Key(seed, Topic::kSources, v6));
  ScatterBlocks(v6 ? *ParsePrefix("2400::/16") : Prefix::All(false), block_length_,
                v6 ? std::vector<Prefix>() : UnroutedPrefixes(),
                law_.count() / kSourcesPerBlock + 1, random, blocks_);
  random.Shuffle(blocks_);
  host_order_ = ClusteredOrder(kHostBits, random);
  block_count_ = Divisor(blocks_.size());
}

Prefix Sources::Address(uint32_t rank) const {
  return WholeSource(HWY_NAMESPACE::AddressOf(*this, rank)).First(v6_);
}

}  // namespace needlepoint::traffic
