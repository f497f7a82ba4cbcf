#include <gmock/gmock.h>

#include "base/known_bug.h"
#include "control/test_support.h"
#include "delivery/alerts.h"

namespace needlepoint::delivery {
namespace {

class SharedKeysTest : public testing::Test {
 protected:
  // The first hosts are rows, and the next ones suspects. Returns the number of events.
  size_t Attack(uint32_t rows, uint32_t suspects = 0) {
    query::Result result = control::TestResult("q", ++window_, {}, {"0.0.0.0/0"});
    auto& suspected = result.suspects.emplace();
    result.suspects_over_threshold = result.suspects_complete = true;
    for (uint32_t i = 0; i < rows + suspects; ++i)
      (i < rows ? result.rows : suspected).push_back({Prefix::V4(i), 1});
    alerts_ = nlohmann::json(alerts_);
    const auto events = AdvanceAlerts(
        config_, "q", window_, ResultView::Parse(query::FormatResult(result)).value(), alerts_);
    for (const std::string& line : events) {
      EXPECT_LT(line.size(), 100'000);
      Json event = Json::parse(line);
      if (!event["key"].is_null()) known_[event["key"].dump()] = event["certainty"];
      for (const Json& key : event["keys"]) known_[key.dump()] = "certain";
      for (const Json& key : event["suspected_keys"]) known_[key.dump()] = "suspected";
    }
    return events.size();
  }

  size_t Known(const std::string& certainty) const {
    return std::ranges::count_if(known_, [&](const auto& key) { return key.second == certainty; });
  }

  Config config_;
  QueryAlerts alerts_;
  Window window_ = 0;
  std::map<std::string, std::string> known_;
};

TEST_F(SharedKeysTest, EventsNameEachVictimOfAWideAttackAndThenRest) {
  config_.alert_start_hold = 2 * config_.window_length;
  for (int i = 0; i < 3; ++i) Attack(6'000);
  EXPECT_EQ(Known("certain"), 6'000);
  EXPECT_EQ(Attack(6'000), 0);
  EXPECT_EQ(Attack(6'001), 1);
  EXPECT_EQ(Known("certain"), 6'001);
}

TEST_F(SharedKeysTest, ASuspectIsNamedAsSuchAndAgainOnceItIsARow) {
  Attack(1'200, 300);
  EXPECT_EQ(Known("certain"), 1'200);
  EXPECT_EQ(Known("suspected"), 300);
  Attack(1'500);
  EXPECT_EQ(Known("certain"), 1'500);
}

TEST_F(SharedKeysTest, TheFiringAlertSaysWhereTheyAre) {
  Attack(1'200);
  EXPECT_THAT(
      DescribeAlert(config_, "q", alerts_, "null", alerts_.by_key.at("null")),
      testing::HasSubstr(R"("shared_by":[{"ip.dst":"0.0.3.0/24"},{"ip.dst":"0.0.4.0/24"}])"));
}

TEST_F(SharedKeysTest, KnownBugEachVictimHasItsOwnAlert) {
  Attack(1'200);
  ASSERT_EQ(Known("certain"), 1'200);
  KNOWN_BUG(EXPECT_EQ(alerts_.by_key.size(), 1'200));
}

}  // namespace
}  // namespace needlepoint::delivery
