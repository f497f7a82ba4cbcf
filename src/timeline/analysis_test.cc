#include "timeline/analysis.h"

#include <gmock/gmock.h>

#include "timeline/json.h"

namespace needlepoint::timeline {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;

class AnalysisTest : public testing::Test {
 protected:
  AnalysisTest() {
    Topology topology;
    for (int i = 0; i < 10; ++i) topology.switches.push_back({fmt::format("s{}", i)});
    members_ = plan::FirstMembers(topology, 2);
  }

  void AddRun(uint32_t maker, uint32_t node, Wait wait, Nanos ended) {
    Waits waits;
    waits[wait] = ended;
    records_.runs.push_back({.query = "q",
                             .maker = maker,
                             .node = node,
                             .waits = {waits.all.begin(), waits.all.end()}});
  }
  Analysis Analyzed() const { return Analyze(records_, members_); }

  plan::Members members_;
  WindowRecords records_;
};

TEST_F(AnalysisTest, ADividedResultIsSplitByItsLastPart) {
  records_.commits = {{.query = "q", .computed = 900, .in_turn = 950, .committed = 980}};
  AddRun(0, 0, Wait::kFirstHalf, 100);
  AddRun(0, 1, Wait::kBudget, 700);
  AddRun(1, 1, Wait::kStart, 800);  // It lost the race to commit.
  const ResultTimes result = Analyzed().results.at(0);
  EXPECT_EQ(result.runs, 2);
  Waits expected;
  expected[Wait::kBudget] = 700;
  expected[Wait::kParts] = 200;
  expected[Wait::kEarlierResult] = 50;
  expected[Wait::kCommit] = 30;
  EXPECT_EQ(result.waits.all, expected.all);
}

TEST_F(AnalysisTest, APartThatBeginsAgainIsNoTakeover) {
  records_.commits = {{.query = "q", .computed = 900, .in_turn = 900, .committed = 900}};
  AddRun(0, 0, Wait::kStart, 900);
  EXPECT_EQ(Analyzed().total[Wait::kStart], 900);
  AddRun(0, 0, Wait::kBudget, 800);
  EXPECT_EQ(Analyzed().total[Wait::kStart], 0);
  EXPECT_EQ(Analyzed().total[Wait::kParts], 900);
}

TEST_F(AnalysisTest, APeersClockAndARepeatedCommitChangeNoSum) {
  records_.commits = {{.query = "q", .node = 1, .committed = 990},
                      {.query = "q", .computed = 500, .in_turn = 500, .committed = 520}};
  AddRun(0, 1, Wait::kBudget, 700);
  const Analysis analysis = Analyzed();
  EXPECT_EQ(analysis.committed.count, 1);
  EXPECT_EQ(analysis.total[Wait::kBudget], 500);
  EXPECT_EQ(analysis.total[Wait::kCommit], 20);
}

TEST_F(AnalysisTest, PhasesAndGroupsGoByRank) {
  for (Nanos time = 1; time <= 200; ++time)
    records_.commits.push_back({.query = std::to_string(time), .committed = 10 * time});
  const Analysis analysis = Analyzed();
  EXPECT_THAT(analysis.committed, FieldsAre(200, 1'000, 1'800, 2'000));
  EXPECT_EQ(analysis.typical.committed, 1'005);
  EXPECT_EQ(analysis.slowest.committed, 1'995);
}

TEST_F(AnalysisTest, SwitchesWithoutASealOrWithSkipsAreNamed) {
  for (uint32_t id = 0; id < 5; ++id)
    records_.seals[id] = {.sealed = id * kMillisecond, .skipped = id == 1};
  records_.seals[99] = {.sealed = kSecond};  // It is no member.
  Analysis analysis = Analyzed();
  EXPECT_EQ(analysis.verdict,
            "No node has reported a result. No seal was reported by s5, s6, s7 and 2 more. Packets "
            "were skipped at s1.");
  analysis.Trim(3);
  const nlohmann::ordered_json json = DetailJson(analysis, kSecond, true);
  EXPECT_EQ(json["trimmed"], true);
  EXPECT_EQ(json["typical"], nullptr);
  EXPECT_EQ(json["switches"][0]["behind_ms"], 2);
  EXPECT_THAT(json["switches"][2].dump(), HasSubstr(R"("s5","counted_ms":null,"sealed_ms":null)"));
}

}  // namespace
}  // namespace needlepoint::timeline
