#include "dataflow/ledger.h"

#include <gtest/gtest.h>

namespace needlepoint::dataflow {
namespace {

using pipeline::Reading;

constexpr uint32_t kKeys = 1'000;

// Two switches that count by port, in so many cells that these keys share none.
class LedgerTest : public testing::Test {
 protected:
  // Lists the keys in [first, end), each with 10 packets and no rest.
  static pipeline::Section Listing(uint32_t first, uint32_t end, uint32_t more = 0) {
    pipeline::Section section{.more_entries = more, .withheld = more > 0 ? 10U : 0U};
    for (uint32_t key = first; key < end; ++key) section.entries.push_back({{key}, {10}, {0}});
    return section;
  }
  pipeline::Ask ScanOf(uint32_t s) const {
    return {.cutoff = 0, .except = ledger_.sources()[s].listed};
  }
  void Scan(uint32_t s, const pipeline::Section& section) { ledger_.Absorb(s, ScanOf(s), section); }
  void Settle(std::optional<int64_t> negligible = {}) {
    ledger_.Settle({false, false}, negligible);
  }

  // What is seen and unseen of the key.
  std::pair<uint64_t, uint64_t> EstimateOf(uint32_t key) {
    const KeyRecord& record = ledger_.Track({key});
    Settle();
    return {record.estimate.seen[0], record.estimate.unseen[0]};
  }
  static std::pair<uint64_t, uint64_t> Exactly(uint64_t count) { return {count, 0}; }

  const Topology topology_;
  const pipeline::Program program_{.secret = 0x243f6a8885a308d3,
                                   .tables = {{.keys = {{Field::kTcpDstPort}},
                                               .measures = {{}},
                                               .regions = {{.cells = 1U << 30}}}},
                                   .views = {{.regions = {0}}}};
  const ViewMap map_{program_, program_.views[0], topology_};
  Ledger ledger_{map_, 0, 2, Ceilings::For(kSecond)};
};

TEST_F(LedgerTest, KeysOfWholeViewsNeedNoRecord) {
  Scan(0, Listing(0, kKeys));
  Scan(1, Listing(kKeys / 2, kKeys));
  Settle();
  EXPECT_TRUE(ledger_.keys().empty());
  EXPECT_EQ(ledger_.table().size(), kKeys);
  EXPECT_EQ(EstimateOf(0), Exactly(10));
  EXPECT_EQ(EstimateOf(kKeys - 1), Exactly(20));
}

TEST_F(LedgerTest, NorDoThoseOfAViewListedInParts) {
  Scan(0, Listing(0, kKeys - 1, 1));
  Scan(0, Listing(kKeys - 1, kKeys));
  Scan(1, {});
  Settle();
  EXPECT_TRUE(ledger_.keys().empty());
  EXPECT_EQ(EstimateOf(0), Exactly(10));
  EXPECT_EQ(EstimateOf(kKeys - 1), Exactly(10));
}

TEST_F(LedgerTest, AListThatWasCutOffIsKeptInFull) {
  Scan(0, Listing(0, kKeys, 1));
  Scan(1, {});
  Settle();
  EXPECT_EQ(ledger_.keys().size(), kKeys);
  EXPECT_EQ(ledger_.sources()[0].listed.size(), kKeys);
  EXPECT_EQ(EstimateOf(0), Exactly(10));
  EXPECT_EQ(EstimateOf(kKeys).second, 10);
}

TEST_F(LedgerTest, AKeyThatMayHideInAnotherSwitchsRestGetsARecord) {
  pipeline::Section crowded = Listing(0, kKeys);
  crowded.entries[7].rest = {3};
  Scan(0, Listing(0, kKeys));
  Scan(1, crowded);
  Settle();
  ASSERT_EQ(ledger_.keys().size(), 1);
  EXPECT_EQ(EstimateOf(7), (std::pair<uint64_t, uint64_t>(20, 3)));
}

TEST_F(LedgerTest, OnlyNegligibleKeysGoWithoutARecordWhileASwitchWithholds) {
  Scan(0, Listing(0, kKeys));
  ledger_.Absorb(1, {.cutoff = 5}, {});
  Settle(15);
  EXPECT_TRUE(ledger_.keys().empty());
  Settle(14);
  EXPECT_EQ(ledger_.keys().size(), kKeys);
  EXPECT_EQ(EstimateOf(0), (std::pair<uint64_t, uint64_t>(10, 5)));
}

TEST_F(LedgerTest, ASwitchWithholdsNoMoreThanTheLargestEntryThatItLeftOut) {
  ledger_.Absorb(0, {.cutoff = 9}, {.entries = Listing(0, 1).entries, .largest_unlisted = 0});
  ledger_.Absorb(1, {.cutoff = 9}, {.entries = Listing(1, 2).entries, .largest_unlisted = 4});
  EXPECT_EQ(EstimateOf(1), Exactly(10));
  EXPECT_EQ(EstimateOf(0), std::pair(uint64_t{10}, uint64_t{4}));
}

TEST_F(LedgerTest, RepeatedAndLateAnswersCountOnce) {
  const pipeline::Ask probe{.probes = {{{1}, 0}, {{2}, 0}}};
  const Reading one{{1}, {10}, {0}};
  const Reading two{{2}, {10}, {0}};
  ledger_.Absorb(0, probe, {.keys = {one}, .probes_done = 1});
  for (int repeat = 0; repeat < 2; ++repeat) {
    ledger_.Absorb(0, {.cutoff = 0}, Listing(0, kKeys));
    ledger_.Absorb(1, {.cutoff = 0}, Listing(0, kKeys / 2, kKeys / 2));
  }
  Scan(1, Listing(kKeys / 2, kKeys));
  ledger_.Absorb(0, probe, {.keys = {one, two}, .probes_done = 2});
  for (const uint32_t key : {0U, 1U, 2U, kKeys - 1}) EXPECT_EQ(EstimateOf(key), Exactly(20)) << key;
}

TEST_F(LedgerTest, IgnoresWhatIsNotAKey) {
  Scan(0, {.entries = {{{1, 2}, {10}, {0}}}, .keys = {{}}, .spills = {{.key = {1, 2, 3}}}});
  Settle();
  EXPECT_EQ(ledger_.table().size(), 0);
}

}  // namespace
}  // namespace needlepoint::dataflow
