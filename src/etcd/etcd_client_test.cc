// Against members that answer only as they are told to.
#include "etcd/etcd_client.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "base/must.h"
#include "etcd/etcd_store.h"

namespace needlepoint::etcd {
namespace {

namespace http = boost::beast::http;
using nlohmann::json;

struct FakeMember {
  using Caller = std::shared_ptr<net::Socket>;

  static void Write(const Caller& caller, const std::string& bytes) {
    net::ErrorCode caller_has_left;
    boost::asio::write(caller->tcp(), boost::asio::buffer(bytes), caller_has_left);
  }

  void Answer(const Caller& caller) {
    const std::string body = json{{"header", {{"raft_term", term}}}}.dump();
    Write(caller,
          fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body));
    Read(caller);
  }

  void Read(const Caller& caller) {
    const auto in =
        std::make_shared<std::pair<boost::beast::flat_buffer, http::request<http::string_body>>>();
    http::async_read(*caller, in->first, in->second, [=, this](net::ErrorCode error, size_t) {
      if (error) return;
      if (in->second.target() == "/v3/watch") Write(caller, "HTTP/1.1 200 OK\r\n\r\n");
      if (in->second.target() == "/v3/kv/txn" && answers_calls) return Answer(answered = caller);
      if (in->second.target() != QuorumProbe().target) return held.push_back(caller);
      probes.push_back(caller);
      if (!silent) Answer(caller);
    });
  }

  std::shared_ptr<net::Listener> listener;
  bool silent = false;  // To probes too.
  bool answers_calls = false;
  Caller answered;  // The latest of those.
  int term = 1;
  std::vector<Caller> probes;
  std::vector<Caller> held;  // All other requests.
};

// The client would wait for hours, so nothing that it does is the work of a timeout.
class EtcdClientTest : public testing::Test {
 protected:
  EtcdClientTest() {
    for (FakeMember& member : members_) {
      member.listener = Must(net::Listener::Open(loop_.io(), {"127.0.0.1", 0}, nullptr,
                                                 [&member](auto caller) { member.Read(caller); }));
      endpoints_.members.push_back({"127.0.0.1", member.listener->port()});
    }
    client_.emplace(loop_, endpoints_);
  }

  FakeMember& InUse() { return members_[client_->current()]; }
  void Call() {
    client_->Call("/", {}, [this](const auto& answer) { answers_.push_back(answer.value()); });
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
    const json event = {{"kv", {{"key", absl::Base64Escape("k")}, {"mod_revision", revision}}}};
    FakeMember::Write(streams[stream],
                      json{{"result", {{"events", json::array({event})}}}}.dump() + "\n");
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

}  // namespace
}  // namespace needlepoint::etcd
