#include "delivery/output_cursor.h"

#include "planner/test_planners.h"

namespace needlepoint::delivery {
namespace {

class OutputCursorTest : public planner::PlannersTest {
 protected:
  // Where the webhook starts. It then stores that problem, at window 7.
  std::optional<Window> RunWebhook(const std::string& url, const std::string& failing,
                                   const std::string& problem) {
    OutputCursor cursor(Node().context(), {.url = url}, [] {});
    const auto position =
        Await<std::optional<Position>>([&](auto done) { cursor.Load(failing, done); }).value();
    cursor.Advance({.low = 7}, 0);
    cursor.SetProblem(problem);
    time_.RunFor(kSecond);
    return position ? std::optional(position->low) : std::nullopt;
  }
};

TEST_F(OutputCursorTest, AMendedUrlGoesOnWhereTheFailingOneWas) {
  cluster_.config.webhooks = {"http://a/stays"};
  Start();
  RunWebhook("http://a/stays", "a is failing", "a is failing: 500");
  EXPECT_EQ(RunWebhook("http://old@a", "a is failing", "a is failing: 401"), std::nullopt);
  EXPECT_EQ(RunWebhook("http://new@a", "a is failing", ""), 7);
  EXPECT_EQ(RunWebhook("http://a/added", "a is failing", ""), std::nullopt);
}

TEST_F(OutputCursorTest, SoDoesOneWithAnotherHostButNoneThatComesAnHourLater) {
  Start();
  RunWebhook("http://well", "well is failing", "");
  ASSERT_EQ(RunWebhook("http://a", "a is failing", "a is failing: no route"), std::nullopt);
  EXPECT_EQ(RunWebhook("http://b", "b is failing", ""), 7);
  EXPECT_EQ(RunWebhook("http://c", "c is failing", ""), 7);
  time_.RunFor(3'700 * kSecond);
  EXPECT_EQ(RunWebhook("http://a/new", "a is failing", ""), std::nullopt);
}

}  // namespace
}  // namespace needlepoint::delivery
