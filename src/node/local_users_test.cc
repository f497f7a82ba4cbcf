// A kernel that cannot tell users apart must not let them all in.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "deploy/layout.h"
#include "net/local_peer.h"
#include "node/participant.h"

namespace needlepoint::node {
namespace {

// Runs `work` on a thread that cannot open netlink sockets.
void WithoutSocketDiagnostics(const std::function<void()>& work) {
  std::thread([&] {
    std::array<sock_filter, 6> filter = {{
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_NETLINK, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPROTONOSUPPORT),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    }};
    const sock_fprog program{filter.size(), filter.data()};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) {
      GTEST_SKIP() << "system calls cannot be filtered here";
    }
    work();
  }).join();
}

TEST(LocalUsersTest, APeerThatCannotBeToldIsAnotherUsers) {
  WithoutSocketDiagnostics([] {
    runtime::EventLoop loop;
    std::optional<bool> another;
    const auto listener =
        net::Listener::Open(loop.io(), {"127.0.0.1", 0}, nullptr,
                            [&](const auto& socket) { another = net::IsFromAnotherUser(*socket); });
    std::shared_ptr<net::Socket> dialed;
    net::Dial(loop.io(), {"127.0.0.1", listener.value()->port()}, nullptr, 30 * kSecond,
              [&](const auto& socket) { dialed = socket.value(); });
    ASSERT_TRUE(loop.RunUntil([&] { return another && dialed; }, 30 * kSecond).ok());
    EXPECT_EQ(another, true);
  });
}

TEST(LocalUsersTest, ANewClusterGetsCredentialsAndOneWithoutThemDoesNotStart) {
  WithoutSocketDiagnostics([] {
    const TemporaryFolder folder;
    deploy::ClusterFile cluster{.id = "id",
                                .config = {.store_nodes = 1},
                                .switches = {{.name = "a", .source = deploy::FromCapture{"/a"}}}};
    net::PortReservations ports;
    ASSERT_EQ(deploy::CreateLocalCluster(cluster, folder.path(), ports), absl::OkStatus());
    EXPECT_EQ(Participant::Observe(cluster).status(), absl::OkStatus());
    EXPECT_TRUE(deploy::IsLocalCluster(cluster));
    std::swap(cluster.credentials, cluster.store_credentials);
    EXPECT_TRUE(absl::IsInvalidArgument(Participant::Observe(cluster).status()));
  });
}

TEST(LocalUsersTest, ADeploymentOnLoopbackIsNoLocalCluster) {
  WithoutSocketDiagnostics([] {
    deploy::ClusterFile cluster{.config = {.store_nodes = 1}};
    const std::vector<std::string> here = {"127.0.0.1"};
    ASSERT_EQ(deploy::PlaceNodes(cluster, {here, here, here, here}, deploy::PortsFrom(7'400)),
              absl::OkStatus());
    cluster.credentials = "/site/credentials";
    EXPECT_FALSE(deploy::IsLocalCluster(cluster));
  });
}

}  // namespace
}  // namespace needlepoint::node
