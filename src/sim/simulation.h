// Runs a whole cluster through one seed's traffic, changes and faults, and checks its promises.
#pragma once

#include "sim/checkers.h"

namespace needlepoint::sim {

struct Run {
  std::vector<Violation> violations;
  Counters counters;
  uint64_t digest = 0;             // Of every commit and its time: equal for equal runs.
  uint64_t drawn = 0;              // A digest of the cluster, the traffic and the faults alone.
  std::vector<std::string> story;  // The cluster, the faults, the changes and the results.
};

// From this seed on, queries have windows of their own and look far back.
inline constexpr uint64_t kFirstSeedToSpanTime = 1'000'000;

// From this one on, switches are also drained, results leave the store for the planners' archives,
// and the checks are stricter.
inline constexpr uint64_t kFirstMixedSeed = 2'000'000;

// From this one on, switches also seal up to 2.5 s late. That excuses no result from being exact.
inline constexpr uint64_t kFirstSlowSeed = 3'000'000;

// From this one on, every other switch sees only a sample. The checks are those of the first seeds.
inline constexpr uint64_t kFirstSampledSeed = 4'000'000;

// Falsifies what the clients saw, to test a check.
using Doctor = std::function<void(History&)>;

// `mixed_level` is the protocol level of the mixed seeds, by default the build's.
Run Simulate(uint64_t seed, const Tamper& tamper = nullptr, const Doctor& doctor = nullptr,
             std::optional<uint32_t> mixed_level = std::nullopt);

struct Campaign {
  std::map<uint64_t, std::vector<Violation>> failures;  // By seed.
  Counters counters;
};

Campaign SimulateMany(uint64_t first_seed, size_t seeds, size_t threads,
                      const Tamper& tamper = nullptr,
                      std::optional<uint32_t> mixed_level = std::nullopt);

}  // namespace needlepoint::sim
