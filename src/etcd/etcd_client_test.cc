// Against members that answer only as they are told to.
#include "etcd/etcd_client.h"

#include <gtest/gtest.h>

#include <protozero/pbf_reader.hpp>

#include "base/must.h"
#include "etcd/etcd_admin.h"
#include "etcd/etcd_store.h"
#include "etcd/test_member.h"
#include "store/change_key.h"
#include "store/keys.h"

namespace needlepoint::etcd {
namespace {

using nlohmann::json;

// Whether the body of a TxnCall has a deletion in either branch.
bool Deletes(const std::string& body) {
  for (protozero::pbf_reader txn(body.data() + 5, body.size() - 5); txn.next();) {
    const bool is_step = txn.tag() != 1;
    if (protozero::pbf_reader part = txn.get_message(); is_step && part.next(3)) return true;
  }
  return false;
}

// The client would wait for hours, so nothing that it does is the work of a timeout.
class EtcdClientTest : public testing::Test {
 protected:
  EtcdClientTest() {
    for (FakeMember& member : members_) {
      member.listener =
          Must(net::Listener::Open(loop_.io(), {"127.0.0.1", 0}, nullptr,
                                   [&member](auto caller) { member.Accept(caller); }));
      endpoints_.members.push_back({"127.0.0.1", member.listener->port()});
    }
    client_.emplace(loop_, endpoints_);
  }

  FakeMember& InUse() { return members_[client_->current()]; }
  void Call() {
    client_->Call({.target = "/"},
                  [this](const auto& answer) { answers_.push_back(answer.value()); });
  }
  size_t Held() const {
    return members_[0].held.size() + members_[1].held.size() + members_[2].held.size();
  }
  bool Eventually(const std::function<bool()>& condition) {
    return loop_.RunUntil(condition, 60 * kSecond).ok();
  }

  runtime::EventLoop loop_;
  std::array<FakeMember, 3> members_;
  EtcdEndpoints endpoints_{.election_timeout = 3'600 * kSecond};
  std::optional<EtcdClient> client_;
  std::vector<EtcdClient::Answer> answers_;
};

TEST(StatusOfMember, AWriteThatALeaderDropsAsItHandsOverMayBeSentAgain) {
  constexpr uint64_t kUnknown = 2;
  EXPECT_TRUE(absl::IsUnavailable(StatusOfMember(kUnknown, "raft proposal dropped")));
}

TEST_F(EtcdClientTest, CallsGoRoundASilentMember) {
  FakeMember& lost = InUse();
  lost.silent = true;
  Call();
  Call();
  ASSERT_TRUE(Eventually([&] { return &InUse() != &lost && InUse().held.size() == 2; }));
  for (const auto& caller : InUse().held) InUse().Answer(caller);
  ASSERT_TRUE(Eventually([&] { return answers_.size() == 2; }));
  EXPECT_TRUE(answers_[0].repeated);
}

TEST_F(EtcdClientTest, ACallIsSentAgainOnlyOnceThereIsANewLeader) {
  FakeMember& busy = InUse();
  for (FakeMember& member : members_) member.silent = &member != &busy;
  Call();
  ASSERT_TRUE(Eventually([&] { return busy.probes.size() == 3; }));
  ASSERT_EQ(Held(), 1);
  busy.Answer(busy.held[0]);
  ASSERT_TRUE(Eventually([&] { return answers_.size() == 1; }));
  EXPECT_FALSE(answers_[0].repeated);

  Call();
  ++busy.term;
  ASSERT_TRUE(Eventually([&] { return busy.held.size() == 3; }));
  busy.Answer(busy.held[2]);
  ASSERT_TRUE(Eventually([&] { return answers_.size() == 2; }));
  EXPECT_TRUE(answers_[1].repeated);
}

TEST_F(EtcdClientTest, AWatchTakesEachPutFromTheFirstOfTwoMembersToGiveIt) {
  EtcdStore store(loop_, endpoints_);
  std::vector<store::Revision> seen;
  std::function<void(store::Revision)> follow = [&](store::Revision after) {
    store.Wait({"k"}, after, [&](const absl::StatusOr<store::Changes>& changes) {
      for (const store::Entry& put : changes.value().puts) seen.push_back(put.modified);
      follow(changes->through);
    });
  };
  follow(1);
  ASSERT_TRUE(Eventually([&] { return Held() >= 2; }));
  std::vector<FakeMember::Caller> streams;
  for (const FakeMember& member : members_) {
    if (!member.held.empty()) streams.push_back(member.held.back());
  }
  ASSERT_EQ(streams.size(), 2);
  const auto put = [&](size_t stream, store::Revision revision) {
    FakeMember::Announce(streams[stream], revision);
  };
  put(0, 2);
  ASSERT_TRUE(Eventually([&] { return !seen.empty(); }));
  put(1, 2);
  put(1, 3);
  ASSERT_TRUE(Eventually([&] { return seen.size() >= 2; }));
  EXPECT_EQ(seen, (std::vector<store::Revision>{2, 3}));
}

TEST_F(EtcdClientTest, AWatchReconnectsWhereTheFirstCallAfterAnOutageIsAnswered) {
  EtcdStore store(loop_, {{endpoints_.members[0]}});
  FakeMember& member = members_[0];
  std::function<void()> follow = [&] { store.Wait({"k"}, 1, [&](auto) { follow(); }); };
  follow();
  std::optional<absl::Status> outcome;
  const auto run = [&] {
    outcome.reset();
    store.Run({}, [&](const auto& result) { outcome = result.status(); });
  };
  run();
  ASSERT_TRUE(Eventually([&] { return outcome.has_value(); }));
  ASSERT_TRUE(absl::IsUnavailable(*outcome));

  member.answers_calls = true;
  run();
  ASSERT_TRUE(Eventually([&] { return outcome.has_value(); }));
  EXPECT_TRUE(Eventually([&] { return member.held.back() == member.answered; }));
}

TEST_F(EtcdClientTest, CompactionsGoOneAtATimeAndWaitAtEachMemberInTurn) {
  EtcdStore store(loop_, endpoints_);
  for (FakeMember& member : members_) member.revision = 1'000;
  store::Revision wanted = 10;
  store.Compact(wanted);
  for (size_t turn = 0; turn < members_.size(); ++turn) {
    FakeMember& member = members_[turn];
    ASSERT_TRUE(Eventually([&] { return !member.held.empty(); }));
    EXPECT_EQ(json::parse(member.asked["/v3/kv/compaction"].at(0)),
              (json{{"revision", std::to_string(wanted)}, {"physical", true}}));
    for (int sweep = 0; sweep < 5; ++sweep) {
      store.Compact(wanted += 10);
      ASSERT_TRUE(loop_.Sleep(10 * kMillisecond).ok());
    }
    EXPECT_EQ(Held(), turn + 1);
    member.Answer(member.held[0]);
  }
}

TEST_F(EtcdClientTest, CompactionsPassOverASilentMember) {
  endpoints_.election_timeout = kMillisecond;
  EtcdStore store(loop_, endpoints_);
  members_[0].silent = true;
  members_[1].revision = members_[2].revision = 1'000;
  store.Compact(10);
  EXPECT_TRUE(Eventually([&] { return Held() > 0; }));
  EXPECT_TRUE(members_[0].held.empty());
}

TEST_F(EtcdClientTest, OneMemberThatIsBehindIsNoRestore) {
  EtcdStore store(loop_, endpoints_);
  const auto read_at = [&](std::array<store::Revision, 3> revisions) {
    for (size_t i = 0; i < members_.size(); ++i) {
      FakeMember& member = members_[i];
      member.answers_calls = true;
      member.revision = revisions[i];
      member.script[EmptyWriteCall().target] = [&member](const auto& caller) {
        member.Answer(caller);
      };
    }
    return loop_.Await<absl::StatusOr<store::TxnResult>>([&](auto done) { store.Run({}, done); })
        .status();
  };
  ASSERT_EQ(read_at({10, 10, 10}), absl::OkStatus());
  for (size_t damaged = 0; damaged < members_.size(); ++damaged) {
    std::array<store::Revision, 3> revisions = {10, 10, 10};
    revisions[damaged] = 7;
    ASSERT_FALSE(IsRestoredStore(read_at(revisions)));
  }
  EXPECT_TRUE(IsRestoredStore(read_at({7, 7, 7})));
}

TEST_F(EtcdClientTest, AChangeThatOneMemberAloneHasTakenIsNotAcknowledged) {
  constexpr store::Revision kRevision = 7;
  const auto answer = [](const FakeMember::Caller& caller, const auto& write_rest) {
    std::string message;
    protozero::pbf_writer out(message);
    protozero::pbf_writer(out, 1).add_int64(3, kRevision);
    write_rest(out);
    caller->SendMessage(message);
    caller->EndCall();
  };
  std::string others_have;
  for (FakeMember& member : members_) {
    member.script[TxnCall({}).target] = [&](const auto& caller) {
      answer(caller, [](protozero::pbf_writer& out) { out.add_bool(2, true); });
    };
    member.script[PageCall({}).target] = [&](const auto& caller) {
      answer(caller, [&](protozero::pbf_writer& out) {
        protozero::pbf_writer pair(out, 2);
        pair.add_int64(3, kRevision);
        pair.add_bytes(5, others_have);
      });
    };
  }
  EtcdStore store(loop_, endpoints_);
  const auto change = [&] {
    return loop_.Await<absl::StatusOr<store::TxnResult>>(
        [&](auto done) { store.Run({.then = {store::Put(store::kChangeKey, "ours")}}, done); });
  };
  others_have = "another";
  EXPECT_TRUE(absl::IsUnavailable(change().status()));
  others_have = "ours";
  EXPECT_TRUE(change().value().succeeded);
}

// One member, which has the faults that etcd 3.4.23 has.
class FaultyEtcdTest : public EtcdClientTest {
 protected:
  static constexpr store::Revision kQueue = 128;

  absl::Status Read() {
    return loop_.Await<absl::StatusOr<store::TxnResult>>([&](auto done) { store_.Run({}, done); })
        .status();
  }

  void Follow(store::Revision after) {
    store_.Wait({"k"}, after, [this](const absl::StatusOr<store::Changes>& changes) {
      seen_ = changes.value().through;
      Follow(seen_);
    });
  }

  // The stream that is open once there have been so many.
  FakeMember::Caller Stream(size_t count) {
    EXPECT_TRUE(Eventually([&] { return member_.held.size() == count; }));
    return member_.held.back();
  }

  void AnswerWritesWith(store::Revision revision) {
    member_.script[EmptyWriteCall().target] = [=, this](const auto& caller) {
      member_.AnswerAt(caller, revision);
    };
  }

  // Of a guard whose member is full. The member has this metric once it has defragmented.
  absl::Status ClearSpaceAlarm(const std::string& metric) {
    const auto always = [this](const char* path, const std::string& body) {
      member_.script[path] = [=](const auto& caller) { caller->ReplyJson(body); };
    };
    always("/v3/maintenance/status", R"({"errors": ["NOSPACE"], "header": {"revision": "9"}})");
    always("/v3/kv/compaction", "{}");
    always("/metrics", "etcd_network_snapshot_receive_success{From=\"a\"} 1\n");
    member_.script["/v3/maintenance/defragment"] = [&](const auto& caller) {
      always("/metrics", "etcd_network_snapshot_receive_success{From=\"a\"} 1\n" + metric);
      member_.Answer(caller);
    };
    return admins_.emplace_back(loop_, EtcdOptions{.members = {{endpoints_.members[0]}}}, nullptr)
        .ClearSpaceAlarm();
  }

  FakeMember& member_ = members_[0];
  EtcdStore store_{loop_, {{endpoints_.members[0]}}};
  std::list<EtcdAdmin> admins_;
  store::Revision seen_ = 0;
};

TEST_F(FaultyEtcdTest, AWatchTakesNothingFromPastAGap) {
  member_.script[HistoryCall("k", 1).target] = [](const auto& caller) {
    caller->EndCall(absl::StatusCode::kOutOfRange);
  };
  Follow(1);
  const FakeMember::Caller stream = Stream(1);
  for (store::Revision put = 2; put <= 1 + kQueue; ++put) FakeMember::Announce(stream, put);
  ASSERT_TRUE(Eventually([&] { return seen_ == 1 + kQueue; }));
  ASSERT_TRUE(loop_.Sleep(50 * kMillisecond).ok());
  FakeMember::Announce(stream, 1'000);
  ASSERT_TRUE(Eventually([&] { return seen_ == 1'000 || member_.held.size() == 2; }));
  ASSERT_EQ(seen_, 1 + kQueue);
  const net::HttpRequest again = WatchCall({"k"}, seen_);
  EXPECT_EQ(member_.asked[again.target].at(1), again.body);
}

TEST_F(FaultyEtcdTest, AWatchThatKeepsUpKeepsItsStream) {
  Follow(1);
  const FakeMember::Caller stream = Stream(1);
  for (store::Revision put = 2; put < 3 * kQueue; ++put) {
    FakeMember::Announce(stream, put);
    const size_t checks = (put - 1) / (kQueue / 4);
    ASSERT_TRUE(Eventually([&] { return seen_ == put && member_.probes.size() >= checks; }));
  }
  EXPECT_EQ(member_.held.size(), 1);
  const net::HttpRequest check = HistoryCall("k", 1 + kQueue / 4);
  EXPECT_EQ(member_.asked[check.target].at(0), check.body);
}

TEST_F(FaultyEtcdTest, AReadOfAnOldStateFailsAndIsNoRestore) {
  member_.answers_calls = true;
  member_.revision = 10;
  ASSERT_EQ(Read(), absl::OkStatus());
  member_.revision = 7;
  AnswerWritesWith(10);
  EXPECT_TRUE(absl::IsUnavailable(Read()));
  member_.revision = 10;
  EXPECT_EQ(Read(), absl::OkStatus());

  member_.revision = 7;
  AnswerWritesWith(7);
  EXPECT_TRUE(IsRestoredStore(Read()));
}

TEST_F(FaultyEtcdTest, AReadThatIsOlderThanAWatchedPutFails) {
  member_.answers_calls = true;
  member_.revision = 10;
  AnswerWritesWith(12);
  Follow(10);
  FakeMember::Announce(Stream(1), 12);
  ASSERT_TRUE(Eventually([&] { return seen_ == 12; }));
  EXPECT_TRUE(absl::IsUnavailable(Read()));
}

// Another planner has made revision 10 and told its client, who now comes to this one.
TEST_F(FaultyEtcdTest, AClientsReadIsNeverOlderThanAnotherNodesWrite) {
  member_.script[TxnCall({}).target] = [this](const auto& caller) {
    member_.revision = Deletes(member_.asked[TxnCall({}).target].back()) ? 10 : 7;
    member_.Answer(caller);
  };
  const auto read = loop_.Await<absl::StatusOr<store::TxnResult>>(
      [&](auto done) { store_.Run({.for_client = true}, done); });
  EXPECT_EQ(read.value().revision, 10);
}

TEST_F(FaultyEtcdTest, AMemberThatIsSentACopyWhileItDefragmentsIsNotTrusted) {
  EXPECT_EQ(ClearSpaceAlarm(""), absl::OkStatus());
  for (const char* metric : {"etcd_network_snapshot_receive_success{From=\"b\"} 1\n",
                             "etcd_network_snapshot_receive_inflights_total{From=\"a\"} 1\n"}) {
    EXPECT_TRUE(absl::IsDataLoss(ClearSpaceAlarm(metric))) << metric;
  }
}

}  // namespace
}  // namespace needlepoint::etcd
