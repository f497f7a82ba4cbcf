// Against real etcd processes.
#include "etcd/etcd_store.h"

#include <gtest/gtest.h>

#include <csignal>
#include <set>

#include "etcd/etcd_admin.h"
#include "etcd/etcd_alone.h"
#include "etcd/etcd_backup.h"
#include "etcd/etcd_compactor.h"
#include "etcd/test_etcd.h"
#include "store/keys.h"
#include "store/result_log.h"

namespace needlepoint::etcd {
namespace {

constexpr Nanos kPatience = 60 * kSecond;

class EtcdStoreTest : public testing::Test {
 protected:
  void StartCluster(size_t size, int64_t quota_bytes) {
    etcd_.options.quota_bytes = quota_bytes;
    etcd_.options.slack_bytes = 0;
    StartCluster(size);
  }

  void StartCluster(size_t size) {
    ASSERT_EQ(etcd_.Start(size), absl::OkStatus());
    store_.emplace(loop_, etcd_.endpoints);
    admin_.emplace(loop_, etcd_.options, etcd_.endpoints.tls);
    for (size_t i = 0; i < size; ++i) ASSERT_TRUE(Eventually([&] { return admin_->HasQuorum(i); }));
  }

  bool Eventually(const std::function<bool()>& condition) {
    for (const Nanos began = net::SteadyNow(); net::SteadyNow() - began < kPatience;) {
      if (condition()) return true;
      loop_.Sleep(10 * kMillisecond).IgnoreError();
    }
    return false;
  }

  absl::StatusOr<store::TxnResult> Run(store::Txn txn) {
    return loop_.Await<absl::StatusOr<store::TxnResult>>(
        [&](auto done) { store_->Run(txn, done); });
  }
  absl::StatusOr<store::Changes> Wait(store::KeyRange range, store::Revision after) {
    return loop_.Await<absl::StatusOr<store::Changes>>(
        [&](auto done) { store_->Wait(range, after, done); });
  }
  bool HasHistoryAt(store::Revision revision) {
    return !absl::IsOutOfRange(Run({.then = {{.range = {"a"}, .as_of = revision}}}).status());
  }
  void CompactAndWait(store::Revision revision) {
    store_->Compact(revision);
    EXPECT_TRUE(Eventually([&] { return !HasHistoryAt(revision - 1); }));
  }
  bool Holds(store::Condition condition) { return Run({{std::move(condition)}}).value().succeeded; }

  // Exactly once, however often it has to try. Gives the put's revision.
  store::Revision Create(const std::string& key, const std::string& value = "v") {
    absl::StatusOr<store::TxnResult> result;
    EXPECT_TRUE(Eventually([&] {
      return (result =
                  Run({{store::NoKeyIn({key})}, {store::Put(key, value)}, {store::Get({key})}}))
          .ok();
    }));
    return result.value().succeeded ? result->revision : result->entries[0][0].modified;
  }

  // Follows the range until `count` puts have come.
  std::vector<std::string> Follow(const store::KeyRange& range, store::Revision& after,
                                  size_t count) {
    std::vector<std::string> keys;
    Eventually([&] {
      const store::Changes changes = Wait(range, after).value();
      for (const store::Entry& entry : changes.puts) keys.push_back(entry.key);
      after = changes.through;
      return keys.size() >= count;
    });
    return keys;
  }

  TestEtcd etcd_;
  runtime::EventLoop loop_;
  std::optional<EtcdStore> store_;
  std::optional<EtcdAdmin> admin_;
};

using Keys = std::vector<std::string>;

TEST_F(EtcdStoreTest, ReadsRangesOfAnyBytes) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  const std::string binary = std::string("\0\xff\n\"", 4) + std::string(1'000'000, '\x80');
  const store::Revision first = Create("a/1", binary);
  Create("a/2");
  Create("b");
  const store::KeyRange range = store::PrefixRange("a/");
  const store::TxnResult read = *Run({.then = {store::Get(range),
                                               store::GetLast(range),
                                               store::GetKeys(range, 1),
                                               store::Get({"c"}),
                                               {.range = range, .modified_after = first}}});
  ASSERT_EQ(read.entries.size(), 5);
  ASSERT_EQ(read.entries[0].size(), 2);
  EXPECT_EQ(read.entries[0][0].value, binary);
  EXPECT_EQ(read.entries[0][0].modified, first);
  EXPECT_EQ(read.entries[1].at(0).key, "a/2");
  ASSERT_EQ(read.entries[2].size(), 1);
  EXPECT_EQ(read.entries[2][0].value, "");
  EXPECT_TRUE(read.entries[3].empty());
  ASSERT_EQ(read.entries[4].size(), 1);
  EXPECT_EQ(read.entries[4][0].key, "a/2");
}

TEST_F(EtcdStoreTest, AConditionMustHoldForTheWholeRange) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  const store::KeyRange range = store::PrefixRange("a/");
  EXPECT_TRUE(Holds(store::NoKeyIn(range)));
  EXPECT_FALSE(Holds({store::Condition::Kind::kValueEquals, {"a/1"}}));
  const store::Revision first = Create("a/1", "one");
  const store::Revision second = Create("a/2", "two");
  EXPECT_FALSE(Holds(store::NoKeyIn(range)));
  EXPECT_FALSE(Holds(store::UnchangedSince(range, first)));
  EXPECT_TRUE(Holds(store::UnchangedSince(range, second)));
  EXPECT_TRUE(Holds({store::Condition::Kind::kValueEquals, {"a/1"}, 0, "one"}));
  EXPECT_FALSE(Holds({store::Condition::Kind::kValueEquals, range, 0, "one"}));
}

TEST_F(EtcdStoreTest, WaitGivesEachPutOnceAndSaysWhenHistoryIsGone) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  const store::KeyRange range = store::PrefixRange("a/");
  const store::Revision origin = Create("b");
  store::Revision through = origin;
  Create("a/2");
  Create("a/1");
  EXPECT_EQ(Follow(range, through, 2), (Keys{"a/2", "a/1"}));
  ASSERT_TRUE(Run({.then = {store::Delete({"a/1"})}}).ok());
  const store::Revision last = Create("a/3");
  EXPECT_EQ(Follow(range, through, 1), Keys{"a/3"});
  Create("c");
  CompactAndWait(last);
  EXPECT_TRUE(absl::IsOutOfRange(Wait(range, origin).status()));
}

TEST_F(EtcdStoreTest, ReadsWhatWasDeletedUntilItIsCompactedAway) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  const store::Txn earlier{.then = {{.range = {"a"}, .as_of = Create("a")}}};
  ASSERT_TRUE(Run({.then = {store::Delete({"a"})}}).ok());
  EXPECT_EQ(Run(earlier).value().entries.at(0).size(), 1);
  const store::Revision later = Create("b");
  Create("c");
  CompactAndWait(later);
  EXPECT_FALSE(Run(earlier).ok());
}

TEST_F(EtcdStoreTest, TheNewestRevisionIsCompactedOnlyOnceThereIsANewer) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  const store::Revision put = Create("a");
  store_->Compact(Run({.then = {store::Delete({"a"})}}).value().revision);
  ASSERT_TRUE(Eventually([&] { return !HasHistoryAt(put - 1); }));
  EXPECT_TRUE(HasHistoryAt(put));
  Create("b");
  EXPECT_TRUE(Eventually([&] { return !HasHistoryAt(put); }));
}

// A new leader, or the guard of a full store, may ask for what another has had compacted.
TEST_F(EtcdStoreTest, CompactingARevisionAgainIsNoFailure) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  net::HttpClient gateway(loop_.io(), etcd_.endpoints.members[0], etcd_.endpoints.tls);
  const store::Revision newest = Create("a");
  const auto compact = [&](store::Revision revision) {
    const auto response = loop_.Await<absl::StatusOr<net::HttpResponse>>([&](auto done) {
      gateway.Send(CompactionRequest(revision, revision + 1), kPatience, done);
    });
    return GatewayAnswer(response).status();
  };
  EXPECT_EQ(compact(newest - 1), absl::OkStatus());
  EXPECT_TRUE(HasCompacted(compact(newest - 1)));
  EXPECT_FALSE(HasCompacted(compact(newest + 1)));
}

TEST_F(EtcdStoreTest, AWatchGivesEveryPutOfALongRun) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  store::Revision through = Create("b");
  for (int i = 0; i < 400; ++i) {
    const std::string key = "a/" + store::Padded(i);
    Create(key);
    ASSERT_EQ(Follow(store::PrefixRange("a/"), through, 1), Keys{key});
  }
}

// The client's checks for a gap in a watch, and for an old state, rest on these.
TEST_F(EtcdStoreTest, AMemberTellsWhetherItHasARevisionAndAnswersAnEmptyWrite) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  const store::Revision first = Create("a");
  const store::Revision second = Create("b");
  const store::Revision newest = Create("c");
  CompactAndWait(second);
  EtcdClient client(loop_, etcd_.endpoints);
  const auto ask = [&](const net::HttpRequest& call) {
    return ReadReply(loop_.Await<absl::StatusOr<net::HttpResponse>>(
        [&](auto done) { client.member(0).Send(call, kPatience, done); }));
  };
  EXPECT_TRUE(absl::IsOutOfRange(ask(HistoryCall("a", first)).status()));
  EXPECT_EQ(ask(HistoryCall("a", second)).status(), absl::OkStatus());
  EXPECT_EQ(ask(EmptyWriteCall()).value().header.revision, newest);
  EXPECT_GT(ask(QuorumCall()).value().header.term, 0);
}

TEST_F(EtcdStoreTest, TakesABurstOfTransactions) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  constexpr size_t kBurst = 200;
  size_t answered = 0;
  size_t applied = 0;
  for (size_t i = 0; i < kBurst; ++i) {
    store_->Run({.then = {store::Put("a/" + store::Padded(i), "v")}}, [&](const auto& result) {
      ++answered;
      applied += result.ok() ? 1 : 0;
    });
  }
  ASSERT_TRUE(loop_.RunUntil([&] { return answered == kBurst; }).ok());
  EXPECT_GE(applied, EtcdClient::kMaxCallsInFlight);
  EXPECT_GE(Run({.then = {store::GetKeys(store::PrefixRange("a/"))}})->entries[0].size(), applied);
}

TEST_F(EtcdStoreTest, CarriesOnWhileEachMemberInTurnIsPaused) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  store::Revision through = Create("b");
  for (size_t paused = 0; paused < etcd_.members.size(); ++paused) {
    etcd_.members[paused].Signal(SIGSTOP);
    const std::string key = "a/" + store::Padded(paused);
    Create(key);
    EXPECT_EQ(Follow(store::PrefixRange("a/"), through, 1), Keys{key});
    etcd_.members[paused].Signal(SIGCONT);
  }
}

TEST_F(EtcdStoreTest, OneCallOutlivesAPausedMemberOrLeaderWithNoTimeout) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  etcd_.endpoints.election_timeout = 3'600 * kSecond;
  EtcdStore patient(loop_, etcd_.endpoints);
  const auto write = [&] {
    const auto answered = std::make_shared<bool>();
    patient.Run({.then = {store::Put("a", "v")}},
                [answered](auto result) { *answered = result.ok(); });
    return loop_.RunUntil([&] { return *answered; }, kPatience).ok();
  };
  ASSERT_TRUE(write());
  for (size_t paused = 0; paused < etcd_.members.size(); ++paused) {
    etcd_.members[paused].Signal(SIGSTOP);
    const bool written = write();
    etcd_.members[paused].Signal(SIGCONT);
    ASSERT_TRUE(written);
    ASSERT_TRUE(Eventually([&] { return admin_->HasQuorum(paused); }));
  }
}

TEST_F(EtcdStoreTest, AcknowledgesNothingWithoutAQuorum) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  etcd_.members.pop_back();
  etcd_.members.pop_back();
  EXPECT_TRUE(absl::IsUnavailable(Run({.then = {store::Put("a", "v")}}).status()));
  EXPECT_TRUE(absl::IsUnavailable(Run({.conditions = {store::NoKeyIn({"a"})}}).status()));
}

TEST_F(EtcdStoreTest, AClientsReadChangesNothingAndGivesOnlyItsOwnEntries) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  const store::Revision written = Run({.then = {store::Put("k", "v")}}).value().revision;
  for (const char* absent : {"k", "other"}) {
    const store::Txn txn{.conditions = {store::NoKeyIn({absent})},
                         .then = {store::Get({"k"})},
                         .otherwise = {store::Get({"k"})},
                         .for_client = true};
    const store::TxnResult read = Run(txn).value();
    EXPECT_EQ(read.revision, written);
    ASSERT_EQ(read.entries.size(), 1);
    EXPECT_EQ(read.entries[0].at(0).value, "v");
  }
}

TEST_F(EtcdStoreTest, TheSpaceAlarmLiftsOnceThereIsRoom) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1, 4 << 20));
  auto fill = [&, count = 0]() mutable {
    return Run({.then = {store::Put("a/" + store::Padded(count++), std::string(200'000, 'x'))}})
        .status();
  };
  // Early alarms may be due to free pages, which defragmenting gives back.
  ASSERT_TRUE(Eventually([&] {
    if (!absl::IsResourceExhausted(fill())) return false;
    admin_->ClearSpaceAlarm().IgnoreError();
    return absl::IsResourceExhausted(fill());
  }));
  const store::Txn read{.then = {store::GetKeys({"a/" + store::Padded(0)})}, .for_client = true};
  EXPECT_EQ(Run(read).value().entries.at(0).size(), 1);
  const store::Revision deleted =
      Run({.then = {store::Delete({"a/" + store::Padded(1), "a0"})}}).value().revision;
  admin_->ClearSpaceAlarm().IgnoreError();
  EXPECT_TRUE(HasHistoryAt(deleted - 1));  // The newest revision is never compacted.
  ASSERT_TRUE(Run({.then = {store::Delete(store::PrefixRange("a/"))}}).ok());
  EXPECT_TRUE(Eventually([&] {
    admin_->ClearSpaceAlarm().IgnoreError();
    return fill().ok();
  }));
}

// The guard relies on this name to tell whether a member has been sent a copy.
TEST_F(EtcdStoreTest, AMemberCountsTheCopiesThatItIsSent) {
  etcd_.options.entries_between_snapshots = 100;
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  EXPECT_EQ(admin_->CountCopies().value().received, 0);
  etcd_.members.pop_back();
  constexpr int kPastTheKeptLog = 5'300;
  for (int written = 0, pending = 0; written < kPastTheKeptLog;) {
    for (; pending < 100; ++pending) {
      store_->Run({.then = {store::Put("k", "")}}, [&](const auto& result) {
        --pending;
        written += result.ok() ? 1 : 0;
      });
    }
    ASSERT_TRUE(loop_.RunUntil([&] { return pending == 0; }).ok());
  }
  const auto member = StartEtcd(etcd_.options, EtcdStart::kAsIs, {0, 1, 2});
  ASSERT_TRUE(Eventually([&] { return admin_->HasQuorum(2); }));
  EXPECT_GT(admin_->CountCopies().value().received, 0);
}

TEST_F(EtcdStoreTest, TheLogsEndIsReadFromDiskAcrossSegments) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  EXPECT_FALSE(ReadLog(etcd_.folder.path() / "absent").end.HasData());
  Create("first");
  const LogEnd before = ReadLog(etcd_.options.DataFolder()).end;
  EXPECT_TRUE(before.HasData());
  constexpr int kPuts = 70;  // A segment holds 64 MB.
  for (int i = 0; i < kPuts; ++i) Create(store::Padded(i), std::string(1'000'000, 'x'));
  etcd_.members.clear();
  const LogEnd after = ReadLog(etcd_.options.DataFolder()).end;
  EXPECT_EQ(after.term, before.term);
  EXPECT_GE(after.index, before.index + kPuts);

  // A torn last write does not count.
  std::filesystem::path last;
  for (const auto& file :
       std::filesystem::directory_iterator(etcd_.options.DataFolder() / "member" / "wal")) {
    if (file.path().extension() == ".wal") last = std::max(last, file.path());
  }
  std::string segment = *ReadFile(last, 1 << 30);
  segment[segment.rfind("xxxxxxxxxxxxxxxx")] = '\0';
  ASSERT_TRUE(ReplaceFile(last, segment).ok());
  EXPECT_LT(ReadLog(etcd_.options.DataFolder()).end, after);
}

TEST_F(EtcdStoreTest, TheMembersAreReadFromASnapshotAndTheLogAfterIt) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  const std::filesystem::path data = etcd_.options.DataFolder();
  const auto peers = [&] {
    std::set<std::string> urls;
    for (const LoggedMember& member : ReadLog(data).members) urls.insert(member.peer_url);
    return urls;
  };
  const auto url = [&](size_t member) { return etcd_.options.PeerUrl(member); };
  EXPECT_EQ(peers(), (std::set{url(0), url(1), url(2)}));
  const auto has_snapshot = [&] {
    return std::ranges::any_of(std::filesystem::directory_iterator(data / "member" / "snap"),
                               [](const auto& file) { return file.path().extension() == ".snap"; });
  };
  for (int pending = 0; !has_snapshot();) {
    for (; pending < 100; ++pending)
      store_->Run({.then = {store::Put("k", "")}}, [&](auto) { --pending; });
    ASSERT_TRUE(loop_.RunUntil([&] { return pending == 0; }).ok());
  }
  EXPECT_TRUE(Eventually([&] { return peers().size() == 3; }));
  EXPECT_TRUE(Eventually([&] { return admin_->Remove(0).ok(); }));
  EXPECT_TRUE(Eventually([&] { return peers() == std::set{url(1), url(2)}; }));
  const LogState log = ReadLog(data);
  ASSERT_NE(log.Find(log.id), nullptr);
  EXPECT_EQ(log.Find(log.id)->peer_url, url(2));
}

TEST_F(EtcdStoreTest, ADiskThatStartsAloneKeepsItsLastWriteAndFencesEarlierClients) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  Create("last");
  // It has the entry once it can read, but only the next would tell its disk of the commit.
  ASSERT_TRUE(Eventually([&] { return admin_->HasQuorum(2); }));
  etcd_.members.clear();
  LoneEtcd alone(loop_, etcd_.options, etcd_.endpoints.tls);
  ASSERT_EQ(alone.Supersede(SupersedingTerm(net::WallNow(), 0, 0)), absl::OkStatus());
  const auto member = StartEtcd(etcd_.options, EtcdStart::kAsIs, {2});
  ASSERT_TRUE(Eventually([&] { return admin_->HasQuorum(2); }));
  EXPECT_TRUE(Eventually(
      [&] { return IsRestoredStore(Run({.then = {store::Put("stale", "")}}).status()); }));

  runtime::EventLoop loop;
  EtcdStore fresh(loop, {{etcd_.endpoints.members[2]}, etcd_.endpoints.tls});
  const auto read = loop.Await<absl::StatusOr<store::TxnResult>>([&](auto done) {
    fresh.Run({.then = {store::Get({"last"}), store::Get({"stale"})}}, done);
  });
  EXPECT_EQ(read.value().entries.at(0).size(), 1);
  EXPECT_EQ(read.value().entries.at(1).size(), 0);
}

TEST_F(EtcdStoreTest, AClientStartsAgainIfTheStoreIsFoundedAnew) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  Create("first");
  etcd_.members.clear();
  std::filesystem::remove_all(etcd_.options.DataFolder());
  const auto member = StartEtcd(etcd_.options, EtcdStart::kAsIs, {0});
  absl::Status read;
  ASSERT_TRUE(Eventually([&] { return !absl::IsUnavailable(read = Run({}).status()); }));
  EXPECT_TRUE(IsRestoredStore(read)) << read;
}

TEST_F(EtcdStoreTest, ResultsLeaveRoomForTheWritesThatDeleteThem) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1, 16 << 20));
  Window next = 1;
  const auto rationed = [&] {
    admin_->RationSpace();
    const std::string key = store::kResults.Key(next++, "total");
    return Run({.then = {store::Put(key, std::string(100'000, 'x'))}}).status();
  };
  const auto commit = [&] {
    // It compacts, if the writes have outrun etcd's figure of its size.
    admin_->ClearSpaceAlarm().IgnoreError();
    return rationed();
  };
  // The alarm refuses writes too, but only until the file is defragmented.
  ASSERT_TRUE(Eventually([&] {
    if (!absl::IsResourceExhausted(commit())) return false;
    const absl::StatusOr<store::TxnResult> crowded =
        Run({.then = {store::Get({std::string(store::kCrowdedKey)})}});
    return crowded.ok() && !crowded->entries[0].empty();
  }));
  absl::StatusOr<store::Revision> deleted;
  ASSERT_TRUE(Eventually([&] {
    admin_->ClearSpaceAlarm().IgnoreError();
    deleted = loop_.Await<absl::StatusOr<store::Revision>>(
        [&](auto done) { store::DeleteResultsBefore(*store_, next, done); });
    return deleted.ok();
  }));
  EXPECT_TRUE(absl::IsResourceExhausted(rationed()));
  store_->Compact(*deleted);
  EXPECT_TRUE(Eventually([&] { return commit().ok(); }));
}

TEST_F(EtcdStoreTest, ABurstPastTheQuotaStopsNoWriteThatMakesRoom) {
  etcd_.options.quota_bytes = 1 << 20;
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  const auto commit = [&](Window window, bool makes_room = false) {
    const store::Operation put =
        store::Put(store::kResults.Key(window, "total"), std::string(500'000, 'x'));
    return Run({.then = {put}, .makes_room = makes_room}).status();
  };
  Window next = 2;
  for (; next < 10; ++next) ASSERT_EQ(commit(next), absl::OkStatus());
  ASSERT_TRUE(Eventually([&] {
    admin_->RationSpace();
    return absl::IsResourceExhausted(commit(next++));
  }));
  EXPECT_EQ(commit(1, /*makes_room=*/true), absl::OkStatus());
  const auto deleted = loop_.Await<absl::StatusOr<store::Revision>>(
      [&](auto done) { store::DeleteResultsBefore(*store_, next, done); });
  ASSERT_EQ(deleted.status(), absl::OkStatus());
  store_->Compact(*deleted);
  EXPECT_TRUE(Eventually([&] {
    admin_->RationSpace();
    return commit(next).ok();
  }));
}

TEST_F(EtcdStoreTest, ResultsThatWaitForRoomAreNotLoggedAtEachTry) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1));
  Create(store::kCrowdedKey);
  const store::Txn commit{
      .then = {store::Put(store::kResults.Key(1, "q"), std::string(1'000'000, 'x'))}};
  for (int tries = 0; tries < 80; ++tries)
    ASSERT_TRUE(Eventually([&] { return absl::IsResourceExhausted(Run(commit).status()); }));
  // Each has 64 MB.
  const auto is_segment = [](const auto& file) { return file.path().extension() == ".wal"; };
  const std::filesystem::directory_iterator log(etcd_.options.DataFolder() / "member" / "wal");
  EXPECT_EQ(std::ranges::count_if(log, is_segment), 1);
  ASSERT_TRUE(
      Eventually([&] { return Run({.then = {store::Delete({store::kCrowdedKey})}}).ok(); }));
  EXPECT_TRUE(Eventually([&] { return Run(commit).ok(); }));
}

class FullStoreTest : public EtcdStoreTest {
 protected:
  void FillWith(const store::WindowKeys& keys) {
    ASSERT_NO_FATAL_FAILURE(StartCluster(1, 4 << 20));
    for (const char* key : {store::kCrowdedKey, store::kLeaderKey}) Create(key);
    Window next = 0;
    ASSERT_TRUE(Eventually([&] {
      const store::Operation put = store::Put(keys.Key(next++, "q"), std::string(200'000, 'x'));
      return absl::IsResourceExhausted(Run({.then = {put}, .makes_room = true}).status());
    }));
    // The guard is to find it full however much defragmenting frees.
    etcd_.options.quota_bytes /= 4;
    admin_.emplace(loop_, etcd_.options, etcd_.endpoints.tls);
  }
  bool TakesWrites() {
    admin_->ClearSpaceAlarm().IgnoreError();
    return Run({.then = {store::Put("large", std::string(1'000'000, 'x'))}}).ok();
  }
};

TEST_F(FullStoreTest, ItsVeryLastDeletionFreesIt) {
  ASSERT_NO_FATAL_FAILURE(FillWith(store::kResults));
  ASSERT_TRUE(Run({.then = {store::Delete(store::kResults.From(0))}}).ok());
  EXPECT_TRUE(Eventually([&] { return TakesWrites(); }));
}

TEST_F(FullStoreTest, ItDropsTheRowsForEarlierWithoutAnyPlanner) {
  ASSERT_NO_FATAL_FAILURE(FillWith(store::kKeptRows));
  EXPECT_TRUE(Eventually([&] { return TakesWrites(); }));
}

TEST_F(EtcdStoreTest, TheBackupOfAFullStoreCanBeRestored) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1, 4 << 20));
  int puts = 0;
  ASSERT_TRUE(Eventually([&] {
    return absl::IsResourceExhausted(
        Run({.then = {store::Put(store::Padded(puts++), std::string(500'000, 'x'))}}).status());
  }));
  const std::filesystem::path file = etcd_.folder.path() / "backup";
  ASSERT_TRUE(SaveBackup(loop_, etcd_.options, etcd_.endpoints.tls, {}, file).ok());
  etcd_.members.clear();
  etcd_.options.folder = etcd_.folder.path() / "new";
  etcd_.options.members[0].guard = etcd_.FreeAddress();
  runtime::EventLoop loop;
  EXPECT_EQ(RestoreBackup(loop, etcd_.options, etcd_.endpoints.tls, file), absl::OkStatus());
}

TEST_F(EtcdStoreTest, ARestoreWaitsForThePortOfAMemberThatIsStillDying) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(1, 4 << 20));
  const std::filesystem::path file = etcd_.folder.path() / "backup";
  ASSERT_TRUE(Eventually([&] { return Run({.then = {store::Put("key", "value")}}).ok(); }));
  ASSERT_TRUE(SaveBackup(loop_, etcd_.options, etcd_.endpoints.tls, {}, file).ok());
  etcd_.members.clear();
  etcd_.options.folder = etcd_.folder.path() / "new";
  etcd_.options.members[0].guard = etcd_.FreeAddress();
  etcd_.options.members[0].peer = etcd_.FreeAddress();
  runtime::EventLoop loop;
  auto dying = net::Listener::Open(loop.io(), etcd_.options.members[0].peer, etcd_.endpoints.tls,
                                   [](const auto& /*socket*/) {});
  ASSERT_TRUE(dying.ok());
  loop.AfterWall(2 * kSecond, [&] { dying = absl::CancelledError(); });
  EXPECT_EQ(RestoreBackup(loop, etcd_.options, etcd_.endpoints.tls, file), absl::OkStatus());
}

}  // namespace
}  // namespace needlepoint::etcd
