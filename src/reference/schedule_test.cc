#include "reference/schedule.h"

#include <gmock/gmock.h>

#include "query/test_queries.h"

namespace needlepoint::reference {
namespace {

using query::CompileBody;

using testing::ElementsAre;

Submission Submit(Window window, int port) {
  return {window, "q",
          CompileBody(fmt::format("packets | filter tcp.dstport == {} | map ip.dst", port))};
}

std::vector<std::string> ShowAssignments(const std::vector<Assignment>& assignments) {
  std::vector<std::string> lines;
  lines.reserve(assignments.size());
  for (const Assignment& each : assignments) {
    lines.push_back(fmt::format("v{} {}-{}{}", each.version, each.windows.first,
                                std::min<Window>(each.windows.last, 99),
                                each.refused ? " refused" : ""));
  }
  return lines;
}

TEST(Schedule, VersionsRiseWithRealChangesAndAcrossRemoval) {
  EXPECT_THAT(
      ShowAssignments(Schedule({Submit(0, 1), Submit(2, 1), Submit(4, 2), {6, "q"}, Submit(8, 2)})),
      ElementsAre("v1 0-3", "v2 4-5", "v3 8-99"));
}

TEST(Schedule, ARefusedReplacementLeavesTheOldVersionRunning) {
  const auto admitted = [](const Assignment& each) { return each.windows.first != 4; };
  EXPECT_THAT(ShowAssignments(Schedule({Submit(0, 1), Submit(4, 2), Submit(8, 3)}, admitted)),
              ElementsAre("v1 0-7", "v2 4-7 refused", "v2 8-99"));
}

// For windows 0 to 9, given the version in each result; 0 where there is none.
std::vector<std::string> AsRun(std::vector<Submission> submissions, std::vector<int> versions) {
  Answered answered;
  for (size_t i = 0; i < versions.size(); ++i) {
    if (versions[i] > 0) answered["q"][i] = versions[i];
  }
  DelayAsRun(answered, {0, 9}, /*max_delay=*/2, submissions);
  return ShowAssignments(Schedule(submissions));
}

TEST(DelayAsRun, FollowsChangesThatLandedLate) {
  EXPECT_THAT(AsRun({Submit(1, 1), Submit(4, 2), {6, "q"}}, {0, 0, 0, 1, 1, 2, 2, 2}),
              ElementsAre("v1 3-4", "v2 5-7"));
  EXPECT_THAT(AsRun({Submit(0, 1), Submit(9, 2)}, std::vector(10, 1)),
              ElementsAre("v1 0-9", "v2 10-99"));
}

TEST(DelayAsRun, ExcusesNoGapAndNoLongerDelay) {
  EXPECT_THAT(AsRun({Submit(0, 1), Submit(3, 2)}, {0, 1, 1, 0, 2}),
              ElementsAre("v1 0-3", "v2 4-99"));
  EXPECT_THAT(AsRun({Submit(1, 1), {5, "q"}}, {0, 0, 0, 0, 1, 1, 1, 1}), ElementsAre("v1 1-4"));
}

}  // namespace
}  // namespace needlepoint::reference
