#include "planner/test_planners.h"

namespace needlepoint::planner {
namespace {

class ClockVerdictsTest : public PlannersTest {
 protected:
  void Send(uint32_t from, protocol::NodeId to, const protocol::Message& message) override {
    if (const auto* verdict = std::get_if<protocol::ClockVerdict>(&message))
      told_[to.index].insert(verdict->is_right);
    PlannersTest::Send(from, to, message);
  }

  std::map<uint32_t, std::set<bool>> told_;  // By switch.
};

TEST_F(ClockVerdictsTest, ASwitchIsToldOfItsFastClockThoughItIsDrained) {
  Start();
  const std::string name = Latest()->plan->members.topology.switches.at(0).name;
  ASSERT_TRUE(Submit({.level = protocol::kVerdictLevel}).ok());
  ASSERT_TRUE(Submit({.drain = {name}}).ok());
  time_.RunFor(5 * kLength);
  EXPECT_THAT(told_, testing::IsEmpty());
  switch_clock_errors_[0] = 400 * kMillisecond;
  time_.RunFor(kLength);
  EXPECT_THAT(told_, testing::ElementsAre(testing::Pair(0, testing::ElementsAre(false))));
}

}  // namespace
}  // namespace needlepoint::planner
