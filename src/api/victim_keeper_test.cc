#include "api/victim_keeper.h"

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "api/protocol.h"
#include "delivery/log.h"
#include "past/limits.h"
#include "planner/test_planners.h"

namespace needlepoint::api {
namespace {

class VictimKeeperTest : public planner::PlannersTest {
 protected:
  void SetUp() override {
    Start();
    ASSERT_TRUE(Submit({.level = protocol::kRecordingLevel}).ok());
    time_.RunFor(5 * kLength);
    if (starts_at_once_) StartKeeper();
  }

  void StartKeeper() {
    int leader = 0;
    while (leader < 2 && !Node(leader).leadership().Leading()) ++leader;
    tokens_ = std::make_unique<control::TokenBook>(Node(leader).context());
    keeper_ = std::make_unique<VictimKeeper>(Node(leader), *tokens_);
  }

  void AddWriter(const std::string& team, const std::vector<std::string>& nets) {
    const control::Caller writer{team, std::string(64, team[0]), true, "team", team, nets};
    ASSERT_TRUE(Await<control::Token>([&](auto done) { tokens_->Add(writer, {}, done); }).ok());
  }

  void Alert(const std::string& query, const Json& labels, const Json& prefixes) {
    const Window window = time_.Now() / kLength;
    const Json event = {{"event", "start"}, {"id", std::to_string(window)},
                        {"query", query},   {"labels", labels},
                        {"key", nullptr},   {"prefixes", prefixes}};
    const store::Operation put = store::Put(delivery::kEventLog.keys.Key(window, query),
                                            delivery::EncodeEvents({Dump(event)}));
    ASSERT_TRUE(database_.Apply({.then = {put}}).ok());
    time_.RunFor(kLength);
  }

  // So many hosts from that /8. No two are neighbours.
  static Json Hosts(uint32_t net, uint32_t count) {
    Json hosts = Json::array();
    for (uint32_t i = 0; i < count; ++i)
      hosts.push_back(FormatPrefix(Prefix::V4(net << 24 | 2 * i)));
    return hosts;
  }

  std::vector<std::string> Kept() {
    sent_.clear();
    time_.RunFor(past::kVictimsPeriod);
    for (const protocol::Message& message : sent_) {
      if (const auto* keep = std::get_if<protocol::KeepRecorded>(&message)) return keep->nets;
    }
    return {};
  }

  ptrdiff_t KeptIn(const std::string& net) {
    return std::ranges::count_if(Kept(), [&](const auto& kept) { return kept.starts_with(net); });
  }

  bool starts_at_once_ = true;
  std::unique_ptr<control::TokenBook> tokens_;
  std::unique_ptr<VictimKeeper> keeper_;
};

TEST_F(VictimKeeperTest, TenantsAndTheirQueriesAndAlertsShareThePlaces) {
  AddWriter("a", {"all"});
  Alert("greedy", {{"team", "a"}, {"customer", "x"}}, Hosts(10, 3'000));
  EXPECT_EQ(KeptIn("10."), 1'024);
  Alert("greedy", {{"team", "a"}, {"customer", "x"}}, Hosts(11, 1'000));
  Alert("second", {{"team", "a"}, {"customer", "y"}}, Hosts(12, 1'000));
  Alert("other", {{"customer", "z"}}, Hosts(13, 1'000));
  EXPECT_THAT((std::vector{KeptIn("10."), KeptIn("11."), KeptIn("12."), KeptIn("13.")}),
              testing::ElementsAre(128, 128, 256, 512));
}

TEST_F(VictimKeeperTest, AVictimIsNarrowAndWithinItsTokensNets) {
  AddWriter("a", {"192.0.2.0/24"});
  Alert("limited", {{"team", "a"}}, {"192.0.2.7", "192.0.0.0/16", "203.0.113.9"});
  Alert("any", {{"team", "b"}}, {"10.0.0.0/15", "11.0.0.0/16", "2001::/16", "2a00:1::/32"});
  EXPECT_THAT(Kept(), testing::ElementsAre("11.0.0.0/16", "192.0.2.7/32", "2a00:1::/32"));
}

class LateVictimKeeperTest : public VictimKeeperTest {
 protected:
  LateVictimKeeperTest() { starts_at_once_ = false; }
};

TEST_F(LateVictimKeeperTest, KeepsTheVictimsOfEventsBeforeItsStartForTheRestOfTheirTime) {
  Alert("q", Json::object(), Json::array({"192.0.2.7"}));
  time_.RunFor(past::kVictimsLife / 2);
  StartKeeper();
  time_.RunFor(kLength);
  EXPECT_THAT(Kept(), testing::ElementsAre("192.0.2.7/32"));
  time_.RunFor(past::kVictimsLife / 2);
  EXPECT_THAT(Kept(), testing::IsEmpty());
}

}  // namespace
}  // namespace needlepoint::api
