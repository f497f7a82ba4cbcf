#include "cli/roll_up.h"

#include <gmock/gmock.h>

#include <random>

#include "base/time_format.h"
#include "cli/result_text.h"

namespace needlepoint::cli {
namespace {

using Json = RollUp::Json;
using testing::HasSubstr;

constexpr Nanos kWindow = 3 * kSecond;
constexpr Window kFirst = 599'715'200;  // It begins a minute.

std::string Line(Window window, const Json& rows, const Json& affected = Json::array(),
                 const Json& more = Json::object()) {
  Json result = {{"query", "q"},
                 {"version", 1},
                 {"window", window},
                 {"start", FormatInstant(window * kWindow)},
                 {"labels", Json::object()},
                 {"keys", {"k"}},
                 {"rows", rows},
                 {"affected", affected}};
  result.update(more);
  return result.dump();
}

Json Row(int key, int64_t n) { return {{"k", key}, {"n", n}}; }

std::vector<Json> Steps(RollUp& roll_up, const std::vector<std::string>& lines) {
  std::vector<Json> steps;
  for (const std::string& line : lines) {
    const std::vector<Json> ended = roll_up.Add(line).value();
    steps.insert(steps.end(), ended.begin(), ended.end());
  }
  return steps;
}

// As a client reads a result. A key that is no row has 0.
std::pair<int64_t, int64_t> Told(const Json& result, int key) {
  const delivery::ResultView view = delivery::ResultView::Of(result).value();
  if (const std::optional<Json> doubt = view.Covering({{"k", key}})) {
    const Json& range = (*doubt)["bounds"]["n"];
    return {range[0].is_null() ? INT64_MIN : range[0].get<int64_t>(),
            range[1].is_null() ? INT64_MAX : range[1].get<int64_t>()};
  }
  for (const Json& row : view.rows()) {
    if (row["k"] == key) return {row["n"], row["n"]};
  }
  return {0, 0};
}

TEST(RollUp, AddsUpOnlyWholeSteps) {
  RollUp roll_up(2 * kWindow, std::nullopt);
  const std::vector<Json> steps = Steps(
      roll_up, {Line(kFirst - 1, Json::array({Row(1, 100)})),
                Line(kFirst, Json::array({Row(1, 5), Row(2, 1)})),
                Line(kFirst + 1, Json::array({Row(1, 6)}), Json::array(), {{"drained", {"s"}}}),
                Line(kFirst + 2, Json::array({Row(1, 100)}))});
  ASSERT_EQ(steps.size(), 1);
  EXPECT_EQ(steps[0], Json::parse(R"({"query":"q","version":1,"window":599715201,
      "start":"2027-01-05T10:40:00Z","seconds":6,"status":"exact","labels":{},"keys":["k"],
      "rows":[{"k":1,"n":11},{"k":2,"n":1}],"affected":[],"drained":["s"]})"));
  EXPECT_EQ(roll_up.Finish(), std::nullopt);
}

TEST(RollUp, AKeyInDoubtMayHaveMoreRowsUnlessTheQueryRulesThatOut) {
  const Json affected = Json::array({{{"keys", {{"k", 1}}}, {"bounds", {{"n", {5, 9}}}}}});
  const auto told = [&](bool keys_repeat, const Json& rows) {
    RollUp roll_up(kWindow, std::nullopt, {},
                   [=](int64_t, Window) { return api::StepRules{.keys_repeat = keys_repeat}; });
    return Told(Steps(roll_up, {Line(kFirst, rows, affected)}).at(0), 1);
  };
  EXPECT_THAT(told(false, Json::array({Row(1, 5)})), testing::Pair(5, 9));
  EXPECT_THAT(told(true, Json::array({Row(1, 5)})), testing::Pair(5, INT64_MAX));
  EXPECT_THAT(told(false, Json::array({Row(1, 5), Row(1, 6)})), testing::Pair(10, INT64_MAX));
}

TEST(RollUp, RefusesAQueryWithNoSum) {
  RollUp roll_up(kWindow, std::nullopt, {}, [](int64_t, Window) { return api::StepRules{{"n"}}; });
  EXPECT_THAT(roll_up.Add(Line(kFirst, Json::array({Row(1, 1)}))).status().ToString(),
              HasSubstr("`n` is not known to be one"));
}

TEST(RollUp, ALongWindowIsOneTerm) {
  const auto minute = [](int index, int64_t n) {
    const Window first = kFirst + Window{20} * index;
    return Line(first + 19, Json::array({Row(1, n)}), Json::array(),
                {{"start", FormatInstant(first * kWindow)}, {"seconds", 60}});
  };
  RollUp roll_up(120 * kSecond, std::nullopt);
  const std::vector<Json> steps = Steps(roll_up, {minute(0, 1), minute(1, 2)});
  ASSERT_EQ(steps.size(), 1);
  EXPECT_EQ(steps[0]["window"], kFirst + 39);
  EXPECT_EQ(steps[0]["rows"], Json::array({Row(1, 3)}));
  EXPECT_THAT(RollUp(90 * kSecond, 95).Add(minute(0, 1)).status().ToString(),
              HasSubstr("multiple of the query's window, 1m"));
}

TEST(RollUp, ThePercentileGoesByTheNearestRank) {
  for (const auto& [percent, expected] : {std::pair{95.0, 19}, {95.1, 20}, {100, 20}, {0.1, 1}}) {
    RollUp roll_up(kWindow, percent);
    for (int i = 0; i < 20; ++i)
      ASSERT_TRUE(roll_up.Add(Line(kFirst + i, Json::array({Row(1, (i * 7) % 20 + 1)})))->empty());
    const Json result = roll_up.Finish().value_or(Json());
    EXPECT_EQ(result["rows"], Json::array({Row(1, expected)})) << percent;
    EXPECT_EQ(result["status"], "exact");
    EXPECT_THAT(ResultText(result), HasSubstr("of 20 steps of 3 s"));
  }
}

TEST(RollUp, SamplesAndSumsThatAreTooLargeAreNeverExact) {
  RollUp roll_up(2 * kWindow, std::nullopt);
  const Json huge = Json::array({Row(1, INT64_MAX - 1)});
  const Json sampled = {{"sampled", {{"chance", 0.25}}}};
  const std::vector<Json> steps =
      Steps(roll_up, {Line(kFirst, huge), Line(kFirst + 1, huge),
                      Line(kFirst + 2, Json::array(), Json::array(), sampled),
                      Line(kFirst + 3, Json::array(), Json::array(), sampled)});
  EXPECT_EQ(Told(steps.at(0), 1).second, INT64_MAX);
  EXPECT_EQ(steps[0]["affected"][0]["reason"], "overflow");
  EXPECT_EQ(steps.at(1)["status"], "degraded");
  EXPECT_THAT(ResultText(steps[1]), HasSubstr("chance of at most 0.5"));
}

TEST(RollUp, RefusesWhatItCannotAddUp) {
  const auto refusal = [](const std::string& second) {
    RollUp roll_up(kWindow, std::nullopt);
    EXPECT_TRUE(roll_up.Add(Line(kFirst, Json::array({Row(1, 1)}))).ok());
    return roll_up.Add(second).status().ToString();
  };
  EXPECT_THAT(refusal(Line(kFirst + 1, Json::array({{{"k", 1}}}))), HasSubstr("no values"));
  EXPECT_THAT(refusal(Line(kFirst + 1, Json::array({{{"k", 1}, {"m", 1}}}))), HasSubstr("an edit"));
  EXPECT_THAT(refusal(Line(kFirst + 1, Json::array(), Json::array(), {{"keys", {"j"}}})),
              HasSubstr("an edit"));
  EXPECT_THAT(refusal("{}"), HasSubstr("damaged"));
}

TEST(RollUp, BoundsHoldTheTruthAndAreExactWithoutDoubt) {
  constexpr int kKeys = 4;
  constexpr int kSteps = 12;
  constexpr int kInStep = 2;
  for (unsigned seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const bool has_doubt = seed % 3 != 0;
    const auto below = [&](int end) { return static_cast<int>(random() % end); };
    std::vector truth(kKeys, std::vector<int64_t>(kSteps));
    std::vector<std::string> lines;
    for (int at = 0; at < kSteps * kInStep; ++at) {
      Json rows = Json::array();
      Json affected = Json::array();
      const auto doubt = [&](const Json& keys, const Json& range) {
        affected.push_back({{"keys", keys}, {"reason", "refining"}, {"bounds", {{"n", range}}}});
      };
      const bool hides_some = has_doubt && below(6) == 0;
      if (hides_some) doubt({{"k", {0, 1}}}, {-20, below(2) == 0 ? Json() : Json(100)});
      for (int key = 0; key < kKeys; ++key) {
        const bool is_row = below(3) > 0;
        const int64_t n = below(120) - 20;
        truth[key][at / kInStep] += is_row ? n : 0;
        if (hides_some && key < 2) continue;
        const bool is_affected = has_doubt && below(5) == 0;
        const int64_t low = n - (is_affected ? below(5) : 0);
        if (is_affected) doubt({{"k", key}}, {low, n + below(5)});
        if (is_row && (!is_affected || below(2) == 0)) rows.push_back(Row(key, low));
      }
      const bool is_lost = has_doubt && at % (kSteps * kInStep - 1) != 0 && below(12) == 0;
      if (!is_lost) lines.push_back(Line(kFirst + at, rows, affected));
    }
    const auto expect = [&](const Json& result, int key, int64_t value) {
      const auto [low, high] = Told(result, key);
      EXPECT_LE(low, value) << result;
      EXPECT_GE(high, value) << result;
      EXPECT_TRUE(has_doubt || (low == high && result["status"] == "exact")) << result;
    };
    RollUp by_step(kInStep * kWindow, std::nullopt);
    const std::vector<Json> steps = Steps(by_step, lines);
    ASSERT_EQ(steps.size(), kSteps);
    const int rank = 1 + below(kSteps);
    RollUp ranked(kInStep * kWindow, (rank - 0.5) * 100 / kSteps);
    Steps(ranked, lines);
    const Json percentile = ranked.Finish().value_or(Json());
    for (int key = 0; key < kKeys; ++key) {
      std::vector<int64_t> lows;
      std::vector<int64_t> highs;
      for (int step = 0; step < kSteps; ++step) {
        expect(steps[step], key, truth[key][step]);
        lows.push_back(Told(steps[step], key).first);
        highs.push_back(Told(steps[step], key).second);
      }
      for (auto* values : {&truth[key], &lows, &highs}) std::ranges::sort(*values);
      expect(percentile, key, truth[key][rank - 1]);
      EXPECT_EQ(Told(percentile, key), std::pair(lows[rank - 1], highs[rank - 1]));
    }
  }
}

}  // namespace
}  // namespace needlepoint::cli
