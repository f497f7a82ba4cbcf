#include "etcd/etcd_alone.h"

#include <gtest/gtest.h>

#include "etcd/etcd_log.h"
#include "etcd/test_etcd.h"

namespace needlepoint::etcd {
namespace {

// The etcd that writes it is killed at once, so a client that it served would lose the member.
TEST(LoneEtcdTest, BeginsALogWithoutOpeningTheClientsPort) {
  TestEtcd etcd;
  etcd.options.folder = etcd.folder.path();
  etcd.options.scratch = false;
  for (int member = 0; member < 3; ++member)
    etcd.options.members.push_back({etcd.FreeAddress(), etcd.FreeAddress()});
  runtime::EventLoop loop;
  const auto taken =
      net::Listener::Open(loop.io(), etcd.options.members[0].address, nullptr, [](const auto&) {});
  ASSERT_EQ(taken.status(), absl::OkStatus());
  ASSERT_EQ(LoneEtcd(loop, etcd.options, nullptr).BeginLog(7), absl::OkStatus());
  EXPECT_EQ(ReadLog(etcd.options.DataFolder()).members.size(), 3U);
}

}  // namespace
}  // namespace needlepoint::etcd
