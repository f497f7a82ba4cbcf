// A change whose plan reaches the switches after its first window has begun.
#include "base/known_bug.h"
#include "sim/test_past.h"

namespace needlepoint::sim {
namespace {

using LatePlanTest = PastTest;

TEST_F(LatePlanTest, KnownBugAnElectionJustAfterAChangeLeavesNoSwitchMissing) {
  Send(7, 0, 8);
  Start("query old { packets | reduce n = count() by ip.dst }");
  runtime::VirtualTime& time = world_->time();
  time.RunUntil(StartOf(kFirstWindow + 4) - 2'200 * kMillisecond);
  const query::Query query = query::CompileBody("packets | reduce n = count() by ip.src", "q");
  Planner().Submit({"add", {{"q", query}}}, [&](const absl::StatusOr<control::Answer>& answer) {
    EXPECT_EQ(answer.value().from, kFirstWindow + 4);
    ++world_->conditions().store_down;
    time.After(2'400 * kMillisecond, [this] { --world_->conditions().store_down; });
  });
  RunInto(8);
  EXPECT_EQ(Results("old").at(4)["status"], "exact");
  EXPECT_EQ(Results().at(5)["status"], "exact");
  const nlohmann::json first = Results().at(4);
  KNOWN_BUG(EXPECT_EQ(first["status"], "exact"));
}

}  // namespace
}  // namespace needlepoint::sim
