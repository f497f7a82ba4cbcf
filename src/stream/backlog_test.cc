// Nodes that are all behind at once, with many queries.
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class BacklogTest : public Rig {
 protected:
  static constexpr int kQueriesEach = 150;
  static constexpr int kMissed = 10;
  static constexpr int kOldest = 296;

  // Both nodes miss some windows, and each run then takes over a second.
  BacklogTest() {
    std::vector<plan::PlannedQuery> queries;
    queries.reserve(size_t{2} * kQueriesEach);
    for (int i = 0; i < 2 * kQueriesEach; ++i)
      queries.push_back(Query(fmt::format("q{:03}", i), i % 2));
    queries[kOldest].admission = -1;
    Publish(kFirst, queries);
    Launch(2, 1);
    time_.RunUntil(Close(kFirst) + kSecond);
    for (Host& host : hosts_) host.process->environment->Pause();
    time_.RunFor(kMissed * kWindow);
    switches_[0].slowness = 300 * kMillisecond;
    for (Host& host : hosts_) {
      host.runs = 0;
      host.process->environment->Resume();
    }
  }
};

TEST_F(BacklogTest, FewLateRunsAreUnderWayAtOnce) {
  time_.RunFor(kSecond);
  EXPECT_GT(hosts_[0].runs, kQueriesEach);
  EXPECT_LT(hosts_[0].runs, 2 * kQueriesEach);
}

TEST_F(BacklogTest, TheOldestQueryCatchesUpFirstWhateverItsName) {
  const std::string oldest = fmt::format("q{:03}", kOldest);
  time_.RunFor(3 * kWindow);
  EXPECT_GE(Results(oldest).size(), Results("q000").size());
  EXPECT_GT(Results(oldest).size(), Results("q298").size());
}

TEST_F(BacklogTest, EachNodeMakesUpOnlyItsOwnResults) {
  constexpr int kWindows = kMissed + 8;
  time_.RunUntil(Close(kFirst + kWindows) + 2 * kSecond);
  for (const char* query : {"q000", "q298", "q299"}) {
    const std::vector<Delivery> results = Results(query);
    ASSERT_EQ(results.size(), 1 + kWindows);
    for (const Delivery& result : results)
      EXPECT_TRUE(result.exact) << query << " " << result.window;
  }
  EXPECT_LT(hosts_[0].runs + hosts_[1].runs, 2 * kQueriesEach * kWindows * 21 / 20);
}

}  // namespace
}  // namespace needlepoint::stream
