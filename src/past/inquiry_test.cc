#include "past/inquiry.h"

#include <cmath>

#include "base/known_bug.h"
#include "past/groups.h"
#include "past/limits.h"
#include "past/test_recordings.h"
#include "plan/drains.h"

namespace needlepoint::past {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Property;

const std::vector<std::string> kBodies = {
    "packets | reduce n = count()",
    "packets | reduce n = count(), b = sum(net.len) by net.src",
    "packets | reduce b = sum(frame.len) by net.dst | top 3 by b",
    "packets | filter tcp.flags & 0x12 == 2 | reduce n = count() by ip.dst | filter n > 500",
    "packets | reduce n = count() by ip.dst | filter n < 5",
    "packets | reduce n = count() by switch, site, in_port",
    "packets | filter site == \"fra\" | reduce b = sum(net.len * 8) by net.proto",
    "packets | reduce low = min(tcp.len), high = max(udp.length), s = sum(tcp.len) by net.dst",
    "packets | reduce d = sum(net.len - 500) by in_port",
    "packets | map net = prefix(net.src, 24, 48), size = net.len / 100 | reduce s = sum(size) by "
    "net",
    "packets | map ip.ttl = 7, ip.len | reduce s = sum(ip.len) by ip.ttl",
    "packets | distinct ip.dst, ip.src | reduce n = count() by ip.dst | filter n > 12",
    "packets | reduce b = sum(ip.len) by ip.dst, ip.proto | reduce all = sum(b) by ip.proto",
    "packets | filter udp.srcport == 123 | map net.src, net.dst",
    "packets | filter udp.srcport == 3 | map ip.dst, ip.len | top 4 by ip.len",
    "let busy = packets | reduce n = count() by ip.dst | filter n > 400; "
    "packets | join busy on ip.dst | reduce m = count() by ip.src",
    "let heard = packets | reduce n = count() by net = prefix(ip.dst, 24); "
    "rows(net = {198.51.100.0/24, 203.0.113.0/24}) | left join heard on net | filter n < 100",
    "let busy = packets | reduce n = count() by ip.dst | filter n > 30; "
    "busy | anti join previous(busy) on ip.dst",
    "let all = packets; previous(all) | filter ip.ttl > 0 | reduce n = count() by ip.proto",
    "packets | filter ip.ttl > 300 | reduce n = count()"};

class InquiryTest : public RecordingsTest {};

TEST_F(InquiryTest, SmallTrafficGivesExactAnswers) {
  Start(/*samples_per_window=*/2'000);
  Play(4, 2'000);
  for (const std::string& body : kBodies)
    EXPECT_THAT(Checked(body, kFirst + 1), Each(Property(&query::Result::IsExact, true))) << body;
}

TEST_F(InquiryTest, SamplesBoundTheTrueAnswers) {
  Start(/*samples_per_window=*/1'500);
  Play(2, 1'000);
  Play(2, 10'000);
  for (const std::string& body : kBodies)
    EXPECT_TRUE(Checked(body, kFirst + 1).back().sampled.has_value()) << body;
}

TEST_F(InquiryTest, SoTheyDoWithLittleBudgetAndAMissingSwitch) {
  Start(/*samples_per_window=*/1'000);
  Play(2, 500);
  Play(1, 4'000);
  Stop(1);
  Play(1, 4'000);
  Restart(1);
  Play(2, 500);
  spare_tuples_ = 60;
  for (const std::string& body : kBodies) Checked(body, kFirst + 1);
  for (auto from = tuples_.begin(); from != tuples_.end(); ++from) {
    int64_t tuples = 0;
    for (auto at = from; at != tuples_.lower_bound(from->first + kSecond); ++at)
      tuples += at->second;
    ASSERT_LE(tuples, spare_tuples_);
  }
}

TEST_F(InquiryTest, TheStockQueriesHoldOrAreRefused) {
  Start(/*samples_per_window=*/1'000);
  Play(3, 900);
  Play(1, 6'000);
  int asked = 0;
  for (const query::Query& query : Must(query::Compile(query::StockSources()))) {
    const absl::Status fit = DivideIntoScans(query, kLength).status();
    if (fit.ok()) {
      asked += std::ssize(Checked(query, kFirst + 2));
    } else {
      EXPECT_THAT(std::string(fit.message()), HasSubstr("payload")) << query.name;
    }
  }
  EXPECT_GE(asked, 2 * 28);
}

TEST_F(InquiryTest, ABoundIsLittleWiderThanItsSamplingRequires) {
  Start(/*samples_per_window=*/4'000);
  Play(2, 60'000);
  const query::Result result =
      Checked("packets | reduce n = count() by ip.dst | filter n > 20_000", kFirst + 1).at(0);
  ASSERT_EQ(result.affected.size(), 1);
  ASSERT_THAT(result.rows, ElementsAre(ElementsAre(Value(kVictim), testing::_)));
  const query::Range range = result.affected[0].bounds.at("n");
  const query::Sampling sampled = result.sampled.value_or(query::Sampling{});
  EXPECT_EQ(sampled.one_in, 16);
  // A normal variable strays 6.1 deviations from its mean with a chance of 1e-9.
  const double required = 2 * 6.1 * std::sqrt(60'000 * 0.99 * (16 - 1));
  EXPECT_LE(range.high.value_or(kNever) - range.low.value_or(0), 1.5 * required);
  EXPECT_NEAR(std::get<int64_t>(sampled.estimate.at(0).at(1)), 59'400, required / 2);
}

TEST_F(InquiryTest, SoIsThatOfAFloodsBytesBesideLargerPackets) {
  Start(/*samples_per_window=*/30'000);
  Play(2, 60'000);
  const std::string sums = " | reduce b = sum(frame.len) by ip.dst | filter ip.dst == 198.51.100.7";
  const auto width = [&](const std::string& body) {
    const query::Result result = Checked(body, kFirst + 1).at(0);
    const auto is_named = [](const query::Affected& entry) { return !entry.keys.empty(); };
    const query::Range range = std::ranges::find_if(result.affected, is_named)->bounds.at("b");
    return range.high.value_or(kNever) - range.low.value_or(0);
  };
  EXPECT_LE(width("packets" + sums),
            1.5 * width("packets | filter frame.len < 60 or ip.ttl == 0" + sums));
}

TEST_F(InquiryTest, BoundsFailNoMoreOftenThanStated) {
  config_.sampling_chance = 0.2;
  Start(/*samples_per_window=*/64);
  Play(200, 1'000);
  const query::Query query =
      query::CompileBody("packets | reduce n = count(), b = sum(ip.len) by ip.dst");
  const auto truths =
      Must(reference::EvaluateAll(MemoryTraffic(topology_, kLength, packets_), {query}));
  const auto count_failures = [&] {
    const std::vector<query::Result> results = Ask({query, kFirst});
    int failures = 0;
    for (size_t i = 0; i < results.size(); ++i)
      failures += reference::FindFault(results[i], truths.at(i)) ? 1 : 0;
    return failures;
  };
  EXPECT_LE(count_failures(), 200 * config_.sampling_chance);
  tamper_ = [](uint32_t /*from*/, protocol::RecordingReport& report) {
    for (protocol::RecordedScan& scan : report.scans) scan.one_in = 2;
  };
  EXPECT_GT(count_failures(), 200 * config_.sampling_chance);
}

TEST_F(InquiryTest, LongWindowsAndTotalsSpanRecordsOfDifferentRates) {
  Start(/*samples_per_window=*/1'000);
  Play(6, 500);
  Play(2, 9'000);
  const std::string body = "{ packets | reduce n = count() by ip.dst | filter n > 100 pps }";
  const std::vector<query::Result> results =
      Checked(query::CompileText("query q every 12s " + body)[0]);
  ASSERT_EQ(results.size(), 2);
  EXPECT_TRUE(results[0].IsExact());
  const query::Result whole = Checked(query::CompileText("query q every 24s " + body)[0]).at(0);
  const std::vector<query::Result> total =
      Ask({.query = query::CompileText("query q " + body)[0], .total = true});
  EXPECT_EQ(query::FormatResult(total.at(0)), query::FormatResult(whole));
}

TEST_F(InquiryTest, SwitchesLookUpATableThatTheyAreSent) {
  Start(/*samples_per_window=*/15'000);
  Play(2, 30'000);
  std::string csv = "prefix,asn\n11.0.0.0/8,64500\n::/0,64501\n";
  for (int i = 0; i < 200; ++i) csv += fmt::format("10.0.{}.0/24,{}\n", i, i / 2);
  const query::Result result =
      Checked(
          query::CompileWithTable(
              "packets | lookup t on net.src | reduce bytes = sum(net.len) by asn | top 2 by bytes",
              csv))
          .at(1);
  EXPECT_THAT(result.rows, testing::Contains(ElementsAre(Value(0), testing::_)));
  Checked(query::CompileWithTable("packets | left lookup t on ip.src | reduce n = count() by asn",
                                  csv));
}

TEST_F(InquiryTest, ListsAThinnedSampleOfPackets) {
  Start(/*samples_per_window=*/5'000);
  Play(1, 3'000);
  const query::Result result =
      Ask({.query = query::CompileBody("packets | filter ip.dst == 198.51.100.7"), .one_in = 10})
          .at(0);
  EXPECT_NEAR(result.rows.size(), 300, 70);
  EXPECT_FALSE(result.IsExact());
  EXPECT_EQ(std::ranges::count(result.columns, "payload", &query::Column::name), 0);
}

TEST_F(InquiryTest, LostMessagesCostOnlyTimeOrSwitches) {
  Start(/*samples_per_window=*/1'000);
  Play(100, 100);
  loss_percent_ = 20;
  EXPECT_GT(std::ranges::count_if(Checked(kBodies[1]), &query::Result::IsExact), 50);
}

TEST_F(InquiryTest, ASilentSwitchIsMissingUnlessItIsDrainedOrNoMember) {
  Start(/*samples_per_window=*/1'000);
  Play(4, 100);
  Stop(2);
  const query::Result result = Checked(kBodies[0]).at(0);
  EXPECT_THAT(MissingIn(result), ElementsAre("c"));
  EXPECT_EQ(result.affected.at(0).reason, query::Reason::kSwitchMissing);
  EXPECT_EQ(result.suspects, result.rows);

  drains_ = {{"c", kFirst + 1, kFirst + 1}};
  members_.switches[2].terms = {{0, kFirst + 2}};
  const std::vector<query::Result> results = Ask({query::CompileBody(kBodies[0])});
  EXPECT_THAT(results.at(1).drained, ElementsAre("c"));
  EXPECT_TRUE(results.at(1).IsExact() && !results.at(2).IsExact() && results.at(3).IsExact());
}

TEST_F(InquiryTest, ADrainExcusesNoWindowBeforeItBegan) {
  Start(/*samples_per_window=*/1'000);
  Play(4, 100);
  Stop(2);
  plan_from_ = kFirst + 3;
  drains_ = plan::DrainsFrom({{"c", plan_from_}}, members_, plan_from_, /*lookback=*/0);
  const std::vector<query::Result> results = Ask({query::CompileBody(kBodies[0])});
  for (const query::Result& result : std::span(results).first(3))
    EXPECT_THAT(MissingIn(result), ElementsAre("c"));
  EXPECT_THAT(results.at(3).drained, ElementsAre("c"));
  EXPECT_TRUE(results.at(3).IsExact());
}

TEST_F(InquiryTest, NorOneBetweenTwoDrains) {
  Start(/*samples_per_window=*/1'000);
  Play(3, 100);
  Stop(2);
  drains_ = {{"c", kFirst, kFirst}, {"c", kFirst + 2}};
  EXPECT_THAT(MissingIn(Ask({.query = query::CompileBody(kBodies[0]), .total = true}).at(0)),
              ElementsAre("c"));
}

TEST_F(InquiryTest, ASwitchThatWasDrainedAndRenamedSinceIsMissingUnderItsOldName) {
  Start(/*samples_per_window=*/1'000);
  Play(2, 100);
  Stop(2);
  plan_from_ = kFirst + 5;
  members_.switches[2].terms = {{0, plan_from_ - 1}};
  members_.switches.push_back({.terms = {{plan_from_}}});
  members_.topology.switches.push_back({"d"});
  drains_ = plan::DrainsFrom({{"c", kFirst + 3}}, members_, plan_from_, /*lookback=*/1);
  EXPECT_THAT(MissingIn(Checked(kBodies[0]).at(1)), ElementsAre("c"));
}

TEST_F(InquiryTest, AQuestionHoldsUntilItsWindowsGetOtherSwitches) {
  drains_ = {{"c"}};
  const auto question = Open({.query = query::CompileBody(kBodies[0]), .from = kFirst, .count = 5});
  const auto holds_with = [&](const std::vector<plan::Drain>& drains) {
    return question->HoldsUnder(members_, drains, kFirst + 2);
  };
  EXPECT_TRUE(holds_with({{"c", 0, kFirst + 4}}));
  EXPECT_FALSE(holds_with({{"c", 0, kFirst + 3}}));
  members_.switches[0].terms = {{0, kFirst + 4}};
  members_.switches.push_back({.terms = {{kFirst + 5}}});
  members_.topology.switches.push_back({"d"});
  EXPECT_TRUE(holds_with(drains_));
  members_.switches.back().terms = {{kFirst + 4}};
  EXPECT_FALSE(holds_with(drains_));
}

TEST_F(InquiryTest, AReportThatMakesNoSenseIsAMissingSwitch) {
  Start(/*samples_per_window=*/1'000);
  Play(1, 100);
  using Scans = std::vector<protocol::RecordedScan>;
  for (const auto& spoil : std::vector<std::function<void(Scans&)>>{
           [](Scans& scans) { scans.clear(); }, [](Scans& scans) { scans[0].withheld.clear(); },
           [](Scans& scans) { scans[0].one_in = 0; },
           [](Scans& scans) { scans[0].groups[0].key += 'x'; },
           [](Scans& scans) { scans[0].groups[0].values.pop_back(); }}) {
    tamper_ = [&](uint32_t from, protocol::RecordingReport& report) {
      if (from == 0) spoil(report.scans);
    };
    EXPECT_THAT(MissingIn(Checked(kBodies[1]).at(0)), ElementsAre("a"));
  }
}

TEST_F(InquiryTest, KnownBugAQuestionAddsNothingToASuddenSurge) {
  Start(/*samples_per_window=*/1'000);
  Play(1, 500);
  Open({query::CompileBody(kBodies[0])});
  spare_tuples_ = 0;
  time_.RunFor(kSecond);
  KNOWN_BUG(EXPECT_THAT(tuples_, testing::IsEmpty()));
}

TEST_F(InquiryTest, WaitsForBudgetForWindowsToComeAndStopsWhenDropped) {
  Start(/*samples_per_window=*/1'000);
  spare_tuples_ = 0;
  Open({.query = query::CompileBody(kBodies[0]), .from = kFirst, .count = 5});
  Play(2, 100);
  EXPECT_TRUE(inquiry_->progress().awaits_budget);
  EXPECT_THAT(tuples_, IsEmpty());
  spare_tuples_ = 1'000;
  Play(1, 100);
  time_.RunFor(kSecond);
  EXPECT_THAT(inquiry_->lines(), testing::AllOf(testing::SizeIs(3), Each(HasSubstr(R"("exact")"))));
  inquiry_.reset();
  tuples_.clear();
  Play(2, 100);
  EXPECT_THAT(tuples_, IsEmpty());
  EXPECT_EQ(allowance_->Held(planner_.Steady()), 0);
}

TEST_F(InquiryTest, RefusesWhatARecordingCannotAnswer) {
  const auto refusal = [&](const std::string& body, Request request = {}) {
    request.query = query::CompileBody(body);
    return std::string(Question::Make(std::move(request), config_, {.stretches = {{}}},
                                      2 * kMostWindows, members_, {}, 0)
                           .status()
                           .message());
  };
  EXPECT_THAT(refusal(kBodies[0]), HasSubstr("at most 1000000 windows"));
  EXPECT_THAT(refusal(kBodies[0], {.from = 9, .to = 8}), HasSubstr("later than"));
  EXPECT_THAT(refusal(kBodies[0], {.from = kNever}), HasSubstr("future"));
  EXPECT_THAT(refusal(kBodies[0], {.from = 2 * kMostWindows}), HasSubstr("no whole window"));
  EXPECT_THAT(refusal("packets | filter payload contains \"x\"", {.count = 1}),
              HasSubstr("not recorded"));
  EXPECT_THAT(refusal("let a = " + kBodies[3] + "; earlier(a, 1m, 3s)", {.count = 1}),
              HasSubstr("`earlier`"));
}

TEST_F(InquiryTest, GroupsThatASwitchHadNoMemoryForStayWithinTheBounds) {
  Start(/*samples_per_window=*/5'000);
  Play(1, 5'000);
  const query::Query query = query::CompileBody(kBodies[1]);
  const auto question = Open({query});
  std::vector<protocol::RecordedScan> scans;
  for (const Switch& one : switches_) {
    Groups groups(question->scanned.scans[0], one.options.self.name, /*most_bytes=*/10'000);
    groups.Add(RingReader(one.options.place).Read(kFirst).value_or(Record{}), 1, dice_);
    EXPECT_GT(scans.emplace_back(groups.Finish(1'000)).slack[0], 0);
  }
  const std::vector<std::span<const protocol::RecordedScan>> reports = {
      {&scans[0], 1}, {&scans[1], 1}, {&scans[2], 1}};
  const auto truths =
      Must(reference::EvaluateAll(MemoryTraffic(topology_, kLength, packets_), {query}));
  EXPECT_EQ(reference::FindFault(Conclude(*question, 0, reports).result, truths.at(0)),
            std::nullopt);
}

}  // namespace
}  // namespace needlepoint::past
