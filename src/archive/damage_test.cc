// One damaged record in the store costs only itself.
#include "archive/test_archives.h"

namespace needlepoint::archive {
namespace {

class DamageTest : public ArchivesTest {
 protected:
  // The planners start afterwards, so that they have nothing in memory.
  void Damage(const std::string& key) {
    Start();
    Play(3);
    planners_ = {};
    Play(3);
    Overwrite(key);
  }

  void Overwrite(const std::string& key) {
    const auto listener = std::exchange(*listener_, [](const store::Entry&) {});
    ASSERT_TRUE(database_.Apply({.then = {store::Put(key, "damaged")}}).ok());
    *listener_ = listener;
    for (const int planner : {0, 1, 2}) Restart(planner);
  }

  std::string AllProblems() {
    std::string all;
    for (const int planner : {0, 1, 2})
      all += fmt::to_string(fmt::join(Node(planner).StorageProblems(), " "));
    return all;
  }

  void ExpectTheRestToGoOn(const std::string& key) {
    Damage(key);
    Play(40);
    EXPECT_THAT(AllProblems(), testing::HasSubstr(key));
    EXPECT_GT(Floor(), kFirst + 10);
    EXPECT_EQ(History(0, "b").value(), Committed("b"));
    EXPECT_FALSE(Committed("", kFirst + 20).empty());
  }
};

TEST_F(DamageTest, AResult) { ExpectTheRestToGoOn(store::kResults.Key(kFirst + 4, "a")); }

TEST_F(DamageTest, TheHistoryNamesAResultThatWasSkipped) {
  ExpectTheRestToGoOn(store::kResults.Key(kFirst + 4, "a"));
  ASSERT_EQ(History(0, "a").value().size() + 1, Committed("a").size());
  EXPECT_EQ(lost_, Windows(Span(kFirst + 4, kFirst + 5)));
  ASSERT_TRUE(History(0, "a", kFirst + 5).ok());
  EXPECT_TRUE(lost_.empty());
  ASSERT_TRUE(History(0, "b").ok());
  EXPECT_TRUE(lost_.empty());
  Watcher watcher;
  EXPECT_THAT(Watch(0, watcher).ToString(), testing::HasSubstr("of a was damaged"));
  EXPECT_EQ(watcher.lines["a"], Committed("a", 0, kFirst + 3));
}

TEST_F(DamageTest, AWatcherOfAllThatIsKeptPassesOverIt) {
  ExpectTheRestToGoOn(store::kResults.Key(kFirst + 4, "a"));
  from_oldest_ = true;
  Watcher watcher;
  EXPECT_EQ(Watch(0, watcher), absl::OkStatus());
  EXPECT_EQ(watcher.lines["a"], History(0, "a").value());
  EXPECT_THAT(AllProblems(), testing::HasSubstr("of a was damaged"));
}

TEST_F(DamageTest, AllTheWindowsOfAStretchAreNamed) {
  Start();
  Play(3);
  planners_ = {};
  Leap(40);
  Overwrite(store::kResults.Key(kFirst + 42, "a"));
  time_.RunFor(40 * kLength);
  Play(40);
  ASSERT_GT(Floor(), kFirst + 42);
  ASSERT_TRUE(History(0, "a", 0, kFirst + 9).ok());
  EXPECT_EQ(lost_, Windows(Span(kFirst + 3, kFirst + 10)));
  Watcher watcher;
  EXPECT_THAT(Watch(0, watcher).ToString(),
              testing::HasSubstr(fmt::format("windows {} to {} of a", kFirst + 3, kFirst + 42)));
  EXPECT_EQ(watcher.lines["a"], Committed("a", 0, kFirst + 2));
}

TEST_F(DamageTest, AnEvent) {
  ExpectTheRestToGoOn(delivery::kEventLog.keys.Key(kFirst + 1, "a"));
  ASSERT_TRUE(History(0, "").ok());
  EXPECT_EQ(lost_, Windows(Span(kFirst + 1, kFirst + 2)));
}

TEST_F(DamageTest, AnAlertsState) { ExpectTheRestToGoOn("alerts/state/a"); }

TEST_F(DamageTest, ACursorIsMadeAgain) {
  Damage("cursors/a");
  ASSERT_TRUE(database_.Apply({.then = {store::kSettled.Put(kFirst + 2)}}).ok());
  bool named = false;
  for (int i = 0; i < 15; ++i, time_.RunFor(kSecond))
    named |= AllProblems().find("cursors/a") != std::string::npos;
  EXPECT_TRUE(named);
  EXPECT_EQ(control::TestCursors(database_).by_query.at("a"), (store::Cursor{kFirst, next_ - 1}));
  Play(30);
  ExpectWholeAt(0);
}

}  // namespace
}  // namespace needlepoint::archive
