#include "delivery/steady_rows.h"

#include <gmock/gmock.h>

#include "base/dice.h"
#include "control/packed_record.h"
#include "control/test_support.h"

namespace needlepoint::delivery {
namespace {

query::Result RandomResult(Dice& dice, Window window, uint32_t victims) {
  query::Result result = control::TestResult(
      "q", window, {},
      dice.Percent(20) ? std::vector<std::string>{"0.0.0.0/28"} : std::vector<std::string>{});
  result.version = 1 + window / 70;
  result.columns = {{"ip.dst", Type::kAddress},
                    {"name", Type::kText},
                    {"n", Type::kNumber, true},
                    {"m", Type::kNumber, true}};
  if (window % 50 > 45) result.labels["note"] = R"("rows":[{)";
  if (!result.affected.empty()) result.suspects.emplace();
  result.suspects_over_threshold = result.suspects.has_value();
  for (uint32_t i = 0; i < victims; ++i) {
    const auto n = dice.Percent(2) ? dice.Below(900) : 90 + dice.Below(20);
    const query::Row row = {Prefix::V4(i), std::string(i % 7 == 0 ? R"(a\",}{:)" : "b"), n,
                            i % 5 == 0 ? -n : 0};
    if (dice.Percent(90)) result.rows.push_back(row);
    if (result.suspects && dice.Percent(50)) result.suspects->push_back(row);
  }
  if (dice.Percent(5)) result.rows.push_back(result.rows[dice.Below(result.rows.size())]);
  return result;
}

TEST(SteadyRowsTest, TheyChangeNoEventAndNoAlert) {
  const Config config;
  Dice dice(1);
  QueryAlerts whole;
  QueryAlerts split;
  size_t steady = 0;
  for (Window window = 1; window < 130; ++window) {
    const bool overflows = window > 120 && window < 125;
    const std::string line =
        query::FormatResult(RandomResult(dice, window, overflows ? 1'150 : 40));
    const SplitResult parts = SplitSteadyRows(config, window, line, split, {}).value();
    steady += parts.steady.size();
    ASSERT_EQ(AdvanceAlerts(config, "q", window, parts.rest, split, {}, nullptr, parts.steady),
              AdvanceAlerts(config, "q", window, ResultView::Parse(line).value(), whole));
    ASSERT_TRUE(split == whole) << window;
    ASSERT_TRUE(control::UnpackRecord<QueryAlerts>(PackAlerts(split)).value() == whole) << window;
  }
  EXPECT_GT(steady, 3'000);
}

TEST(SteadyRowsTest, AnyDamageToTheTextIsSafe) {
  const Config config;
  Dice dice(2);
  QueryAlerts alerts;
  const std::string line = query::FormatResult(RandomResult(dice, 1, 12));
  AdvanceAlerts(config, "q", 1, ResultView::Parse(line).value(), alerts);
  for (int turn = 0; turn < 1'000; ++turn) {
    std::string damaged = line;
    damaged[dice.Below(line.size())] = R"({}[],:"\-0)"[dice.Below(10)];
    if (dice.Percent(20)) damaged.resize(dice.Below(line.size()));
    const auto parts = SplitSteadyRows(config, 2, damaged, alerts, {});
    if (!parts.ok()) continue;
    for (const SteadyRow& row : parts->steady) {
      ASSERT_TRUE(Json::accept(row.values) && Json::accept(row.peak)) << damaged;
    }
  }
}

}  // namespace
}  // namespace needlepoint::delivery
