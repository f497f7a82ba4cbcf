#include "etcd/etcd_health.h"

#include <gtest/gtest.h>

#include <boost/asio/write.hpp>

#include "etcd/etcd_admin.h"
#include "etcd/test_etcd.h"
#include "etcd/test_member.h"

namespace needlepoint::etcd {
namespace {

// A guard that has answered once, at a port that refuses every later call.
class RefusingGuardTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(net::IssueCredentials(etcd_.folder.path(), {}), absl::OkStatus());
    tls_ = net::LoadTls(etcd_.folder.path(), net::TlsUse::kMutual).value();
    etcd_.options.members = {{.guard = etcd_.FreeAddress()}};
    health_.emplace(loop_, etcd_.options, tls_);
    AnswerOnce();
  }

  void AnswerOnce() {
    const auto listener =
        net::Listener::Open(loop_.io(), etcd_.options.members[0].guard, tls_, [this](auto socket) {
          line_ = std::move(socket);
          net::asio::async_write(*line_, net::asio::buffer(answer_), [](auto, auto) {});
        });
    ASSERT_EQ(listener.status(), absl::OkStatus());
    ASSERT_TRUE(Answers());
  }

  bool Answers() {
    return loop_.Await<absl::StatusOr<GuardStates>>([&](auto done) { health_->AskGuards(done); })
        ->front()
        .has_value();
  }

  // After enough refusals for the news of the line to have come too.
  bool SeemsToHaveEnded() {
    for (int call = 0; call < 10; ++call) {
      EXPECT_EQ(loop_.Sleep(10 * kMillisecond), absl::OkStatus());
      EXPECT_FALSE(Answers());
    }
    return health_->HasEnded(0);
  }

  TestEtcd etcd_;
  const std::string answer_ = GuardAnswer({.cluster_id = etcd_.options.cluster_id}, {});
  runtime::EventLoop loop_;
  net::Tls tls_;
  std::optional<EtcdHealth> health_;
  std::shared_ptr<net::Socket> line_;
};

TEST_F(RefusingGuardTest, HasEndedOnceItsLineIsClosed) {
  EXPECT_FALSE(SeemsToHaveEnded());
  line_->Close();
  EXPECT_TRUE(SeemsToHaveEnded());
}

TEST_F(RefusingGuardTest, IsBehindAFirewallIfItsLineIsReset) {
  line_->Abort();
  EXPECT_FALSE(SeemsToHaveEnded());
}

TEST_F(RefusingGuardTest, MayBeBehindAFirewallIfItWasNeverHeard) {
  EtcdHealth newcomer(loop_, etcd_.options, tls_);
  ASSERT_TRUE(
      loop_.Await<absl::StatusOr<GuardStates>>([&](auto done) { newcomer.AskGuards(done); }).ok());
  EXPECT_FALSE(newcomer.HasEnded(0));
}

TEST_F(RefusingGuardTest, IsNotJudgedByTheEndOfTheOneBefore) {
  line_->Close();
  EXPECT_TRUE(SeemsToHaveEnded());
  AnswerOnce();
  EXPECT_FALSE(SeemsToHaveEnded());
}

TEST(SlowMemberTest, IsUpForAnOperatorThoughItsFirstReadTookTooLong) {
  TestEtcd etcd;
  runtime::EventLoop loop;
  etcd.options.members = {{.address = etcd.FreeAddress(), .guard = etcd.FreeAddress()}};
  FakeMember member;
  member.script[QuorumProbe().target] = [&](const FakeMember::Caller& caller) {
    if (member.asked[QuorumProbe().target].size() == 1) return member.held.push_back(caller);
    loop.AfterWall(1'200 * kMillisecond, [&member, caller] { member.Answer(caller); });
  };
  member.listener =
      net::Listener::Open(loop.io(), etcd.options.members[0].address, nullptr, [&](auto caller) {
        member.Accept(caller);
      }).value();
  const std::string answer =
      GuardAnswer({.cluster_id = etcd.options.cluster_id, .serving = true}, {});
  const auto guard =
      net::Listener::Open(loop.io(), etcd.options.members[0].guard, nullptr, [&](auto line) {
        net::asio::async_write(*line, net::asio::buffer(answer), [line](auto, auto) {});
      });
  EtcdAdmin admin(loop, etcd.options, nullptr);
  EXPECT_EQ(admin.PatientHealth(), std::vector{MemberHealth::kUp});
}

}  // namespace
}  // namespace needlepoint::etcd
