#include "stream/pending_results.h"

#include "stream/test_rig.h"
#include "timekeeping/stored_time.h"

namespace needlepoint::stream {
namespace {

using PendingResultsTest = Rig;

TEST_F(PendingResultsTest, NewNodesGiveTheResultsThatLostOnesOwed) {
  Publish(kFirst, {Query("a", 0), Query("b", 1)});
  Launch(2, 3);
  time_.RunUntil(Close(kFirst + 2) + kSecond);
  for (Host& host : hosts_) host.process.reset();
  time_.RunUntil(Close(kFirst + 6) + kSecond);
  for (plan::Member& lost : members_.streams) lost.terms = {{0, kFirst + 7}};
  members_.streams.resize(4, {.terms = {{kFirst + 8}}});
  Publish(kFirst + 8, {Query("a", 2), Query("b", 3)});
  hosts_.resize(4);
  Boot(2);
  Boot(3);
  for (const char* query : {"a", "b"}) ExpectExact(query, 14, 8 * kWindow);
}

TEST_F(PendingResultsTest, AQueryThatIsFarBehindHoldsUpNoOther) {
  cluster_.config.budget = 2'000;
  Publish(kFirst, {Query("behind", 0, 100'000)});
  time_.RunFor(3 * kMaxOpenWindows * kWindow);
  const Window first = kFirst + 3 * kMaxOpenWindows + 2;
  plan::PlannedQuery added = Query("added", 1);
  added.first_window = first;
  Publish(first, {Query("behind", 0, 100'000), added});
  Launch(2, 4);
  time_.RunUntil(Close(first + 3) - kSecond / 10);
  EXPECT_LT(Results("behind").size(), kMaxOpenWindows);
  ASSERT_EQ(Results("added").size(), 3);
  for (const Delivery& result : Results("added")) EXPECT_LT(result.delay, kWindow);
}

TEST_F(PendingResultsTest, ABacklogThatBeginsAfterAnHourWithoutQueriesClears) {
  plan::PlannedQuery added = Query("added", 0);
  added.first_window = kFirst + 1'200;
  Publish(kFirst, {});
  Publish(added.first_window, {added});
  time_.RunUntil(Close(added.first_window + 2 * kMaxOpenWindows));
  Launch(1, 4);
  time_.RunFor(20 * kWindow);
  EXPECT_GE(Results("added").size(), 2 * kMaxOpenWindows + 20);
}

TEST_F(PendingResultsTest, ResultsHeldThroughAnOutageAreNotReplacedByEmptyOnes) {
  Publish(kFirst, {Query("a", 0)});
  Launch(4, 4);
  for (FakeSwitch& fake : switches_) fake.windows_held = 5;
  time_.RunFor(kWindow + kSecond);
  for (Host& host : hosts_) host.store_down = true;
  time_.RunFor(60 * kWindow);
  // The store is swamped when it returns, and the owner's turn comes late.
  for (Host& host : hosts_) host.store_down = &host == &hosts_.front();
  time_.RunFor(10 * kWindow);
  hosts_[0].store_down = false;
  ExpectExact("a", 75, 75 * kWindow);
}

TEST_F(PendingResultsTest, SuccessorsDoNotAllRunWhatWaitsBehindAnOwnersBacklog) {
  Publish(kFirst, {Query("a", 0)});
  Launch(4, 4);
  time_.RunFor(kWindow + kSecond);
  for (Host& host : hosts_) host.store_down = true;
  time_.RunFor(30 * kWindow);
  for (Host& host : hosts_) host.store_down = &host == &hosts_.front();
  time_.RunFor(3 * kWindow);
  for (Host& host : hosts_) host.runs = 0;
  time_.RunFor(10 * kWindow);
  // The owner, and the first in line in case that never reaches the store.
  EXPECT_EQ(std::ranges::count_if(hosts_, [](const Host& host) { return host.runs > 0; }), 2);
  hosts_[0].store_down = false;
  ExpectExact("a", 48, 48 * kWindow);
}

TEST_F(PendingResultsTest, CursorsAreReadSeldomForAsLongAsABacklogMayTake) {
  Publish(kFirst, {Query("a", 0)});
  Launch(4, 4);
  time_.RunFor(kWindow + kSecond);
  for (Host& host : hosts_) host.store_down = true;
  time_.RunFor(60 * kWindow);
  for (Host& host : hosts_) host.store_down = &host == &hosts_.front();
  time_.RunFor(20 * kWindow);
  int reads = 0;
  hosts_[1].process->store->refuses = [&](const store::Txn& txn) {
    for (const store::Operation& one : txn.then) reads += one.range.first == "cursors/a" ? 1 : 0;
    return false;
  };
  time_.RunFor(10 * kWindow);
  hosts_[1].process->store->refuses = nullptr;
  EXPECT_GT(reads, 0);
  EXPECT_LE(reads, 10);
  hosts_[0].store_down = false;
  ExpectExact("a", 95, 95 * kWindow);
}

// On a small host, etcd was seen to take 3,000 results a second. See
// journal/bugs/backlog-stalls.md.
TEST_F(PendingResultsTest, TheBacklogOfTwoThousandQueriesIsStoredInFiveWindows) {
  constexpr size_t kKeysPerQuery = 3'000 * (5 * kWindow / kSecond) / 2'000;
  Publish(kFirst, {Query("a", 0)});
  Launch(2, 4);
  time_.RunFor(kWindow + kSecond);
  for (Host& host : hosts_) host.store_down = true;
  time_.RunFor(90 * kWindow);
  for (Host& host : hosts_) host.store_down = false;
  ExpectExact("a", 95, 95 * kWindow);
  const auto stored = database_.Apply({.then = {store::GetKeys(store::kResults.From(0))}});
  EXPECT_LE(stored->entries[0].size(), kKeysPerQuery);
}

TEST_F(PendingResultsTest, AnOwnerThatDiesInAnOutageIsNotWaitedFor) {
  Publish(kFirst, {Query("a", 0)});
  Launch(4, 4);
  time_.RunFor(kWindow + kSecond);
  for (Host& host : hosts_) host.store_down = true;
  time_.RunFor(60 * kWindow);
  hosts_[0].process.reset();
  for (Host& host : hosts_) host.store_down = false;
  ExpectExact("a", 66, 66 * kWindow);
}

TEST_F(PendingResultsTest, WindowsThatNoSwitchHoldsCostNoQuestions) {
  constexpr int kMissed = 2'000;
  Publish(kFirst, {Query("a", 0)});
  time_.RunFor(kMissed * kWindow);
  Launch(2, 4);
  for (FakeSwitch& fake : switches_) fake.windows_held = 5;
  time_.RunUntil(Close(kFirst + kMissed + 2) + kSecond);
  const std::vector<Delivery> results = Results("a");
  ASSERT_EQ(results.size(), kMissed + 3);
  for (int i = 0; i < kMissed + 3; ++i) EXPECT_EQ(results[i].window, kFirst + i);
  EXPECT_EQ(results[kMissed / 2].missing, 4);
  EXPECT_TRUE(results[kMissed - 2].exact);
  EXPECT_LT(switches_[0].pulls, 100);
}

class LongStopTest : public PendingResultsTest {
 protected:
  static constexpr int kMissed = 5'000;

  void Restart(int switches_down) {
    Publish(kFirst, {Query("a", 0)});
    time_.RunFor(kMissed * kWindow);
    Launch(1, 4);
    for (FakeSwitch& fake : switches_) fake.windows_held = 5;
    for (int i = 0; i < switches_down; ++i) switches_[i].deaf_until = kNever;
  }

  void ExpectToCatchUp(int switches_down) {
    Restart(switches_down);
    time_.RunFor(4 * kWindow);
    const std::vector<Delivery> results = Results("a");
    ASSERT_GT(results.size(), kMissed);
    EXPECT_EQ(results.back().missing, switches_down);
    EXPECT_LT(hosts_[0].process->store->transactions(), kMissed / 20);
  }
};

TEST_F(LongStopTest, HoursThatNoSwitchHoldsTakeFewTransactions) {
  Restart(0);
  time_.RunFor(2 * kWindow);
  EXPECT_LT(hosts_[0].process->store->transactions(), kMissed / store::kMaxTxnOperations);
}

class LongQueryStopTest : public LongStopTest {
 protected:
  static constexpr Period kPeriod{20};

  // Gives the number of keys that its results take.
  size_t CatchUp(uint32_t level, int windows) {
    plan::PlannedQuery query = Query("long", 0);
    query.split.period = kPeriod;
    time_.RunFor(kMissed * kWindow);
    Launch(1, 4);
    members_.level = level;
    Publish(kFirst, {query});
    for (FakeSwitch& fake : switches_) fake.windows_held = 5;
    time_.RunFor(windows * kWindow);
    const std::vector<Delivery> results = Results("long");
    EXPECT_GE(results.size(), kMissed / kPeriod.windows);
    for (Window next = kPeriod.LastOf(kFirst); const Delivery& result : results) {
      EXPECT_EQ(result.window, std::exchange(next, next + kPeriod.windows));
    }
    return database_.Apply({.then = {store::Get(store::kResults.From(0))}})->entries[0].size();
  }
};

TEST_F(LongQueryStopTest, ItsMissedWindowsAreOneStretch) { EXPECT_LT(CatchUp(2, 4), 10); }

TEST_F(LongQueryStopTest, ItHasNoStretchWhileAnEarlierReleaseMayReadIt) {
  EXPECT_GE(CatchUp(1, 20), kMissed / kPeriod.windows);
}

TEST_F(LongStopTest, ResultsCatchUpThoughOneSwitchIsGone) { ExpectToCatchUp(1); }

TEST_F(LongStopTest, ResultsCatchUpThoughHalfOfTheSwitchesAreGone) { ExpectToCatchUp(2); }

// As a planner does that knows the time.
void StoreTime(store::MemoryDatabase& database, Nanos time) {
  ASSERT_TRUE(database.Apply({.then = {timekeeping::StoredTime{time}.Put()}}).ok());
}

TEST_F(LongStopTest, ResultsCatchUpThoughMostSwitchesAreDown) {
  StoreTime(database_, time_.Now() + kMissed * kWindow);
  ExpectToCatchUp(3);
}

// The node hears the same after a long stop as when it and one switch boot with clocks far ahead.
// The parameter says whether the time has really passed.
class TooFewClocksTest : public LongStopTest, public testing::WithParamInterface<bool> {};

TEST_P(TooFewClocksTest, ResultsWaitForMostSwitchesAndAreThenLive) {
  const Nanos error = GetParam() ? 0 : kMissed * kWindow;
  Publish(kFirst, {Query("a", 0)});
  time_.RunFor(kMissed * kWindow - error);
  hosts_.emplace_back().clock_error = error;
  Launch(1, 4);
  for (FakeSwitch& fake : switches_)
    fake = {.deaf_until = time_.Now() + 4 * kWindow, .windows_held = 5};
  switches_[3] = {.clock_error = error, .windows_held = 0};
  time_.RunFor(4 * kWindow);
  EXPECT_LE(Results("a").size(), 4);
  time_.RunFor(6 * kWindow);
  const std::vector<Delivery> results = Results("a");
  ASSERT_FALSE(results.empty());
  EXPECT_LT(Close(results.back().window), time_.Now());
  EXPECT_GE(Close(results.back().window + 2), time_.Now());
  EXPECT_EQ(results.back().missing, 1);
}

INSTANTIATE_TEST_SUITE_P(, TooFewClocksTest, testing::Bool());

// The parameters say whether the peer runs, and how many windows the switch that is up holds.
class MostSwitchesDownTest : public PendingResultsTest,
                             public testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(MostSwitchesDownTest, ResultsCatchUpWithoutThePeersHelp) {
  constexpr int kMissed = 500;
  const auto [peer_runs, windows_held] = GetParam();
  Publish(kFirst, {Query("a", 0)});
  time_.RunFor(kMissed * kWindow);
  StoreTime(database_, time_.Now());
  Launch(2, 4);
  if (!peer_runs) hosts_[1].process.reset();
  for (FakeSwitch& fake : switches_) fake.deaf_until = kNever;
  switches_[3] = {.windows_held = windows_held};
  time_.RunFor(10 * kWindow);
  const std::vector<Delivery> results = Results("a");
  ASSERT_GT(results.size(), kMissed);
  EXPECT_LT(results.back().delay, 2 * kWindow);
  EXPECT_EQ(results.back().missing, 3);
}

INSTANTIATE_TEST_SUITE_P(, MostSwitchesDownTest,
                         testing::Combine(testing::Bool(), testing::Values(5, 100)));

TEST_F(PendingResultsTest, ANodeThatHearsOneSwitchLeavesItsBacklogToAPeerThatHearsAll) {
  constexpr int kMissed = 80;
  Publish(kFirst, {Query("a", 0)});
  time_.RunFor(kMissed * kWindow);
  StoreTime(database_, time_.Now());
  Launch(2, 4);
  hosts_[0].lost_switches = {0, 1, 2};
  switches_[3].windows_held = 5;
  time_.RunFor(100 * kWindow);
  const std::vector<Delivery> results = Results("a");
  ASSERT_GT(results.size(), kMissed);
  EXPECT_EQ(results[kMissed / 2].missing, 1);
}

// Its `previous` may read windows that the switch still holds.
TEST_F(PendingResultsTest, ALateWindowWithEverySwitchDrainedIsRun) {
  plan::PlannedQuery query = Query("a", 0);
  query.split.leaves[0].lag = 1;
  Publish(kFirst, {query});
  unpublished_.back().drains = {{"drained", kFirst + 2, kFirst + 2}};
  time_.RunUntil(Close(kFirst + 5));
  cluster_.topology.switches = {{.name = "drained"}};
  Launch(1, 1);
  time_.RunFor(2 * kWindow);
  EXPECT_TRUE(Results("a").at(2).exact);
}

TEST_F(PendingResultsTest, NoResultIsRepeatedAcrossAChange) {
  plan::PlannedQuery expiring = Query("expiring", 0);
  expiring.last_window = kFirst + 199;
  Publish(kFirst, {Query("a", 0), expiring});
  Publish(kFirst + 300, {Query("a", 0)});
  unpublished_.back().drains = {{"drained", kFirst + 400, kFirst + 499}};
  Publish(kFirst + 600, {});
  Publish(kFirst + 700, {Query("a", 1)});
  time_.RunUntil(Close(kFirst + 5'000));
  cluster_.topology.switches = {{.name = "drained"}};
  Launch(2, 4);
  for (FakeSwitch& fake : switches_) fake.windows_held = 5;
  time_.RunUntil(Close(kFirst + 5'005) - kSecond / 10);
  EXPECT_EQ(Results("expiring").size(), 200);
  const std::vector<Delivery> results = Results("a");
  ASSERT_EQ(results.size(), 5'005 - 100);
  for (int i = 0; i < 4'890; ++i) {
    ASSERT_EQ(results[i].window, kFirst + (i < 600 ? i : i + 100));
    ASSERT_EQ(results[i].missing, i >= 400 && i < 500 ? 3 : 4) << i;
  }
  EXPECT_TRUE(results.back().exact);
  EXPECT_LT(database_.Apply({.then = {store::Get(store::kResults.From(0))}})->entries[0].size(),
            50);
}

}  // namespace
}  // namespace needlepoint::stream
