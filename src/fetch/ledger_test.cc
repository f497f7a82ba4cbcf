#include "fetch/ledger.h"

#include <gtest/gtest.h>

namespace needlepoint::fetch {
namespace {

using program::Reading;

constexpr uint32_t kKeys = 1'000;

// Two switches that count by port, in so many cells that these keys share none.
class LedgerTest : public testing::Test {
 protected:
  // Lists the keys in [first, end), each with 10 packets and no rest.
  static program::Section Listing(uint32_t first, uint32_t end, uint32_t more = 0) {
    program::Section section;
    if (more > 0) section.withheld = {.entries = more, .largest = 10};
    for (uint32_t key = first; key < end; ++key) section.entries.push_back({{key}, {10}, {0}});
    return section;
  }
  program::Ask ScanOf(uint32_t s) const {
    program::Ask ask;
    ledger_.AskForView(s, 0, ask);
    return ask;
  }
  void Scan(uint32_t s, const program::Section& section) { ledger_.Absorb(s, ScanOf(s), section); }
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
  const program::Program program_{.secret = 0x243f6a8885a308d3,
                                  .tables = {{.keys = {{Field::kTcpDstPort}},
                                              .measures = {{}},
                                              .regions = {{.cells = 1U << 30}}}},
                                  .views = {{.regions = {0}}}};
  const ViewMap map_{program_, program_.views[0], topology_};
  Ledger ledger_{map_, 0, 2, bounds::Ceilings::For(kSecond)};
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
  program::Section crowded = Listing(0, kKeys);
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

TEST_F(LedgerTest, ASwitchThatHasListedItsLastEntryWithholdsNothing) {
  ledger_.Absorb(0, {.cutoff = 9}, {.entries = Listing(0, 1).entries, .exhausted = true});
  ledger_.Absorb(1, {.cutoff = 9}, Listing(1, 2));
  EXPECT_EQ(EstimateOf(1), Exactly(10));
  EXPECT_EQ(EstimateOf(0), std::pair(uint64_t{10}, uint64_t{9}));
}

TEST_F(LedgerTest, ALaterScanNamesOnlyWhatItsEarlierCutoffDoesNotCover) {
  program::Ask first;
  ledger_.AskForCell(*ledger_.CellNamed({7}), 0, 50, first);
  ledger_.AskForView(0, 9, first);
  ledger_.Absorb(0, first, Listing(0, 3));
  ledger_.Absorb(0, {.probes = {{{4}, 0}}}, {.keys = {{{4}, {2}, {0}}}});
  const program::Ask next = ScanOf(0);
  EXPECT_EQ(next.listed_over, 9);
  EXPECT_EQ(next.except, std::vector<program::Key>{{4}});
  ASSERT_EQ(next.cell_cutoffs.size(), 1);
  EXPECT_EQ(next.cell_cutoffs[0].key, program::Key{7});
}

TEST_F(LedgerTest, RepeatedAndLateAnswersCountOnce) {
  const program::Ask probe{.probes = {{{1}, 0}, {{2}, 0}}};
  const Reading one{{1}, {10}, {0}};
  const Reading two{{2}, {10}, {0}};
  ledger_.Absorb(0, probe, {.withheld = {{.probes = 1}}, .keys = {one}});
  for (int repeat = 0; repeat < 2; ++repeat) {
    ledger_.Absorb(0, {.cutoff = 0}, Listing(0, kKeys));
    ledger_.Absorb(1, {.cutoff = 0}, Listing(0, kKeys / 2, kKeys / 2));
  }
  Scan(1, Listing(kKeys / 2, kKeys));
  ledger_.Absorb(0, probe, {.keys = {one, two}});
  for (const uint32_t key : {0U, 1U, 2U, kKeys - 1}) EXPECT_EQ(EstimateOf(key), Exactly(20)) << key;
}

TEST_F(LedgerTest, AFetchThatWasCutOffCountsAsFarAsItGot) {
  using program::Fetch;
  const auto holding = [](uint32_t key) {
    return Reading{{key}, {0}, {9}, /*pinned=*/false, 9, 9, /*whole=*/true};
  };
  Scan(1, {});
  ledger_.Absorb(0, {.probes = {{{1}, 0}, {{2}, 0}}}, {.keys = {holding(1), holding(2)}});
  const program::Ask ask{.fetches = {{Fetch::Of::kKey, {1}, 0, 9}, {Fetch::Of::kKey, {2}, 0, 9}}};
  ledger_.Absorb(
      0, ask,
      {.withheld = {{.fetches = 2, .resume_at = 2}}, .spills = {{0, {1}, {1}}, {1, {1}, {1}}}});
  EXPECT_EQ(ledger_.Track({1}).at.Find(0)->spills.Left(), 7);
  EXPECT_EQ(ledger_.Track({2}).at.Find(0)->spills.Left(), 9);
  EXPECT_EQ(EstimateOf(1), (std::pair<uint64_t, uint64_t>(2, 7)));
}

TEST_F(LedgerTest, IgnoresWhatIsNotAKey) {
  Scan(0, {.entries = {{{1, 2}, {10}, {0}}}, .keys = {{}}, .spills = {{.key = {1, 2, 3}}}});
  Settle();
  EXPECT_EQ(ledger_.table().size(), 0);
}

}  // namespace
}  // namespace needlepoint::fetch
