#include "cli/backtest.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace needlepoint::cli {
namespace {

TEST(Backtest, AWindowWithoutADrainedSwitchIsNotQuiet) {
  const auto doubts = [](const char* result) { return DoubtsOfAlerting(api::Json::parse(result)); };
  EXPECT_THAT(doubts(R"({"rows": [], "affected": [], "drained": []})"), testing::IsEmpty());
  EXPECT_THAT(doubts(R"({"rows": [{"n": 1}], "drained": ["c"]})"), testing::IsEmpty());
  EXPECT_THAT(doubts(R"({"rows": [], "affected": [{"reason": "sampled"}], "drained": ["c"]})"),
              testing::ElementsAre("sampled", "switch_drained"));
}

}  // namespace
}  // namespace needlepoint::cli
