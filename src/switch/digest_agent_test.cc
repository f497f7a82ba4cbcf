#include "switch/digest_agent.h"

#include <gmock/gmock.h>

namespace needlepoint::switches {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The threshold is 8,000, and windows last 3 s.
class DigestAgentTest : public testing::Test {
 protected:
  static constexpr uint32_t kNode = 5;

  void Watch() {
    request_.sent = now_;
    request_.expires = now_ + 9 * kSecond;
    agent_.Take(kNode, request_, now_, now_);
  }

  // The hosts that it tells of, given their counts at that time.
  std::vector<uint32_t> Tell(int64_t milliseconds, const std::map<uint32_t, uint64_t>& counts) {
    now_ = milliseconds * kMillisecond;
    if (agent_.NextAsks(now_) == nullptr) return {};
    const DigestAgent::Moment moment{milliseconds / 3'000,
                                     static_cast<double>(milliseconds % 3'000) / 3'000, now_, now_};
    const emulator::DigestFilter filter = agent_.FilterAt(moment.window, moment.progress);
    std::vector<program::Digest> digests;
    for (const auto& [host, count] : counts) {
      if (filter(0, {&host, 1}, count)) digests.push_back({.key = {host}, .counted = {count}});
    }
    auto chosen = agent_.Choose({digests}, moment);
    std::vector<uint32_t> hosts;
    for (const program::Digest& digest : chosen[kNode]) hosts.push_back(digest.key[0]);
    return hosts;
  }

  protocol::WatchCounts request_{
      .items = {{{.step = 10}, 8'000}}, .credit = 100, .gap = kMillisecond};
  DigestAgent agent_;
  Nanos now_ = 0;
};

TEST_F(DigestAgentTest, TellsOfAKeyEachTimeThatItHasDoubledOrPassedTheThreshold) {
  Watch();
  EXPECT_THAT(Tell(100, {{1, 3'000}, {2, 20}}), ElementsAre(1, 2));
  EXPECT_THAT(Tell(200, {{1, 6'000}, {2, 39}}), ElementsAre(1));
  EXPECT_THAT(Tell(300, {{1, 8'001}}), ElementsAre(1));
  EXPECT_THAT(Tell(400, {{1, 80'000}}), IsEmpty());
}

TEST_F(DigestAgentTest, KeepsQuietAboutKeysThatGoAtTheirUsualPaceUnlessTheyAreLarge) {
  Watch();
  Tell(2'900, {{1, 900}, {2, 900}, {3, 7'000}});
  EXPECT_THAT(Tell(4'000, {{1, 400}, {2, 700}, {3, 2'100}, {4, 15}}), ElementsAre(3, 2, 4));
}

TEST_F(DigestAgentTest, SendsNoMoreThanItsCreditUntilTheNodeHasHeardIt) {
  request_.credit = 4;
  request_.items[0].ask.followed = {{9}};
  Watch();
  EXPECT_THAT(Tell(100, {{1, 30}, {2, 20}, {3, 10}}), ElementsAre(1, 2));
  EXPECT_THAT(Tell(200, {{3, 10}, {9, 10}}), ElementsAre(9));
  EXPECT_THAT(Tell(300, {{9, 20}}), ElementsAre(9));
  Watch();
  EXPECT_THAT(Tell(2'000, {{9, 30}}), IsEmpty());
  request_.heard = 100 * kMillisecond;
  Watch();
  EXPECT_THAT(Tell(2'100, {{3, 10}, {9, 40}}), ElementsAre(9));
}

TEST_F(DigestAgentTest, SpreadsOutItsDigestsWithFollowedKeysFirst) {
  request_.credit = 2;
  request_.gap = 200 * kMillisecond;
  request_.items[0].ask.followed = {{9}};
  size_t sent = 0;
  for (uint64_t beat = 1; beat <= 100; ++beat) {
    request_.heard = now_;
    Watch();
    const std::vector<uint32_t> hosts = Tell(10 * beat, {{100 + beat, 200}, {9, 3 * beat}});
    EXPECT_THAT(hosts, testing::Each(9));
    sent += hosts.size();
  }
  EXPECT_EQ(sent, 6);
}

TEST_F(DigestAgentTest, StopsWhenTheRequestLapsesAndIgnoresAnOlderOne) {
  now_ = kSecond;
  Watch();
  agent_.Take(kNode, {.expires = 100 * kSecond, .gap = 1}, now_, now_);
  EXPECT_THAT(Tell(9'900, {{1, 500}}), ElementsAre(1));
  EXPECT_THAT(Tell(10'100, {{2, 500}}), IsEmpty());
  EXPECT_FALSE(agent_.Watches());
}

}  // namespace
}  // namespace needlepoint::switches
