// Clusters in which some switches see only a sample of their packets.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/simulation.h"

namespace needlepoint::sim {
namespace {

TEST(SampledSwitches, KeepThePromisesThroughFaults) {
  spdlog::set_level(spdlog::level::off);
  Campaign campaign = SimulateMany(kFirstSampledSeed, 12 / kSanitizerSlowdown, 1);
  for (const auto& [seed, violations] : campaign.failures)
    ADD_FAILURE() << "simulate --replay " << seed << ": " << violations.at(0).what;
  EXPECT_GT(campaign.counters["results: sampled"], 0);
  EXPECT_GT(campaign.counters["takeovers and returns"], 0);
}

}  // namespace
}  // namespace needlepoint::sim
