// One damaged record in the store costs only itself.
#include "archive/test_archives.h"
#include "base/known_bug.h"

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

TEST_F(DamageTest, KnownBugTheHistoryNamesAResultThatWasSkipped) {
  ExpectTheRestToGoOn(store::kResults.Key(kFirst + 4, "a"));
  ASSERT_EQ(History(0, "a").value().size() + 1, Committed("a").size());
  KNOWN_BUG(EXPECT_FALSE(lost_.empty()));
}

TEST_F(DamageTest, AnEvent) { ExpectTheRestToGoOn(delivery::kEventLog.keys.Key(kFirst + 1, "a")); }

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
