#include "delivery/subscription.h"

#include <numeric>
#include <random>

#include "delivery/look_up.h"
#include "planner/test_planners.h"

namespace needlepoint::delivery {
namespace {

using testing::ElementsAre;
using Seen = std::map<std::string, std::vector<Window>>;

class SubscriptionTest : public planner::PlannersTest {
 protected:
  absl::StatusOr<std::shared_ptr<Subscription>> Open(Subscription::Options options,
                                                     int planner = 0) {
    return Await<std::shared_ptr<Subscription>>(
        [&](auto done) { Subscription::Open(Node(planner).results(), options, done); });
  }
  absl::StatusOr<Subscription::Page> Next(Subscription& subscription) {
    return Await<Subscription::Page>([&](auto done) { subscription.Next(done); });
  }
  void ReadAll(Subscription& subscription, Seen& seen) {
    const store::Revision end = database_.revision();
    for (int pages = 0; subscription.position().done < end; ++pages) {
      ASSERT_LT(pages, 1'000);
      const Subscription::Page page = Next(subscription).value();
      for (const Delivery& got : page) seen[got.record->query].push_back(got.record->window);
    }
  }
  void Play(Window first, Window end) {
    for (Window window = first; window < end; ++window) {
      control::PutResults(database_, {control::TestResult("q", window)}, window);
      time_.RunFor(kLength);
    }
  }
};

TEST_F(SubscriptionTest, StartsAtAWindowOrAtWhatComesNext) {
  Start();
  control::PutResults(database_,
                      {control::TestResult("a", kFirst), control::TestResult("b", kFirst)});
  control::PutResults(database_, {control::TestResult("a", kFirst + 1)});
  const auto live = Open({}).value();
  const auto from = Open({.from = kFirst + 1, .queries = {"a"}}).value();
  control::PutResults(database_,
                      {control::TestResult("a", kFirst + 2), control::TestResult("b", kFirst + 1)});
  Seen seen_live;
  Seen seen_from;
  ReadAll(*live, seen_live);
  ReadAll(*from, seen_from);
  EXPECT_EQ(seen_live, (Seen{{"a", {kFirst + 2}}, {"b", {kFirst + 1}}}));
  EXPECT_EQ(seen_from, (Seen{{"a", {kFirst + 1, kFirst + 2}}}));
}

TEST_F(SubscriptionTest, AReaderOfFewQueriesDoesNotReadTheOthersResults) {
  constexpr Window kWindows = 200;
  constexpr int kQueries = 60;
  Start();
  Seen stored;
  for (Window i = 0; i < kWindows; ++i) {
    const Window window = kFirst + i + (i < kWindows / 2 ? 0 : 50'000);
    for (int number = 0; number < kQueries; ++number) {
      const std::string query = fmt::format("q{}", number);
      if (query == "q30" && i % 7 != 0) continue;
      control::PutResults(database_, {control::TestResult(query, window)});
      stored[query].push_back(window);
    }
  }
  Restart(1);  // So it reads the store.
  time_.RunFor(control::kBeat);
  for (const std::set<std::string>& queries :
       {std::set<std::string>{"q3"}, {"q30"}, {"q3", "q30", "q9"}}) {
    const size_t before = planners_[1]->store.entries_read;
    Seen seen;
    ReadAll(*Open({.from = kFirst, .queries = queries}, 1).value(), seen);
    EXPECT_EQ(seen.size(), queries.size());
    for (const std::string& query : queries) EXPECT_EQ(seen[query], stored[query]) << query;
    EXPECT_LT(planners_[1]->store.entries_read - before, kWindows * kQueries / 8);
  }
}

TEST_F(SubscriptionTest, APlannerThatIsBackKnowsThatItWouldKeepAReaderWaiting) {
  Start();
  Play(kFirst, kFirst + 1);
  planners_[1]->store.cut_off = true;
  planners_[1]->store.waits_lag = 20 * kLength;
  Play(kFirst + 1, kFirst + 9);
  const Position live = Open({}).value()->position();
  planners_[1]->store.cut_off = false;
  const auto moved = Open({.position = live}, 1).value();
  EXPECT_TRUE(moved->WaitsForCatchUp());
  EXPECT_FALSE(Open({}).value()->WaitsForCatchUp());
  planners_[1]->store.waits_lag = 0;
  Play(kFirst + 9, kFirst + 30);
  EXPECT_FALSE(moved->WaitsForCatchUp());
}

TEST_F(SubscriptionTest, ARepeatedResultComesOnceForEachWindowThatIsAskedFor) {
  constexpr Window kLast = kFirst + 9'999;
  const auto line_of = [](const std::string& query, Window window) {
    query::Result result = control::TestResult(query, window, {}, {"0.0.0.0/0"});
    result.start = window * kLength;
    return query::FormatResult(result);
  };
  Start();
  const Position live = Open({}).value()->position();
  const Position ahead = Open({.from = kFirst + 500}).value()->position();
  for (const char* query : {"a", "b"}) {
    control::PutRepeated(database_, kFirst, control::TestResult(query, kLast, {}, {"0.0.0.0/0"}),
                         kLength);
  }
  Restart(1);  // So it reads the store, and the other its memory.
  time_.RunFor(control::kBeat);
  const Position behind = Open({.from = kFirst + 700}).value()->position();
  for (auto [at, first] :
       {std::pair(live, kFirst), {ahead, kFirst + 500}, {behind, kFirst + 700}}) {
    std::map<std::string, Window> next = {{"a", first}, {"b", first}};
    for (int turn = 0; next["b"] <= kLast; ++turn) {
      ASSERT_LT(turn, 100);
      const auto reader = Open({.position = *Position::Parse(at.ToString())}, turn % 2).value();
      Subscription::Page page;
      for (int tries = 0; page.empty() && tries < 10; ++tries) page = Next(*reader).value();
      ASSERT_LT(page.size(), 5'000);
      // It leaves in the middle of the page.
      for (const Delivery& got : std::span(page).first(std::min<size_t>(page.size(), 1'234))) {
        ASSERT_EQ(got.record->window, next[got.record->query]++);
        ASSERT_EQ(got.line(), line_of(got.record->query, got.record->window));
        at = got.after;
      }
    }
    EXPECT_EQ(next["a"], kLast + 1);
  }
  const auto with_old_id = Open({.position = live, .from = kFirst + 500}).value();
  EXPECT_EQ(Next(*with_old_id).value().at(0).record->window, kFirst + 500);
  const auto look_up = [&](Window window) {
    return Await<std::string>(
        [&](auto done) { LookUpResult(Node(0).context().store, "b", window, done); });
  };
  for (const Window window : {kFirst, kFirst + 77, kLast}) {
    EXPECT_EQ(look_up(window).value(), line_of("b", window));
  }
  EXPECT_TRUE(absl::IsNotFound(look_up(kFirst - 1).status()));
}

// Queries run at uneven paces while the reader stops after any line and resumes at any planner.
class ResumeTest : public SubscriptionTest, public testing::WithParamInterface<int> {};

TEST_P(ResumeTest, GivesEachResultOnceAndInOrderThroughCrashesAndCompaction) {
  std::mt19937 random(GetParam());
  Start();
  Seen committed;
  Seen seen;
  std::vector<Window> next(40, kFirst);
  Position position = Open({.from = kFirst}).value()->position();
  for (int round = 0; round < 40; ++round) {
    for (auto commits = random() % 10; commits > 0; --commits) {
      std::vector<query::Result> results;
      const Window settled = std::ranges::min(next);
      for (size_t i = 0; i < next.size(); ++i) {
        if (random() % 2 == 0) continue;
        results.push_back(control::TestResult(fmt::format("q{}", i), next[i]));
        committed[results.back().query].push_back(next[i]++);
      }
      control::PutResults(database_, results, settled);
    }
    if (random() % 3 == 0) database_.Compact(database_.revision()).IgnoreError();
    if (random() % 3 == 0) Restart(random() % 3);
    const auto reader =
        Open({Position::Parse(position.ToString()).value()}, static_cast<int>(random() % 3))
            .value();
    size_t wanted = random() % 250;
    for (int pages = 0; pages < 6 && wanted > 0; ++pages) {
      const Subscription::Page page = Next(*reader).value();
      for (size_t i = 0; i < page.size() && wanted > 0; ++i, --wanted) {
        seen[page[i].record->query].push_back(page[i].record->window);
        position = page[i].after;
      }
      if (wanted > 0) position = reader->position();
    }
  }
  ReadAll(*Open({position}).value(), seen);
  EXPECT_EQ(seen, committed);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ResumeTest, testing::Range(0, 8));

TEST_F(SubscriptionTest, ResumesAtAnotherPlannerWhileTheStoreIsSilent) {
  Start();
  const Position position = Open({}).value()->position();
  Play(kFirst, kFirst + 2);
  planners_[1]->store.cut_off = true;
  const Subscription::Page page = Next(*Open({position}, 1).value()).value();
  ASSERT_EQ(page.size(), 2);
  EXPECT_EQ(page[0].record->window, kFirst);
  EXPECT_EQ(page[1].record->window, kFirst + 1);
}

TEST_F(SubscriptionTest, AReaderThatIsBehindGetsTheOldestWindowFirst) {
  Start();
  const Position position = Open({}).value()->position();
  control::PutResults(database_, {control::TestResult("prompt", kFirst + 1)});
  control::PutResults(database_, {control::TestResult("taken_over", kFirst)});
  time_.RunFor(control::kBeat);
  const Subscription::Page page = Next(*Open({position}, 1).value()).value();
  ASSERT_EQ(page.size(), 2);
  EXPECT_EQ(page[0].record->query, "taken_over");

  planners_[2]->store.cut_off = true;
  const Subscription::Page rest = Next(*Open({page[0].after}, 2).value()).value();
  ASSERT_EQ(rest.size(), 1);
  EXPECT_EQ(rest[0].record->query, "prompt");
}

TEST_F(SubscriptionTest, WhatIsPastTheRetentionIsAnErrorNotAGap) {
  cluster_.config.retention = 10 * kLength;
  Start();
  Play(kFirst, kFirst + 2);
  const auto stalled = Open({.from = kFirst}).value();
  const Position old = stalled->position();
  Play(kFirst + 2, kFirst + 30);
  EXPECT_TRUE(absl::IsOutOfRange(Open({.from = kFirst}).status()));
  EXPECT_TRUE(absl::IsOutOfRange(Open({old}, 1).status()));
  EXPECT_TRUE(absl::IsOutOfRange(Next(*stalled).status()));
  Seen seen;
  ReadAll(*Open({.from = 0, .from_oldest = true}).value(), seen);
  EXPECT_GE(seen["q"].size(), 10);
  EXPECT_EQ(seen["q"].back(), kFirst + 29);
}

TEST_F(SubscriptionTest, AReaderOfAQuietQueryStaysInsideTheRetention) {
  cluster_.config.retention = 10 * kLength;
  Start();
  const auto reader = Open({.queries = {"rare"}}).value();
  Seen seen;
  for (Window window = kFirst; window < kFirst + 30; ++window) {
    Play(window, window + 1);
    ReadAll(*reader, seen);
  }
  Restart(1);
  control::PutResults(database_, {control::TestResult("rare", kFirst + 30)});
  ReadAll(*Open({reader->position()}, 1).value(), seen);
  EXPECT_THAT(seen["rare"], ElementsAre(kFirst + 30));
}

TEST_F(SubscriptionTest, AReaderThatStaysALittleBehindStaysInsideTheRetention) {
  cluster_.config.retention = 10 * kLength;
  Start();
  const auto reader = Open({}).value();
  for (Window window = kFirst; window < kFirst + 30; ++window) {
    for (int half = 0; half < 2; ++half) {
      std::vector<query::Result> results;
      for (int i = 0; i < 48; ++i) {
        results.push_back(control::TestResult(fmt::format("q{}_{}", half, i), window));
      }
      control::PutResults(database_, results, window);
    }
    time_.RunFor(kLength);
    if (window >= kFirst + 2) Next(*reader).value();
  }
  EXPECT_GE(reader->position().Oldest(), kFirst + 20);
  Restart(1);
  Seen seen;
  ReadAll(*Open({reader->position()}, 1).value(), seen);
}

TEST_F(SubscriptionTest, AReaderFromTheOldestIsNotOvertakenByASweep) {
  Start();
  Play(kFirst, kFirst + 10);
  const auto sweep = [&](Window floor) {
    ASSERT_TRUE(Await<store::Revision>([&](auto done) {
                  store::DeleteResultsBefore(planners_[0]->store, floor, done);
                }).ok());
  };
  sweep(kFirst + 1);
  const auto reader = Open({.from = 0, .from_oldest = true}).value();
  sweep(kFirst + 3);
  const Subscription::Page first = Next(*reader).value();
  ASSERT_EQ(first.size(), 1);
  sweep(kFirst + 8);
  Seen seen = {{"q", {first[0].record->window}}};
  ReadAll(*reader, seen);
  std::vector<Window> unbroken(kFirst + 10 - first[0].record->window);
  std::iota(unbroken.begin(), unbroken.end(), first[0].record->window);
  EXPECT_EQ(seen["q"], unbroken);
}

TEST_F(SubscriptionTest, APageOfLargeResultsIsShort) {
  Start();
  const Position before = Open({}).value()->position();
  constexpr size_t kResultBytes = 1'000'000;
  constexpr Window kWindows = 24;
  for (Window window = kFirst; window < kFirst + kWindows; ++window) {
    query::Result result = control::TestResult("q", window);
    result.labels["padding"] = std::string(kResultBytes, 'x');
    control::PutResults(database_, {result});
  }
  time_.RunFor(control::kBeat);
  Restart(1);  // So this one reads from the store, and the other from memory.
  for (const int planner : {0, 1}) {
    const auto reader = Open({before}, planner).value();
    Window next = kFirst;
    for (int pages = 0; next < kFirst + kWindows && pages < 100; ++pages) {
      const Subscription::Page page = Next(*reader).value();
      EXPECT_LE(page.size(), 2);
      for (const Delivery& got : page) EXPECT_EQ(got.record->window, next++);
    }
    EXPECT_EQ(next, kFirst + kWindows);
  }
}

TEST_F(SubscriptionTest, RefusesAPositionThatItDidNotGive) {
  Start();
  EXPECT_FALSE(Position::Parse("12").ok());
  EXPECT_FALSE(Position::Parse("0-0-0-0-0-q\n\ndata: forged").ok());
  EXPECT_TRUE(absl::IsInvalidArgument(Open({Position{0, 9'999, 9'999}}).status()));
}

}  // namespace
}  // namespace needlepoint::delivery
