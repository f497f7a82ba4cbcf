#include <gmock/gmock.h>

#include <map>

#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

// Worker 0 has the first batch, and so owns the tables. The others then count in their copies.
class RowCopiesTest : public testing::Test {
 protected:
  static constexpr int kWorkers = 4;
  static constexpr uint32_t kHeavy = 1'000'000;

  void Start(const program::Table& table, std::vector<program::Key> pins = {}) {
    ASSERT_EQ(plane_->Install(Placed(ProgramOf({table}))), absl::OkStatus());
    plane_->Apply({0, std::move(pins)});
    plane_->Begin(0);
  }

  // A third go to kHeavy, and the rest to so many other hosts.
  void Send(int batches, uint32_t hosts, uint32_t bytes = 100) {
    for (int b = 0; b < batches; ++b, ++turn_) {
      for (batch_->Clear(); !batch_->Full();) {
        const uint64_t draw = Mix(turn_, batch_->size);
        const uint32_t host = draw % 3 == 0 ? kHeavy : (draw >> 32) % hosts;
        Packet packet = TcpTo(host, draw >> 8 & 0xfff);
        packet.SetBits(Field::kFrameLen, bytes);
        batch_->Add(0, packet, "");
        ++truth_[host];
      }
      plane_->Process(*batch_, turn_ % kWorkers);
    }
  }

  static program::Reading Probe(Snapshot& snapshot, uint32_t host) {
    return snapshot.Answer({.view = 0, .limit = 1, .probes = {{{host}, 0}}})
        .value_or(program::Section())
        .keys.at(0);
  }

  const std::unique_ptr<DataPlane> plane_ =
      DataPlane::Create({}, kTestWindow, kTestTopology, 0, kWorkers);
  const std::unique_ptr<PacketBatch> batch_ = std::make_unique<PacketBatch>();
  std::map<uint32_t, uint64_t> truth_;
  int turn_ = 0;
};

TEST_F(RowCopiesTest, PinsAreExactAndAHeavyKeyKeepsItsCell) {
  Start(CountBy({{Field::kIpDst}}, {.cells = 16, .pins = 100}), {{1}, {2}});
  for (Window window = 1; window < 3; ++window) {
    truth_.clear();
    Send(20, 500);
    plane_->Peek();
    Send(20, 500);
    const std::unique_ptr<Snapshot> snapshot = plane_->Seal();
    for (const uint32_t pinned : {1, 2})
      EXPECT_EQ(Probe(*snapshot, pinned).counted[0], truth_[pinned]);
    EXPECT_GT(Probe(*snapshot, kHeavy).counted[0], truth_[kHeavy] - 10);
    for (const auto& [host, packets] : truth_) {
      EXPECT_LE(Probe(*snapshot, host).counted[0], packets);
      EXPECT_GE(Probe(*snapshot, host).Most(0), packets);
    }
    plane_->Begin(window);
  }
}

TEST_F(RowCopiesTest, LargeSumsAddUp) {
  program::Table table = CountBy({{Field::kIpDst}}, {.cells = 1, .pins = 100});
  table.measures = {{.bits = 48}, {query::Fold::kSum, {Field::kFrameLen}, 60}};
  Start(table, {{0}});
  // The copies first fit in their words, and only their sum does not.
  for (const uint32_t bytes : {400'000, 2'000'000'000}) {
    truth_.clear();
    Send(8, 1, bytes);
    const std::unique_ptr<Snapshot> snapshot = plane_->Seal();
    for (const uint32_t host : {0U, kHeavy}) {
      const program::Reading reading = Probe(*snapshot, host);
      EXPECT_THAT(reading.counted, testing::ElementsAre(truth_[host], truth_[host] * bytes));
      EXPECT_EQ(reading.Most(1), truth_[host] * bytes);
    }
    plane_->Begin(1);
  }
}

TEST_F(RowCopiesTest, ADigestTellsOfAKeyThatNoWorkerAloneHasBroughtToTheStep) {
  Start(CountBy({{Field::kIpDst}}, {.cells = 64}));
  const program::DigestAsk ask{.step = 20'000};
  plane_->ReadDigests({&ask, 1});
  Send(28, 10);
  EXPECT_THAT(plane_->ReadDigests({&ask, 1}).at(0), testing::IsEmpty());
  for (const int batches : {12, 1, 1}) {
    Send(batches, 10);
    const std::vector<program::Digest> digests = plane_->ReadDigests({&ask, 1}).at(0);
    ASSERT_EQ(digests.size(), 1);
    EXPECT_NEAR(digests[0].counted[0], truth_[kHeavy], 5);
  }
}

TEST_F(RowCopiesTest, AThinnedTableCountsEveryPacketAndSpillsAllOfAPinnedKeysPairs) {
  Start(DistinctBy(
            {{Field::kIpDst}}, {{Field::kIpSrc}},
            {.cells = 1, .pins = 1, .spill_quota = 50'000, .cache_slots = 64, .thinning = 100}),
        {{kHeavy}});
  Send(20, 1);
  const std::unique_ptr<Snapshot> snapshot = plane_->Seal();
  EXPECT_EQ(Probe(*snapshot, 0).Most(0), truth_[0]);
  const program::Reading pinned = Probe(*snapshot, kHeavy);
  EXPECT_TRUE(pinned.whole);
  EXPECT_GT(pinned.spills, truth_[kHeavy] * 9 / 10);  // The cache is too small to drop more.
}

}  // namespace
}  // namespace needlepoint::emulator
