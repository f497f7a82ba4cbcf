#include "stream/committer.h"

#include <random>

#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

using CommitterTest = Rig;

TEST_F(CommitterTest, ABacklogOfLargeResultsIsStoredInWindowOrder) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  std::vector<plan::PlannedQuery> queries;
  for (int i = 0; i < 12; ++i) {
    std::string& label = queries.emplace_back(Query(fmt::format("q{}", i), 0)).labels["bulk"];
    while (label.size() < 40'000) label += fmt::format("{:x}", random());
  }
  Publish(kFirst, queries);
  Launch(1, 4);
  time_.RunFor(kWindow + kSecond);
  hosts_[0].store_down = true;
  time_.RunFor(60 * kWindow);
  hosts_[0].store_down = false;
  time_.RunFor(2 * kWindow);

  std::vector<store::Entry> stored =
      database_.Apply({.then = {store::GetKeys(store::kResults.From(0))}})->entries[0];
  ASSERT_GE(stored.size(), 60 * queries.size());
  std::ranges::stable_sort(stored, {}, &store::Entry::modified);
  Window furthest = kFirst;
  for (const store::Entry& entry : stored) {
    const Window window = store::kResults.Parse(entry.key).value().window;
    furthest = std::max(furthest, window);
    ASSERT_LT(furthest - window, 10) << entry.key;
  }
}

TEST_F(CommitterTest, ACrowdedStoreGetsTheResultsThatKeepItsOldestWindowsFromBeingDeleted) {
  Publish(kFirst, {Query("ahead", 0), Query("behind", 1)});
  Launch(2, 4);
  time_.RunFor(kWindow + kSecond);
  for (Host& host : hosts_) host.store_down = true;
  time_.RunFor(60 * kWindow);
  hosts_[0].store_down = false;
  time_.RunFor(kWindow);
  for (Host& host : hosts_) {
    host.store_down = false;
    host.process->store->refuses = [](const store::Txn& txn) {
      return !txn.makes_room && !txn.then.empty() && store::kResults.Parse(txn.then[0].range.first);
    };
  }
  time_.RunFor(3 * kWindow);
  ASSERT_GT(Results("ahead").size(), 60);
  ASSERT_FALSE(Results("behind").empty());
  const Window last = Results("behind").back().window;
  EXPECT_GT(last, kFirst + 5);
  EXPECT_LT(last, kFirst + 30);  // No more, unless a planner deletes some.

  ASSERT_TRUE(database_.Apply({.then = {store::kFloor.Put(last + 1)}}).ok());
  time_.RunFor(3 * kWindow);
  const Window further = Results("behind").back().window;
  EXPECT_GT(further, last + 5);

  // Or unless it has swept, and found only plans to delete.
  ASSERT_TRUE(database_.Apply({.then = {store::kSwept.Put(further + 1)}}).ok());
  time_.RunFor(3 * kWindow);
  EXPECT_GT(Results("behind").back().window, further + 5);
  EXPECT_LT(Results("behind").back().window, further + 25);
}

}  // namespace
}  // namespace needlepoint::stream
