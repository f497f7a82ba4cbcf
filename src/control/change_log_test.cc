#include "control/change_log.h"

#include "base/dice.h"
#include "base/file.h"
#include "base/known_bug.h"
#include "control/token_book.h"
#include "planner/test_planners.h"

namespace needlepoint::control {
namespace {

class ChangeLogTest : public planner::PlannersTest {
 protected:
  std::vector<LoggedChange> Log() {
    std::vector<LoggedChange> all;
    for (std::optional<int64_t> at = INT64_MAX; at;) {
      ChangeLogPage page = Await<ChangeLogPage>([&](auto done) {
                             ReadChangeLog(Node(2).context(), *at, done);
                           }).value();
      std::ranges::move(page.changes, std::back_inserter(all));
      at = page.next;
    }
    return all;
  }
  std::vector<std::string> Story() {
    std::vector<std::string> story;
    for (const LoggedChange& one : Log())
      story.push_back(fmt::format("{} {} {} {}", one.by, one.action, one.subject, one.name));
    return story;
  }
  store::Publication Append(const std::vector<LoggedChange>& changes, int64_t max_bytes) {
    store::Publication writes;
    ChangeLog::Decode(Stored(ChangeLog::Read().range))
        ->Append(changes, ++seeds_, max_bytes, writes);
    for (const store::Txn& part : writes.body) EXPECT_TRUE(database_.Apply(part).ok());
    return writes;
  }
};

TEST_F(ChangeLogTest, HasEachChangeOnceWithItsEarlierTextThoughAnAnswerIsLost) {
  Start();
  Change(TestChange(TestSource("q")));
  const Request request{.id = "a", .changes = {TestChange(TestSource("q", 7))}, .by = {"(owner)"}};
  planners_[0]->store.lose_reply_to = "changes/";
  ASSERT_FALSE(Submit(request).ok());
  ASSERT_TRUE(Submit(request, 1).ok());
  Change(TestChange(TestSource("q", 7)));
  ASSERT_TRUE(Submit({.changes = {{"q"}}, .replaces = {{"q", 1}}}).ok());
  ASSERT_TRUE(
      Submit({.changes = {TestChange(TestSource("r"))}, .prune = true, .drain = {"ams-1"}}).ok());
  ASSERT_THAT(Story(), testing::ElementsAre("(cluster) drained switch ams-1",
                                            "(cluster) removed query q", "(cluster) added query r",
                                            "(owner) replaced query q", "(cluster) added query q"));
  EXPECT_EQ(Log()[3].earlier_text, TestChange(TestSource("q")).query.value_or(query::Query{}).text);
  EXPECT_EQ(Log()[3].text, Log()[1].earlier_text);
  EXPECT_NE(Log()[3].text, Log()[3].earlier_text);
}

TEST_F(ChangeLogTest, HasOnlyTheDrainsThatChange) {
  Start();
  ASSERT_TRUE(Submit({.drain = {"ams-1"}}).ok());
  ASSERT_TRUE(Submit({.changes = {TestChange(TestSource("q"))}, .drain = {"ams-1"}}).ok());
  ASSERT_TRUE(Submit({.undrain = {"ams-1"}}).ok());
  EXPECT_THAT(Story(),
              testing::ElementsAre("(cluster) undrained switch ams-1", "(cluster) added query q",
                                   "(cluster) drained switch ams-1"));
}

TEST_F(ChangeLogTest, ALargeCommitCountsOnlyIfItWinsAndTheOldestMakeRoom) {
  constexpr int64_t kMaxBytes = 5'000'000;
  Start();
  Dice dice(1);
  std::vector<LoggedChange> changes(40);
  for (LoggedChange& one : changes) {
    while (one.text.size() < 100'000) one.text += std::to_string(dice.Below(1'000'000));
  }
  for (const char* name : {"oldest", "older", "newest"}) {
    changes[0].name = "loser";
    const store::Publication loser = Append(changes, kMaxBytes);
    changes[0].name = name;
    EXPECT_TRUE(database_.Apply(Append(changes, kMaxBytes).commit).value().succeeded);
    EXPECT_FALSE(database_.Apply(loser.commit).value().succeeded);
  }
  const std::vector<LoggedChange> log = Log();
  ASSERT_EQ(log.size(), 80);
  EXPECT_EQ(log[39].name, "newest");
  EXPECT_EQ(log[79].name, "older");
}

TEST_F(ChangeLogTest, APlannerThatIsCutOffDoesNotCallAnUnknownTokenInvalid) {
  Start();
  const TokenBook book(Node(1).context());
  time_.RunFor(kLength);
  EXPECT_TRUE(absl::IsUnauthenticated(book.Find("new").status()));
  planners_[1]->store.cut_off = planners_[1]->store.waits_in_silence = true;
  time_.RunFor(4 * kBeat);
  EXPECT_TRUE(absl::IsUnavailable(book.Find("new").status()));
}

TEST_F(ChangeLogTest, ARevokedTokenReturnsWithARestoreOnlyIfNoListOfThemIsLeft) {
  Start();
  ASSERT_TRUE(database_.Apply({.then = {store::Put(store::kEpochKey, "restored")}}).ok());
  const TemporaryFolder folder;
  TokenBook without_list(Node(0).context(), folder.path() / "lost");
  for (const char* name : {"revoked", "good"})
    ASSERT_TRUE(Await<Token>([&](auto done) { without_list.Add({name, name}, {}, done); }).ok());
  const std::filesystem::path file = folder.path() / "list";
  std::filesystem::create_symlink(file, file);  // Not even root can read that.
  const TokenBook book(Node(1).context(), file);
  time_.RunFor(kLength);
  EXPECT_TRUE(without_list.Find("good").ok());
  KNOWN_BUG(EXPECT_FALSE(without_list.Find("revoked").ok()));
  EXPECT_TRUE(absl::IsUnavailable(book.Find("revoked").status()));
  std::filesystem::remove(file);
  ASSERT_TRUE(ReplaceFile(file, "revoked").ok());
  time_.RunFor(kLength);
  EXPECT_TRUE(book.Find("good").ok());
  EXPECT_FALSE(book.Find("revoked").ok() || without_list.Find("revoked").ok());
}

TEST_F(ChangeLogTest, ATokenIsNotConfirmedByACopyThatDiffersFromTheStore) {
  Start();
  TokenBook book(Node(0).context());
  TokenBook behind(Node(1).context());
  const Caller caller{"noc", "secret"};
  const auto confirm = [&] {
    absl::Status status = absl::UnknownError("no answer");
    behind.Confirm(caller, [&](const absl::Status& answer) { status = answer; });
    time_.RunFor(kBeat);
    return status;
  };
  ASSERT_TRUE(Await<Token>([&](auto done) { book.Add(caller, {}, done); }).ok());
  EXPECT_TRUE(confirm().ok());
  EXPECT_TRUE(confirm().ok());
  const store::KeyRange key = ReadTokenOf(caller).range;
  ASSERT_TRUE(database_.Apply({.then = {store::Put(key.first, "damaged")}}).ok());
  ASSERT_TRUE(behind.Find("secret").ok());
  EXPECT_TRUE(absl::IsUnauthenticated(confirm()));
}

TEST_F(ChangeLogTest, AllTokensNetsTogetherAreBounded) {
  Start();
  TokenBook book(Node(1).context());
  const auto add = [&](const std::string& name, size_t nets) {
    const Caller caller{.name = name, .sha256 = std::to_string(++seeds_), .nets = {nets, "::"}};
    return Await<Token>([&](auto done) { book.Add(caller, {}, done); }).status();
  };
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(add(std::to_string(i), kMaxNetsOfAllTokens / 10).ok());
  EXPECT_THAT(add("more", 1).ToString(), testing::HasSubstr("nets"));
  EXPECT_TRUE(add("without", 0).ok());
  ASSERT_TRUE(Await<Token>([&](auto done) { book.Revoke("0", {}, done); }).ok());
  EXPECT_TRUE(add("0", 1).ok());
  EXPECT_TRUE(add("more", 1).ok());
}

TEST_F(ChangeLogTest, NoChangeCommitsAfterItsTokenIsRevoked) {
  Start();
  TokenBook book(Node(1).context());
  for (const bool while_planning : {false, true}) {
    const Caller caller{"noc", std::to_string(++seeds_)};
    ASSERT_TRUE(Await<Token>([&](auto done) { book.Add(caller, {}, done); }).ok());
    const auto revoke = [&] { book.Revoke("noc", {}, [](const auto&) {}); };
    time_.RunFor(kLength);
    time_.After(while_planning ? 200 * kMillisecond : 0, revoke);
    time_.RunFor(100 * kMillisecond);
    planners_[0]->environment.next_work_takes = 300 * kMillisecond;
    EXPECT_TRUE(absl::IsUnauthenticated(Submit({.drain = {"ams-1"}, .by = caller}).status()));
    EXPECT_FALSE(Await<Token>([&](auto done) { book.Add(caller, {}, done); }).ok());
  }
  EXPECT_THAT(Story(), testing::Each(testing::EndsWith("token noc")));
}

}  // namespace
}  // namespace needlepoint::control
