#include "net/socket.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>

#include <fstream>
#include <thread>

#include "base/file.h"
#include "net/full_connections.h"

namespace needlepoint::net {
namespace {

using asio::ip::tcp;

// Whether a name with both addresses is reached, if the one drops every attempt.
bool Reaches(const std::string& silent, const std::string& live) {
  asio::io_context io;
  tcp::acceptor full(io, tcp::v4());
  full.bind({asio::ip::make_address(silent), 0});
  full.listen(0);
  tcp::socket filler(io);
  filler.connect(full.local_endpoint());
  const uint16_t port = full.local_endpoint().port();
  const tcp::acceptor open(io, {asio::ip::make_address(live), port});
  bool reached = false;
  Dial(io, {"two.test", port}, nullptr, 100 * kMillisecond,
       [&](const auto& socket) { reached = socket.ok(); });
  io.run();
  return reached;
}

// The mounts belong to the thread, and go with it.
TEST(Dial, TriesTheNextAddressIfOneIsSilent) {
  const TemporaryFolder folder;
  const std::string hosts = folder.path() / "hosts";
  std::ofstream(hosts) << "127.0.0.2 two.test\n127.0.0.3 two.test\n";
  std::thread([&] {
    if (unshare(CLONE_NEWNS) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount(hosts.c_str(), "/etc/hosts", "", MS_BIND, nullptr) != 0) {
      GTEST_SKIP() << "needs a mount namespace";
    }
    EXPECT_TRUE(Reaches("127.0.0.2", "127.0.0.3"));
    EXPECT_TRUE(Reaches("127.0.0.3", "127.0.0.2"));
  }).join();
}

TEST(Listener, CallersThatNeverBeginTlsGiveWayToNewOnes) {
  const TemporaryFolder folder;
  ASSERT_TRUE(IssueCredentials(folder.path(), {}).ok());
  const Tls tls = *LoadTls(folder.path(), TlsUse::kMutual);
  asio::io_context io;
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit low{300, usual.rlim_max};  // A third is for handshakes.
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low), 0);
  std::shared_ptr<Socket> served;
  const auto listener = *Listener::Open(io, {"127.0.0.1", 0}, tls, [&](auto socket) {
    served = std::move(socket);
    io.stop();
  });
  setrlimit(RLIMIT_NOFILE, &usual);
  const Address address{"127.0.0.1", listener->port()};
  std::vector<std::shared_ptr<Socket>> silent;
  for (size_t count = 1; count <= 100; ++count) {
    Dial(io, address, nullptr, 60 * kSecond, [&](const auto& one) { silent.push_back(*one); });
    while (silent.size() < count || listener->accepted() < count) io.run_one();
  }
  Dial(io, address, tls, 60 * kSecond, [](const auto& socket) { EXPECT_TRUE(socket.ok()); });
  io.run_for(std::chrono::seconds(60));
  EXPECT_TRUE(served);
  pollfd oldest{.fd = silent.front()->tcp().native_handle(), .events = POLLRDHUP};
  EXPECT_EQ(poll(&oldest, 1, 10'000), 1);
  EXPECT_FALSE(silent.back()->IsClosedByPeer());
}

TEST(FullConnections, OneIsFoundWhileItsPeerDoesNotRead) {
  asio::io_context io;
  tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  const uint16_t port = acceptor.local_endpoint().port();
  tcp::socket deaf(io, tcp::v4());
  deaf.set_option(asio::socket_base::receive_buffer_size(4'096));
  deaf.connect(acceptor.local_endpoint());
  tcp::socket writer = acceptor.accept();
  EXPECT_FALSE(HasFullConnection(port));
  writer.non_blocking(true);
  writer.set_option(asio::socket_base::send_buffer_size(200'000));
  const std::string bytes(1 << 16, 'x');
  ErrorCode would_block;
  while (!would_block) writer.write_some(asio::buffer(bytes), would_block);
  EXPECT_TRUE(HasFullConnection(port));
  EXPECT_FALSE(HasFullConnection(deaf.local_endpoint().port()));
}

}  // namespace
}  // namespace needlepoint::net
