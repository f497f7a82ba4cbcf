#include "net/names.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>

#include "net/socket.h"

namespace needlepoint::net {
namespace {

class NamesTest : public testing::Test {
 protected:
  struct Server {
    std::atomic<bool> silent = false;
    std::atomic<bool> denies = false;
    std::promise<void> back;
    std::shared_future<void> is_back = back.get_future();
  };

  NamesTest() {
    asio::use_service<Names>(io_).look_up = [server = server_](const std::string& host) -> Found {
      if (server->denies) return {.error = asio::error::host_not_found};
      if (host != "lost.test" && !server->silent) return {{asio::ip::address_v4::loopback()}};
      server->is_back.wait();
      return {.error = asio::error::host_not_found_try_again};
    };
  }
  ~NamesTest() override { server_->back.set_value(); }

  // Empty if the dial does not end.
  std::optional<bool> Reaches(const std::string& host, int64_t seconds = 20) {
    const auto reached = std::make_shared<std::optional<bool>>();
    Dial(io_, {host, listener_.local_endpoint().port()}, nullptr, 20 * kSecond,
         [reached](const auto& socket) { *reached = socket.ok(); });
    io_.restart();
    while (!*reached && io_.run_one_for(std::chrono::seconds(seconds)) > 0) {
    }
    return *reached;
  }

  const std::shared_ptr<Server> server_ = std::make_shared<Server>();
  asio::io_context io_;
  asio::ip::tcp::acceptor listener_{io_, {asio::ip::address_v4::loopback(), 0}};
};

TEST_F(NamesTest, ANameThatGetsNoAnswerHoldsUpNoOther) {
  EXPECT_EQ(Reaches("lost.test", 0), std::nullopt);
  EXPECT_EQ(Reaches("well.test"), true);
}

TEST_F(NamesTest, AKnownHostIsReachedWhileTheNameServerIsSilent) {
  EXPECT_EQ(Reaches("well.test"), true);
  server_->silent = true;
  EXPECT_EQ(Reaches("well.test"), true);
  EXPECT_EQ(Reaches("well.test"), true);
}

TEST_F(NamesTest, ANameThatIsWithdrawnIsForgotten) {
  EXPECT_EQ(Reaches("well.test"), true);
  server_->denies = true;
  int tries = 0;
  while (Reaches("well.test") == true) ASSERT_LT(++tries, 100);
}

}  // namespace
}  // namespace needlepoint::net
