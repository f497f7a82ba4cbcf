#include "fetch/skipper.h"

#include <gmock/gmock.h>

#include "emulator/test_programs.h"

namespace needlepoint::fetch {
namespace {

using program::Key;
using program::Skipped;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;

constexpr int64_t kQuiet = 100;
constexpr uint32_t kCells = 10;
constexpr uint64_t kCalmPairs = 20;  // At each switch.

program::Program SkippingProgram() {
  program::Table table =
      emulator::DistinctBy({{Field::kIpSrc}}, {{Field::kIpDst}}, {.cells = kCells});
  table.skip_entries = 1'000;
  return emulator::ProgramOf({table});
}

class SkipperTest : public testing::Test {
 protected:
  void Hear(uint64_t pairs, std::optional<Skipped> skipped = std::nullopt) {
    const program::Section section = {.summary = {{.cell_volume = pairs}}, .skipped = skipped};
    for (const uint32_t s : switches_) skipper_.Absorb(s, {}, section);
  }

  // Each switch that is asked names its own index. Returns how many were.
  int Seek() {
    RoundBuilder builder(switches_.size(), 10'000, false);
    skipper_.Seek(kQuiet, switches_, builder.Among(switches_));
    const Round round = std::move(builder).Finish();
    int asked = 0;
    for (uint32_t s = 0; s < round.asks.size(); ++s) {
      for (const program::Ask& ask : round.asks[s]) {
        skipper_.Absorb(s, ask, {.hot = {{s}}});
        ++asked;
      }
    }
    return asked;
  }

  program::Focus Focus() const {
    program::Focus focus;
    skipper_.AddTo(focus, kQuiet, switches_);
    return focus;
  }

  const std::vector<uint32_t> switches_ = {0, 1, 2};
  const program::Program program_ = SkippingProgram();
  const ViewMap map_{program_, program_.views[0], emulator::kTestTopology};
  program::Ask blank_;
  Skipper skipper_{map_, blank_, switches_.size(), {.calm_load = 3.0 * kCalmPairs / kCells}};
};

TEST_F(SkipperTest, EachDifferentListCountsOnce) {
  Hear(kCalmPairs, Skipped{.elements = 5, .hash = 1});
  EXPECT_EQ(skipper_.Uncounted(), 5);
  skipper_.Absorb(2, blank_, {.skipped = {{.elements = 7, .hash = 2}}});
  EXPECT_EQ(skipper_.Uncounted(), 12);
  EXPECT_TRUE(skipper_.Seeks(kQuiet, switches_));
}

TEST_F(SkipperTest, SilenceToAnotherReadersAskMayHideTheListThatItNamed) {
  skipper_.Absorb(0, {.known_skips = {{.elements = 5, .hash = 1}}}, {});
  EXPECT_EQ(skipper_.Uncounted(), 5);
}

// A view keeps its id when a new plan takes its table's skip entries away.
TEST_F(SkipperTest, ASwitchThatMissedAPlanMaySkipThoughTheTableCannot) {
  program::Program program = program_;
  program.tables[0].skip_entries = 0;
  const ViewMap map(program, program.views[0], emulator::kTestTopology);
  Skipper skipper(map, blank_, switches_.size(), {});
  EXPECT_TRUE(skipper.Absorb(1, {}, {.skipped = {{.elements = 3, .hash = 7}}}));
  EXPECT_EQ(skipper.Uncounted(), 3);
}

TEST_F(SkipperTest, CalmCellsCallForNoSearch) {
  Hear(kCalmPairs);
  EXPECT_EQ(Seek(), 0);
  EXPECT_EQ(Focus().skips, std::nullopt);
}

TEST_F(SkipperTest, OnlyASearchThatEndedReplacesTheList) {
  Hear(50 * kCalmPairs);
  EXPECT_EQ(Seek(), 2);
  EXPECT_TRUE(Focus().adds_skips);
  EXPECT_EQ(Seek(), 1);
  EXPECT_EQ(Seek(), 0);
  EXPECT_FALSE(Focus().adds_skips);
  EXPECT_THAT(Focus().skips, Optional(ElementsAre(Key{0}, Key{1}, Key{2})));
  EXPECT_TRUE(skipper_.Learn(kQuiet, false).flooded);
}

TEST_F(SkipperTest, AListStaysWhileItsHitsWouldFloodTheCells) {
  Hear(kCalmPairs, Skipped{.elements = 5, .hash = 1, .hits = 50 * kCalmPairs});
  EXPECT_EQ(Seek(), 0);
  EXPECT_EQ(Focus().skips, std::nullopt);
  Hear(kCalmPairs, Skipped{.elements = 5, .hash = 1, .hits = kCalmPairs / 2});
  EXPECT_THAT(Focus().skips, Optional(IsEmpty()));
}

}  // namespace
}  // namespace needlepoint::fetch
