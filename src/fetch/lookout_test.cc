#include "fetch/lookout.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "emulator/test_programs.h"
#include "fetch/testing/local_run.h"

namespace needlepoint::fetch {
namespace {

using program::Key;
using testing::IsEmpty;
using testing::UnorderedElementsAre;
using testing::UnorderedElementsAreArray;

constexpr uint32_t kLookoutSwitches = 8;
constexpr int64_t kThreshold = 800;
enum Tap : uint8_t { kOpens, kCloses, kAll, kOtherPort };

// One query leads from packets to port 80 and follows with resets. Two others count all packets and
// another port's, and have thresholds that nothing here comes near.
class LookoutTest : public testing::Test {
 protected:
  void Plan(uint32_t cells, uint32_t pins = 4'096) {
    std::vector tables(4, emulator::CountBy({{Field::kIpDst}}, {cells, pins, 1'000}));
    tables[kOpens].match = {{emulator::Equals(Field::kTcpDstPort, 80)}};
    tables[kCloses].match = {{emulator::Equals(Field::kTcpFlags, 4, 4)}};
    tables[kOtherPort].match = {{emulator::Equals(Field::kTcpDstPort, 22)}};
    program_ = emulator::Placed(emulator::ProgramOf(tables));
    const auto leaf = [](Tap tap, std::optional<bounds::Threshold> threshold) {
      return bounds::Leaf{.key_count = 1, .view = tap, .tap = tap, .threshold = threshold};
    };
    queries_ = {
        {.leaves = {leaf(kOpens, bounds::Threshold{0, kThreshold}), leaf(kCloses, std::nullopt)}},
        {.leaves = {leaf(kAll, bounds::Threshold{0, 1'000'000'000})}},
        {.leaves = {leaf(kOtherPort, bounds::Threshold{0, 1'000'000'000})}}};
    for (const bounds::SplitQuery& query : queries_) pointers_.push_back(&query);
  }

  // Every switch gets so many packets for each host, one host after another.
  void Count(const std::map<uint32_t, int>& packets, const std::vector<Key>& pins = {}) {
    previews_.clear();
    const auto batch = std::make_unique<PacketBatch>();
    for (uint32_t s = 0; s < kLookoutSwitches; ++s) {
      const auto plane =
          emulator::DataPlane::Create(limits_, emulator::kTestWindow, emulator::kTestTopology, 0);
      ASSERT_EQ(plane->Install(program_), absl::OkStatus());
      if (!pins_are_new_) plane->Apply({.tap = kOpens, .pins = pins});
      if (!usual_.empty()) emulator::RunWindow(*plane, -1, usual_);
      if (pins_are_new_) plane->Apply({.tap = kOpens, .pins = pins});
      plane->Begin(0);
      for (const auto& [host, count] : packets) {
        batch->size = count;
        std::fill_n(batch->packets.begin(), count, emulator::TcpTo(host));
        plane->Process(*batch);
      }
      previews_.push_back(plane->Peek());
    }
  }

  std::map<uint64_t, std::vector<Key>> Pins() {
    const LocalLook look = LookLocally(*program_, pointers_, 0, previews_);
    tuples_ = look.tuples;
    std::map<uint64_t, std::vector<Key>> pins;
    for (const program::Focus& focus : look.focus)
      std::ranges::copy(focus.pins, std::back_inserter(pins[focus.tap]));
    return pins;
  }

  std::vector<Packet> usual_;  // The window before.
  bool pins_are_new_ = false;
  SwitchLimits limits_;
  std::shared_ptr<const program::Program> program_;
  std::vector<bounds::SplitQuery> queries_;
  std::vector<const bounds::SplitQuery*> pointers_;
  std::vector<std::unique_ptr<emulator::Preview>> previews_;
  int64_t tuples_ = 0;
};

TEST_F(LookoutTest, PinsAHeavyKeyWhereverItIsCountedOrFollowed) {
  Plan(1'024);
  Count({{7, 400}, {8, 20}});
  auto pins = Pins();
  for (const Tap tap : {kOpens, kCloses, kAll})
    EXPECT_THAT(pins[tap], UnorderedElementsAre(Key{7}));
  EXPECT_THAT(pins[kOtherPort], IsEmpty());
}

TEST_F(LookoutTest, ReportsSmallerKeysOnlyWherePacketsHaveLeapt) {
  Plan(1'024);
  usual_.assign(40, emulator::TcpTo(1));
  Count({{1, 10}, {7, 30}});
  EXPECT_THAT(Pins(), IsEmpty());
  Count({{1, 10}, {7, 30}, {8, 30}, {9, 30}});
  EXPECT_THAT(Pins()[kOpens], UnorderedElementsAre(Key{7}, Key{8}, Key{9}));
}

TEST_F(LookoutTest, TakesNoTuplesWhenHeavyKeysArePinnedAlready) {
  Plan(1'024);
  Count({{7, 400}, {8, 20}}, {{7}});
  EXPECT_THAT(Pins(), IsEmpty());
  EXPECT_EQ(tuples_, 0);
}

// Another query has pinned it where it leads, and only there.
TEST_F(LookoutTest, AVictimThatIsPinnedAlreadyIsPinnedWhereItIsFollowed) {
  Plan(1'024);
  usual_.assign(1, emulator::TcpTo(7));
  Count({{7, 400}}, {{7}});
  EXPECT_THAT(Pins()[kCloses], UnorderedElementsAre(Key{7}));
}

TEST_F(LookoutTest, SoIsOneThatWasPinnedJustAsTheFloodBegan) {
  Plan(1'024);
  usual_.assign(1, emulator::TcpTo(7));
  pins_are_new_ = true;
  Count({{7, 400}, {8, 400}}, {{7}});
  EXPECT_THAT(Pins()[kCloses], UnorderedElementsAre(Key{7}, Key{8}));
}

TEST_F(LookoutTest, APinnedKeyThatStaysHeavyIsNotReportedAgain) {
  Plan(1'024);
  usual_.assign(250, emulator::TcpTo(7));
  Count({{7, 400}}, {{7}});
  EXPECT_THAT(Pins(), IsEmpty());
}

TEST_F(LookoutTest, FindsAKeyThatAHeavierOneKeepsOutOfItsCell) {
  Plan(1);
  Count({{7, 500}, {8, 200}, {9, 10}});
  EXPECT_THAT(Pins()[kOpens], UnorderedElementsAre(Key{7}, Key{8}));
}

TEST_F(LookoutTest, TakesAFloodFromOneSwitchAndNotFromEach) {
  Plan(1 << 14);
  std::map<uint32_t, int> flood;
  std::vector<Key> victims;
  for (uint32_t host = 1; host <= 100; ++host) {
    flood[host] = 150;
    victims.push_back({host});
  }
  Count(flood);
  EXPECT_THAT(Pins()[kCloses], UnorderedElementsAreArray(victims));
  EXPECT_LT(tuples_, 150);
}

TEST_F(LookoutTest, PostsDivideTheKeysOfALargeView) {
  Plan(4'096);
  std::map<uint32_t, int> flood;
  for (uint32_t host = 1; host <= 40; ++host) flood[host] = 150;
  Count(flood);
  std::map<Key, int> found;
  for (uint32_t post = 0; post < 3; ++post) {
    Lookout lookout(*program_, pointers_, 0, {0, 1, 2, 3, 4, 5, 6, 7}, {post, 3});
    for (auto asks = lookout.Next(1'000); !asks.empty(); asks = lookout.Next(1'000)) {
      for (const auto& [s, ask] : asks) {
        if (const auto section = previews_[s]->Answer(ask)) lookout.Absorb(s, *section);
      }
    }
    for (const program::Focus& focus : lookout.Focus()) {
      if (focus.tap != kOpens) continue;
      EXPECT_LT(focus.pins.size(), flood.size());
      for (const Key& key : focus.pins) ++found[key];
    }
  }
  EXPECT_EQ(found.size(), flood.size());
  EXPECT_THAT(found, testing::Each(testing::Pair(testing::_, 1)));
}

TEST_F(LookoutTest, ASwitchWithNoTimeToReadItsRegistersTwiceHasNoPreview) {
  Plan(1'024);
  limits_.register_read_bytes_per_second = program::UsageOf(*program_, limits_).bank_bytes / 2;
  Count({{7, 400}});
  EXPECT_EQ(previews_[0], nullptr);
}

}  // namespace
}  // namespace needlepoint::fetch
