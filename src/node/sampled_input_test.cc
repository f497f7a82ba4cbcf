#include "node/sampled_input.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace needlepoint::node {
namespace {

TEST(SampledInput, CountsNothingUntilEveryNodeCanReadItsAnswers) {
  deploy::ClusterFile file{.switches = {{.name = "exact"}, {.name = "sampled"}}};
  file.config.sampled_one_in["sampled"] = 100;
  const runtime::Cluster cluster{.config = file.config, .topology = file.MakeTopology()};
  std::unique_ptr<emulator::DataPlane> plane;
  const auto admit = [&](uint32_t id, uint32_t level) {
    return SampledInput::Open(file, file.switches[id])->Admit({.level = level}, cluster, id, plane);
  };
  EXPECT_EQ(admit(0, 2), absl::OkStatus());
  EXPECT_THAT(std::string(admit(1, 2).message()), testing::HasSubstr("finish the upgrade first"));
  EXPECT_EQ(plane, nullptr);
  EXPECT_EQ(admit(1, 3), absl::OkStatus());
  EXPECT_NE(plane, nullptr);
}

TEST(SampledInput, WaitsForTheLevelAndAsAMemberOnlyOnceItAnswersProbes) {
  deploy::ClusterFile file{.switches = {{.name = "exact"}, {.name = "sampled"}}};
  file.config.sampled_one_in["sampled"] = 100;
  plan::Members members{.level = 2};
  EXPECT_FALSE(AwaitsUpgrade(file, file.switches[0], members, false));
  EXPECT_TRUE(AwaitsUpgrade(file, file.switches[1], members, false));
  members.topology = file.MakeTopology();
  EXPECT_FALSE(AwaitsUpgrade(file, file.switches[1], members, false));
  EXPECT_TRUE(AwaitsUpgrade(file, file.switches[1], members, true));
  members.level = 3;
  EXPECT_FALSE(AwaitsUpgrade(file, file.switches[1], members, true));
}

}  // namespace
}  // namespace needlepoint::node
