#include "dataflow/parts.h"

#include <gtest/gtest.h>

#include "dataflow/local_run.h"
#include "dataflow/test_queries.h"
#include "packet/make_packet.h"
#include "pipeline/limits.h"

namespace needlepoint::dataflow {
namespace {

constexpr uint32_t kSwitches = 20;
constexpr uint32_t kRegions = 8;
constexpr uint32_t kVictims = 400;

uint32_t Victim(uint32_t number) { return number % kRegions << 24 | number; }

TEST(Parts, OnlyQueriesThatKeepRowsApartAreDivisible) {
  const auto divisible = [](const std::string& tail) {
    return IsDivisibleBy(SplitAtReduces("packets | reduce n = count() by ip.dst |" + tail), 0);
  };
  EXPECT_TRUE(divisible("filter n > 5 | map host = ip.dst"));
  EXPECT_FALSE(divisible("filter n > 5 | map n"));
  EXPECT_FALSE(divisible("top 3 by n"));
}

// Twenty switches that count by destination in eight regions. Two of them see most of a surge,
// whose victims are pinned.
class SurgeTest : public testing::Test {
 protected:
  void SetUp() override {
    auto query = std::make_shared<SplitQuery>(
        SplitAtReduces("packets | reduce n = count() by ip.dst | filter n > 100"));
    query->leaves[0] = {.key_count = 1, .view = 1, .tap = 2, .threshold = Threshold{0, 100}};
    auto program = std::make_shared<pipeline::Program>(
        pipeline::Program{.secret = 0x243f6a8885a308d3,
                          .tables = {{.match = {{}},
                                      .keys = {{Field::kIpDst}},
                                      .measures = {{}},
                                      .route_field = Field::kIpDst}},
                          .views = {{.id = 1, .tap = 2, .pin_quota = kVictims}}});
    for (uint32_t r = 0; r < kRegions; ++r) {
      program->tables[0].routes.push_back({Prefix::V4(r << 24).Truncated(8), r});
      program->tables[0].regions.push_back({.cells = 1 << 10, .pins = kVictims / kRegions});
      program->views[0].regions.push_back(r);
    }
    for (uint32_t victim = 0; victim < kVictims; ++victim)
      program->views[0].first_pins.push_back({Victim(victim)});
    ASSERT_EQ(pipeline::Place(*program, {}), absl::OkStatus());
    layout_ = {program, query};
    for (uint32_t s = 0; s < kSwitches; ++s) topology_.switches.push_back({fmt::format("s{}", s)});
    topology_.sites = {"site"};
    const auto batch = std::make_unique<PacketBatch>();
    for (uint32_t s = 0; s < kSwitches; ++s) {
      const auto plane = pipeline::DataPlane::Create({}, 3 * kSecond, topology_, s);
      ASSERT_EQ(plane->Install(program), absl::OkStatus());
      plane->Begin(0);
      for (uint32_t victim = 0; victim < kVictims; ++victim) {
        batch->size = s < 2 ? 80 : 8;
        const Prefix host = Prefix::V4(Victim(victim));
        std::fill_n(batch->packets.begin(), batch->size, MakeTcp({Prefix::V4(1), host}, 0x02));
        plane->Process(*batch);
      }
      snapshots_.push_back(plane->Seal());
    }
  }

  LocalOutcome Answer(int64_t budget, size_t helpers) {
    return RunLocally(
        {.topology = &topology_, .layouts = {layout_}},
        [&](uint32_t s, Window) { return snapshots_[s].get(); }, budget, budget, kVictims * 2,
        helpers);
  }

  Topology topology_;
  Layout layout_;
  std::vector<std::unique_ptr<pipeline::Snapshot>> snapshots_;
};

TEST_F(SurgeTest, ARunThatCannotBeExactNamesEveryVictimFromTheBusiestSwitches) {
  const Outcome outcome = Answer(4'000, 0).outcome;
  EXPECT_EQ(outcome.result.rows.size(), kVictims);
  EXPECT_TRUE(outcome.usage.throttled);
  EXPECT_LT(outcome.usage.tuples, kVictims * kSwitches / 3);
}

TEST_F(SurgeTest, PartsMakeItExact) {
  const LocalOutcome divided = Answer(4'000, kRegions);
  EXPECT_GT(divided.parts, 1);
  EXPECT_TRUE(divided.outcome.result.affected.empty());
  EXPECT_EQ(divided.outcome.result.rows, Answer(100'000, 0).outcome.result.rows);
}

TEST_F(SurgeTest, PartsNameAMissingSwitch) {
  snapshots_[7].reset();
  const query::Result result = Answer(4'000, kRegions).outcome.result;
  EXPECT_EQ(result.rows.size(), kVictims);
  ASSERT_FALSE(result.affected.empty());
  EXPECT_EQ(result.affected[0].switches, std::vector<std::string>{"s7"});
}

TEST(DivideRegions, EvensOutTheirWeights) {
  EXPECT_EQ(DivideRegions({1, 9, 3, 5}, 2), (std::vector<pipeline::Slices>{0b0010, 0b1101}));
}

}  // namespace
}  // namespace needlepoint::dataflow
