#include "api/step_rules.h"

#include <gmock/gmock.h>

#include "base/dice.h"
#include "cli/roll_up.h"
#include "packet/make_packet.h"
#include "packet/memory_source.h"
#include "query/test_queries.h"
#include "reference/evaluator.h"

namespace needlepoint::cli {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

api::StepRules RulesOf(const std::string& steps) {
  return api::StepRulesOf(query::CompileBody("packets | " + steps));
}

TEST(StepRules, OnlyCountsAndSumsOfPacketsAddUp) {
  EXPECT_THAT(RulesOf("reduce n = count(), b = sum(ip.len) by ip.dst | filter n > 3 "
                      "| map ip.dst, d = 8 * b - n | reduce t = sum(d)")
                  .not_sums,
              IsEmpty());
  EXPECT_THAT(RulesOf("reduce n = count(), lo = min(ip.len), hi = max(ip.len), b = sum(ip.len) "
                      "| map n, lo, hi, mean = b / n, more = n + 1, square = n * n")
                  .not_sums,
              ElementsAre("hi", "lo", "mean", "more", "square"));
  EXPECT_THAT(RulesOf("distinct ip.src, ip.dst | reduce sources = count() by ip.dst").not_sums,
              ElementsAre("sources"));
}

TEST(StepRules, AnotherVersionsRulesAddUpOnlyTheSumsThatItHas) {
  RollUp roll_up(3 * kSecond, std::nullopt, {0, 0},
                 [](int64_t, Window) { return RulesOf("reduce bytes = sum(ip.len)"); });
  const std::vector<RollUp::Json> steps = Must(roll_up.Add(
      R"({"query":"q","version":1,"window":600,"start":"1970-01-01T00:30:00Z","status":"exact",)"
      R"("keys":[],"rows":[{"bytes":90,"peak":60}],"affected":[]})"));
  EXPECT_EQ(steps.at(0)["rows"].dump(), R"([{"bytes":90}])");
  EXPECT_THAT(roll_up.left_out(), ElementsAre("peak"));
}

TEST(StepRules, KeysRepeatOnceAMapDropsOne) {
  EXPECT_FALSE(
      RulesOf("reduce n = count() by ip.src, ip.dst | map a = ip.src, ip.dst, n").keys_repeat);
  EXPECT_TRUE(RulesOf("reduce n = count() by ip.src, ip.dst | map ip.dst, n").keys_repeat);
}

// Adds up the packets itself, and knows nothing of windows or of the query's rows.
class RandomBill {
 public:
  static constexpr Nanos kWindow = 3 * kSecond;
  static constexpr Window kFirst = 600;
  static constexpr int kInStep = 3;
  static constexpr int kSteps = 8;

  explicit RandomBill(Dice& dice) : factor_(1 + dice.Below(8)), counts_(dice.Percent(50)) {
    text_ = fmt::format(
        "packets | reduce v = {}, most = max(ip.len) by udp.dstport{} | map udp.dstport, "
        "n = v * {}{}",
        counts_ ? "count()" : "sum(ip.len)", dice.Pick({"", ", ip.src", ", ip.src, udp.srcport"}),
        factor_, dice.Pick({"", ", most", ", mean = v / most"}));
    for (Window window = 0; window < Window{kInStep} * kSteps; ++window) {
      for (int64_t left = 1 + dice.Below(12); left > 0; --left) {
        const auto port = static_cast<uint16_t>(1 + dice.Below(3));
        const int64_t payload = dice.Below(500);
        const Flow flow{Prefix::V4(dice.Below(3)), Prefix::V4(9),
                        static_cast<uint16_t>(1 + dice.Below(2)), port};
        packets_.push_back(
            {0, (kFirst + window) * kWindow, MakeUdp(flow, std::string(payload, 'x'))});
        truth_[port].at(window / kInStep) += factor_ * (counts_ ? 1 : 28 + payload);
      }
    }
  }

  // Of the results of the steps from `first` until `end`.
  std::vector<RollUp::Json> Told(std::optional<double> percent, int first, int end) const {
    const query::Query query = query::CompileBody(text_);
    RollUp roll_up(kInStep * kWindow, percent,
                   {kFirst * kWindow, (kFirst + Window{kInStep} * kSteps) * kWindow},
                   [&](int64_t, Window) { return api::StepRulesOf(query); });
    Traffic traffic = MemoryTraffic({{{"a"}}, {"site"}}, kWindow, packets_);
    std::vector<RollUp::Json> told;
    for (const query::Result& result : Must(reference::EvaluateAll(traffic, {query}))) {
      const int64_t step = (result.window - kFirst) / kInStep;
      if (step < first || step >= end) continue;
      std::ranges::copy(Must(roll_up.Add(query::FormatResult(result))), std::back_inserter(told));
    }
    if (const auto ranked = roll_up.Finish()) told.push_back(*ranked);
    return told;
  }

  const auto& truth() const { return truth_; }
  const std::string& text() const { return text_; }

 private:
  const int64_t factor_;
  const bool counts_;
  std::string text_;
  std::vector<MemoryPacket> packets_;
  std::map<int, std::array<int64_t, kSteps>> truth_;  // By port.
};

std::pair<int64_t, int64_t> BilledFor(const RollUp::Json& result, int port) {
  const delivery::ResultView view = Must(delivery::ResultView::Of(result));
  if (const auto doubt = view.Covering({{"udp.dstport", port}})) {
    const RollUp::Json& range = (*doubt)["bounds"]["n"];
    return {range[0].is_null() ? INT64_MIN : range[0].get<int64_t>(),
            range[1].is_null() ? INT64_MAX : range[1].get<int64_t>()};
  }
  for (const RollUp::Json& row : view.rows()) {
    EXPECT_EQ(row.size(), 2) << "only the key and the sum";
    if (row["udp.dstport"] == port) return {row["n"], row["n"]};
  }
  return {0, 0};
}

TEST(StepRules, RandomQueriesStepsAndPercentilesAreTheSumsOfTheirPackets) {
  constexpr int kSteps = RandomBill::kSteps;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Dice dice(seed);
    const RandomBill bill(dice);
    SCOPED_TRACE(bill.text());
    const int64_t rank = 1 + dice.Below(kSteps);
    const double percent = (static_cast<double>(rank) - 0.5) * 100 / kSteps;
    const std::vector<RollUp::Json> steps = bill.Told(std::nullopt, 0, kSteps);
    const RollUp::Json whole = bill.Told(percent, 0, kSteps).at(0);
    const RollUp::Json part =
        bill.Told(percent, static_cast<int>(dice.Below(3)), static_cast<int>(4 + dice.Below(4)))
            .at(0);
    EXPECT_EQ(part["percentile"]["steps"], kSteps);
    for (auto [port, sums] : bill.truth()) {
      for (int step = 0; step < kSteps; ++step)
        EXPECT_EQ(BilledFor(steps.at(step), port), std::pair(sums[step], sums[step]));
      std::ranges::sort(sums);
      const int64_t truth = sums[rank - 1];
      EXPECT_EQ(BilledFor(whole, port), std::pair(truth, truth));
      EXPECT_THAT(BilledFor(part, port), testing::Pair(testing::Le(truth), testing::Ge(truth)));
    }
  }
}

}  // namespace
}  // namespace needlepoint::cli
