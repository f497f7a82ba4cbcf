#include <gmock/gmock.h>

#include "emulator/preview.h"
#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using Keys = std::vector<program::Key>;
constexpr uint32_t kOtherHalf = 0x80000000;

// Destinations by source, in two regions. View 0 reads both, and view 1 only the second.
class SkipListTest : public testing::Test {
 protected:
  void Install(SwitchLimits limits = {}) {
    const program::Region region = {.cells = 8, .spill_quota = 1'000};
    program::Table table = DistinctBy({{Field::kIpSrc}}, {{Field::kIpDst}}, region);
    table.skip_entries = 8;
    table.route_field = Field::kIpSrc;
    table.routes = {{Prefix::All(false), 0}, {Prefix::V4(kOtherHalf).Truncated(1), 1}};
    table.regions.push_back(region);
    program::Program program = ProgramOf({table});
    program.views.push_back({1, 1, 0, {1}});
    plane_ = DataPlane::Create(limits, kTestWindow, kTestTopology, 0);
    ASSERT_EQ(plane_->Install(Placed(std::move(program), limits)), absl::OkStatus());
  }

  // In each region, host n is sent to by 10 n sources.
  void Run(uint32_t hosts = 3) {
    std::vector<Packet> packets;
    for (uint32_t host = 1; host <= hosts; ++host) {
      for (uint32_t source = 0; source < 10 * host; ++source) {
        for (const uint32_t half : {0U, kOtherHalf}) packets.push_back(TcpTo(host, half + source));
      }
    }
    snapshot_ = RunWindow(*plane_, window_++, packets);
  }

  program::Section Answer(const program::Ask& ask) {
    return snapshot_->Answer(ask).value_or(program::Section());
  }
  uint64_t Counted(uint64_t view) {
    return Answer({.view = view, .summary = true}).summary.value_or(program::Summary{}).packets;
  }

  Window window_ = 0;
  std::unique_ptr<DataPlane> plane_;
  std::unique_ptr<Snapshot> snapshot_;
};

TEST_F(SkipListTest, ASwitchThatSkipsIsSilentOnlyToAReaderThatKnowsItsList) {
  Install();
  Run();
  EXPECT_EQ(snapshot_->Answer({}), std::nullopt);
  plane_->Apply({.skips = Keys{{3}, {9}}});
  Run();
  const program::Skipped first = Answer({}).skipped.value();
  EXPECT_EQ(first.elements, 2);
  EXPECT_EQ(first.hits, 30);
  EXPECT_EQ(Answer({}).Tuples(), 1);
  EXPECT_EQ(snapshot_->Answer({.known_skips = first}), std::nullopt);
  plane_->Apply({.skips = Keys{{3}, {8}}});
  Run();
  EXPECT_TRUE(Answer({.known_skips = first}).skipped);
}

TEST_F(SkipListTest, AListLastsUntilItIsReplacedOrAddedTo) {
  Install();
  plane_->Apply({.tap = 1, .skips = Keys{{3}}});
  Run();
  plane_->Apply({.tap = 1});
  Run();
  EXPECT_EQ(Counted(1), 30);
  plane_->Apply({.tap = 1, .skips = Keys{{2}, {2}, {1, 1}}, .adds_skips = true});
  Run();
  EXPECT_EQ(Counted(1), 10);
  plane_->Apply({.tap = 1, .skips = Keys{}});
  Run();
  EXPECT_EQ(Counted(1), 60);
}

TEST_F(SkipListTest, AWideViewsListSparesANarrowerViewsRegion) {
  Install();
  plane_->Apply({.skips = Keys{{2}, {3}}});
  Run();
  EXPECT_EQ(Counted(0), 10 + 60);
  EXPECT_EQ(snapshot_->Answer({.view = 1}), std::nullopt);
  plane_->Apply({.tap = 1, .skips = Keys{{1}, {7}, {8}}});
  Run();
  EXPECT_EQ(Answer({}).skipped.value().elements, 3);
}

TEST_F(SkipListTest, AListIsWrittenWholeOrNotAtAll) {
  Install({.entry_writes_per_second = 2});
  Run();
  plane_->Apply({.skips = Keys{{1}, {2}, {3}, {4}, {5}, {6}, {7}}});
  Run();
  EXPECT_EQ(Counted(0), 120);
  plane_->Apply({.skips = Keys{{1}, {2}, {3}, {4}, {5}, {6}}});
  Run();
  EXPECT_EQ(Counted(0), 60);
}

TEST_F(SkipListTest, HotElementsComeFromSpillsAndHitCountersAlike) {
  Install();
  plane_->Apply({.tap = 1, .skips = Keys{{3}, {9}}});
  Run(5);
  const auto hot = [&](const program::HotElements& asked) {
    return Answer({.view = 1, .limit = 10, .hot = asked}).hot;
  };
  EXPECT_THAT(hot({15, 10, {{4}}}), ElementsAre(program::Key{5}, program::Key{3}, program::Key{2}));
  EXPECT_THAT(hot({15, 1}), ElementsAre(program::Key{5}));
  EXPECT_THAT(hot({50, 10}), IsEmpty());
}

TEST_F(SkipListTest, APreviewNamesElementsOnlyWhenPairsLeap) {
  Install();
  const auto sighted = [&](uint32_t sources) {
    plane_->Begin(window_++);
    const auto batch = std::make_unique<PacketBatch>();
    for (uint32_t source = 0; source < sources; ++source) batch->Add(0, TcpTo(7, source), "");
    plane_->Process(*batch);
    const program::Ask ask = {.limit = 5, .looks = {{.cutoff = 50, .for_elements = true}}};
    const program::Section section = plane_->Peek()->Answer(ask).value_or(program::Section{});
    plane_->Seal();
    return section.sightings.size();
  };
  EXPECT_EQ(sighted(100), 0);
  EXPECT_EQ(sighted(200), 0);
  EXPECT_EQ(sighted(500), 1);
}

TEST(SkipEntries, AreHeldToTheLimits) {
  program::Table table = DistinctBy({{Field::kIpSrc}}, {{Field::kIpDst}}, {});
  table.skip_entries = 101;
  program::Program program = ProgramOf({table});
  EXPECT_THAT(program::Place(program, {.exact_entries_per_stage = 100}).message(),
              testing::HasSubstr("exact_entries_per_stage"));
  EXPECT_THAT(program::Check(*Placed(program), {.register_read_bytes_per_second = 200}, kTestWindow)
                  .message(),
              testing::HasSubstr("register_read_bytes_per_second"));
}

}  // namespace
}  // namespace needlepoint::emulator
