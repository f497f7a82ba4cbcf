// Switches whose links take long over one pull from every stream node.
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class CongestionTest : public Rig {
 protected:
  static constexpr uint32_t kNodes = 16;

  void ExpectExactWhenARoundTakes(Nanos round) {
    std::vector<plan::PlannedQuery> queries;
    for (uint32_t owner = 0; owner < kNodes; ++owner) {
      queries.push_back(Query(fmt::format("q{:02}", owner), owner, 1));
    }
    Publish(kFirst, queries);
    Launch(kNodes, 50);
    time_.RunUntil(Close(kFirst + 1) - kSecond);
    for (FakeSwitch& fake : switches_) fake.time_per_pull = round / kNodes;
    for (const plan::PlannedQuery& query : queries) ExpectExact(query.name, 5, 2 * kWindow);
  }
};

TEST_F(CongestionTest, ResultsAreExactWhilePullsQueueForLessThanTheirLife) {
  ExpectExactWhenARoundTakes(700 * kMillisecond);
}

TEST_F(CongestionTest, KnownBugResultsAreExactWhileARoundTakesHalfAWindow) {
  ExpectExactWhenARoundTakes(kWindow / 2);
}

TEST_F(CongestionTest, LinksThatAreKnownToBeSlowSetOffNoTakeovers) {
  ExpectExactWhenARoundTakes(1'200 * kMillisecond);
  for (Host& host : hosts_) host.runs = 0;
  time_.RunFor(5 * kWindow);
  for (const Host& host : hosts_) EXPECT_EQ(host.runs, 5);
}

}  // namespace
}  // namespace needlepoint::stream
