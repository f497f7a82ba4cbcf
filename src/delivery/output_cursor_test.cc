#include "delivery/output_cursor.h"

#include <random>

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

TEST_F(OutputCursorTest, ASlowOneThatIsReplacedBesideAFailingOneKeepsItsBacklog) {
  Start();
  RunWebhook("slow/one", "slow is failing", "");
  FailAt("a", "/", 9);
  EXPECT_EQ(FailAt("slow", "/batch", 20).done, 0);
}

TEST_F(OutputCursorTest, OneThatMayReplaceNoneGetsAllThatTheStoreHolds) {
  cluster_.config.webhooks = {"b/added", "c/moved"};
  Start();
  ASSERT_TRUE(database_.Apply({.then = {store::kFloor.Put(3)}}).ok());
  FailAt("a", "/", 9);
  EXPECT_EQ(RunWebhook("c/moved", "c is failing", ""), 3);
  EXPECT_EQ(RunWebhook("b/added", "b is failing", ""), 3);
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

TEST_F(OutputCursorTest, AUrlThatIsPutBackKeepsItsRefusedEvents) {
  Start();
  FailAt("a", "/", 9, {{"start"}});
  FailAt("a", "/typo", 9, {{"start"}});
  EXPECT_THAT(FailAt("a", "/", 9).refused, testing::ElementsAre("start"));
}

// Two receivers keep failing while their URLs are edited. Event n has revision n and window n.
class UrlEditsTest : public OutputCursorTest, public testing::WithParamInterface<int> {
 protected:
  struct Receiver {
    std::string name;
    std::string host;
    std::string url;
    std::set<int64_t> taken;
  };

  void EditUrls() {
    cluster_.config.webhooks.clear();
    for (Receiver& receiver : receivers_) {
      if (receiver.url.empty() || random_() % 4 > 0) {
        receiver.host = fmt::format("host{}", random_() % 3);
        receiver.url = fmt::format("{}/{}{}", receiver.host, receiver.name, random_() % 2);
      }
      cluster_.config.webhooks.push_back(receiver.url);
    }
  }

  static void ExpectAllToComeInOrder(const Receiver& receiver, const Position& at,
                                     const std::vector<RefusedEvent>& refused) {
    std::set<int64_t> safe = receiver.taken;
    std::vector<int64_t> order(refused.size());
    std::ranges::transform(refused, order.begin(), &RefusedEvent::revision);
    for (int64_t n = 1; n <= kEvents; ++n) {
      if (at.LinesHad({.revision = n, .window = n, .lines = {""}}) == 0) order.push_back(n);
    }
    safe.insert(order.begin(), order.end());
    EXPECT_EQ(safe.size(), kEvents) << receiver.url << " loses events";
    EXPECT_TRUE(std::ranges::is_sorted(order)) << receiver.url << " gets events out of order";
  }

  void Lead(Receiver& receiver) {
    const control::Context context{.cluster = cluster_,
                                   .environment = Node().context().environment,
                                   .store = Node().context().store};
    OutputCursor cursor(context, {.url = receiver.url}, [] {});
    const std::string failing = receiver.host + " is failing";
    const auto loaded =
        Await<std::optional<Position>>([&](auto done) { cursor.Load(failing, done); });
    Position at = loaded.value().value_or(Position{});
    std::vector<RefusedEvent> refused = cursor.notes().refused;
    ExpectAllToComeInOrder(receiver, at, refused);
    for (auto left = random_() % 6; left > 0; --left) {
      const int64_t n = std::max(at.done + 1, at.Oldest());
      if (random_() % 3 == 0) {
        refused.push_back({.line = std::to_string(n), .revision = n, .window = n});
      } else {
        receiver.taken.insert(n);
      }
      const Position in_pass{.low = n + 2, .done = at.done, .through = n + 1, .window = n + 1};
      at = random_() % 2 == 0 ? in_pass : Position{.low = n + 1, .done = n, .through = n};
    }
    cursor.SetRefused(refused);
    cursor.Advance(at, 0);
    cursor.SetProblem(failing);
    time_.RunFor(kSecond);
  }

  static constexpr int64_t kEvents = 100;
  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  std::vector<Receiver> receivers_ = {{"chat"}, {"pager"}};
};

TEST_P(UrlEditsTest, LoseNoEventAndKeepTheOrder) {
  Start();
  for (int edit = 0; edit < 12; ++edit) {
    EditUrls();
    if (random_() % 2 == 0) std::swap(receivers_[0], receivers_[1]);
    for (Receiver& receiver : receivers_) Lead(receiver);
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, UrlEditsTest, testing::Range(0, 100));

}  // namespace
}  // namespace needlepoint::delivery
