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

  struct Inherited {
    store::Revision done = 0;
    std::vector<std::string> refused;
  };

  // What the webhook starts with. It then fails at that revision, and has refused those events.
  Inherited FailAt(const std::string& host, const std::string& path, store::Revision revision,
                   const std::vector<RefusedEvent>& refused = {}) {
    OutputCursor cursor(Node().context(), {.url = host + path}, [] {});
    const std::string failing = host + " is failing";
    const auto position =
        Await<std::optional<Position>>([&](auto done) { cursor.Load(failing, done); }).value();
    Inherited inherited{.done = position.value_or(Position{}).done};
    for (const RefusedEvent& one : cursor.notes().refused) inherited.refused.push_back(one.line);
    cursor.SetRefused(refused);
    cursor.Advance({.low = 7, .done = revision, .through = revision, .from = 7}, 0);
    cursor.SetProblem(failing);
    time_.RunFor(kSecond);
    return inherited;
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

TEST_F(OutputCursorTest, TwoThatAreMendedAtOnceLoseNoRefusedEvent) {
  cluster_.config.webhooks = {"a/chat2", "a/pager2"};
  Start();
  FailAt("a", "/pager", 9, {{"start"}, {"end"}});
  const std::string chat = Destination{.url = "a/chat"}.Id();
  ASSERT_TRUE(
      database_.Apply({.then = {store::Put("webhooks/" + chat, Position{}.ToString())}}).ok());
  FailAt("a", "/chat", 5, {{"end"}});
  for (const char* path : {"/pager2", "/chat2"}) {
    const Inherited inherited = FailAt("a", path, 20);
    EXPECT_EQ(inherited.done, 5);
    EXPECT_THAT(inherited.refused, testing::ElementsAre("start", "end"));
  }
}

TEST_F(OutputCursorTest, TheFirstOfTwoNewOnesLeavesThePredecessorToTheSecond) {
  cluster_.config.webhooks = {"a/chat2", "a/pager2"};
  Start();
  FailAt("a", "/pager", 9, {{"start"}});
  FailAt("a", "/chat2", 20);
  EXPECT_THAT(FailAt("a", "/pager2", 20).refused, testing::ElementsAre("start"));
}

TEST_F(OutputCursorTest, ARewindOfTimeKeepsRefusedEvents) {
  Start();
  FailAt("a", "/", 9, {{"start"}});
  const Position rewound{.low = 3, .done = 9, .through = 9, .from = 3};
  const std::string key = Stored(OutputCursors()).at(0).key;
  ASSERT_TRUE(database_.Apply({.then = {store::Put(key, rewound.ToString())}}).ok());
  EXPECT_THAT(FailAt("a", "/", 9).refused, testing::ElementsAre("start"));
}

TEST_F(OutputCursorTest, OneThatMovesAgainGoesOnFromItsLastPlace) {
  Start();
  FailAt("a", "/", 5);
  EXPECT_EQ(FailAt("b", "/", 10).done, 5);
  EXPECT_EQ(FailAt("c", "/", 15).done, 10);
  EXPECT_EQ(FailAt("c", "/new", 20).done, 15);
  EXPECT_EQ(FailAt("d", "/", 25).done, 20);
}

}  // namespace
}  // namespace needlepoint::delivery
