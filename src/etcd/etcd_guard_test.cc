// Guards on threads, with real etcd processes and limits that no cluster file can set.
#include "etcd/etcd_guard.h"

#include <gtest/gtest.h>

#include <thread>

#include "etcd/etcd_store.h"
#include "etcd/test_etcd.h"
#include "store/keys.h"
#include "store/result_log.h"

namespace needlepoint::etcd {
namespace {

class GuardedStoreTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    ASSERT_EQ(net::IssueCredentials(etcd_.folder.path(), {}), absl::OkStatus());
    etcd_.options.credentials = etcd_.folder.path();
    etcd_.options.slack_bytes = 2 << 20;
    etcd_.endpoints.tls = net::LoadTls(etcd_.folder.path(), net::TlsUse::kMutual).value();
    for (size_t i = 0; i < GetParam(); ++i) {
      etcd_.options.members.push_back(
          {etcd_.FreeAddress(), etcd_.FreeAddress(), etcd_.FreeAddress()});
      etcd_.endpoints.members.push_back(etcd_.options.members[i].address);
    }
    store_.emplace(loop_, etcd_.endpoints);
  }

  void StartWith(int64_t quota_bytes) {
    for (std::jthread& guard : guards_) guard.request_stop();
    guards_.clear();
    EtcdOptions options = etcd_.options;
    options.quota_bytes = quota_bytes;
    for (options.self = 0; options.self < GetParam(); ++options.self) {
      options.folder = etcd_.folder.path() / EtcdOptions::MemberName(options.self);
      ASSERT_EQ(MakeFolder(options.folder), absl::OkStatus());
      guards_.emplace_back([options](const std::stop_token& stop) {
        runtime::EventLoop loop;
        loop.Every(10 * kMillisecond, [&] {
          if (stop.stop_requested()) loop.Stop(absl::CancelledError(""));
        });
        const absl::Status ended = GuardEtcd(loop, options);
        EXPECT_TRUE(stop.stop_requested()) << ended;
      });
    }
  }

  absl::StatusOr<store::TxnResult> RunUntilTaken(const store::Txn& txn) {
    for (const Nanos began = net::SteadyNow();;) {
      auto result =
          loop_.Await<absl::StatusOr<store::TxnResult>>([&](auto done) { store_->Run(txn, done); });
      if (result.ok() || net::SteadyNow() - began > 120 * kSecond) return result;
      NP_RETURN_IF_ERROR(loop_.Sleep(100 * kMillisecond));
    }
  }

  TestEtcd etcd_;
  runtime::EventLoop loop_;
  std::optional<EtcdStore> store_;
  std::vector<std::jthread> guards_;
};

TEST_P(GuardedStoreTest, OneThatResultsHaveFilledTakesTheWritesThatFreeIt) {
  constexpr Window kWindows = 40;
  const auto result = [](Window window) {
    return store::Txn{
        .then = {store::Put(store::kResults.Key(window, "q"), std::string(200'000, 'x'))}};
  };
  StartWith(64 << 20);
  for (Window window = 0; window < kWindows; ++window)
    ASSERT_EQ(RunUntilTaken(result(window)).status(), absl::OkStatus());
  StartWith(2 << 20);
  const auto removal = RunUntilTaken(
      {.then = {store::Put("plan", "smaller"), store::GetKeys(store::kResults.From(0))}});
  ASSERT_EQ(removal.status(), absl::OkStatus());
  EXPECT_EQ(removal->entries[1].size(), kWindows);
  const auto deletion = RunUntilTaken(
      {.then = {store::kFloor.Put(kWindows), store::Delete(store::kResults.From(0))}});
  ASSERT_EQ(deletion.status(), absl::OkStatus());
  store_->Compact(deletion->revision);
  EXPECT_EQ(RunUntilTaken(result(kWindows)).status(), absl::OkStatus());
}

INSTANTIATE_TEST_SUITE_P(Members, GuardedStoreTest, testing::Values(1, 3));

}  // namespace
}  // namespace needlepoint::etcd
