// What one client can take from the others.
#include "api/http_server.h"

#include <gtest/gtest.h>
#include <linux/filter.h>

#include <list>

#include "api/limits.h"
#include "base/known_bug.h"
#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

// A token is its own name and secret. One thread plays the server and its clients by turns.
class HttpSharesTest : public testing::Test {
 protected:
  using Link = net::asio::ip::tcp::socket;

  struct QuietStream : Stream {
    void Next(std::function<void(Piece)> /*done*/) override {}
    Piece Heartbeat() override { return {":\n\n"}; }
  };

  struct EndlessStream : QuietStream {
    void Next(std::function<void(Piece)> done) override { done({std::string(1 << 20, 'x')}); }
  };

  std::optional<Reply> Screen(Call& call) const {
    const std::string token = call.Parameter("token");
    call.is_public = token.empty();
    if (token == revoked_) return Reply{.status = 401};
    call.writes = call.path.ends_with("change");
    call.caller = {.name = token.substr(0, token.find('.')),
                   .sha256 = token,
                   .label = token == "noc" ? "" : "customer"};
    return std::nullopt;
  }

  void Answer(const Call& call, const Respond& respond) {
    if (call.path.starts_with("/slow")) return unanswered_.push_back(respond);
    auto stream = call.path == "/stream" ? std::make_shared<QuietStream>() : nullptr;
    if (call.path == "/endless") stream = std::make_shared<EndlessStream>();
    stream_ = stream;
    respond({.stream = stream});
  }

  bool RunUntil(const std::function<bool()>& condition) {
    for (const Nanos end = net::SteadyNow() + 60 * kSecond; !condition();) {
      if (net::SteadyNow() > end) return false;
      io_.run_one_for(std::chrono::milliseconds(1));
      io_.poll();
    }
    return true;
  }

  Link& Connect() {
    Link& link = links_.emplace_back(io_);
    link.connect({net::asio::ip::address_v4::loopback(), server_->port()});
    link.non_blocking(true);
    return link;
  }

  // Stops early if the server hangs up.
  void Write(Link& link, std::string_view bytes) {
    EXPECT_TRUE(RunUntil([&] {
      net::ErrorCode error;
      bytes.remove_prefix(link.write_some(net::asio::buffer(bytes), error));
      return bytes.empty() || (error && error != net::asio::error::would_block);
    }));
  }

  // The status, or 0 once a slow route has the request.
  int Ask(Link& link, const std::string& head, size_t body_bytes = 0, std::string_view rest = "") {
    const size_t before = unanswered_.size();
    Write(link, head + "\r\n\r\n");
    const std::string block(std::min<size_t>(body_bytes, 1 << 20), 'x');
    for (size_t sent = 0; sent < body_bytes && link.available() == 0; sent += block.size())
      Write(link, block);
    Write(link, rest);
    std::string reply;
    EXPECT_TRUE(RunUntil([&] {
      std::array<char, 4'096> bytes{};
      net::ErrorCode none_yet;
      reply.append(bytes.data(), link.read_some(net::asio::buffer(bytes), none_yet));
      return reply.find("\r\n\r\n") != std::string::npos || unanswered_.size() > before;
    }));
    return reply.empty() ? 0 : std::stoi(reply.substr(reply.find(' ')));
  }

  int Get(Link& link, const std::string& target) {
    return Ask(link, "GET " + target + " HTTP/1.1");
  }

  int Post(const std::string& target, size_t bytes) {
    return Ask(Connect(), fmt::format("POST {} HTTP/1.1\r\nContent-Length: {}", target, bytes),
               bytes);
  }

  std::unique_ptr<HttpServer> Serve(Nanos idle_timeout) {
    return HttpServer::Open(io_, {"127.0.0.1", 0}, nullptr,
                            {std::bind_front(&HttpSharesTest::Screen, this),
                             std::bind_front(&HttpSharesTest::Answer, this)},
                            idle_timeout)
        .value();
  }

  net::asio::io_context io_;
  std::unique_ptr<HttpServer> server_ = Serve(600 * kSecond);
  std::list<Link> links_;
  std::vector<Respond> unanswered_;
  std::optional<std::weak_ptr<Stream>> stream_;  // Of the last reply.
  std::optional<std::string> revoked_;
};

TEST_F(HttpSharesTest, SmallBodiesOfUnknownLengthTakeNoRoom) {
  for (int i = 0; i < 8; ++i) {
    EXPECT_EQ(Ask(Connect(), "POST /slow-change?token=noc HTTP/1.1\r\nTransfer-Encoding: chunked",
                  0, "2\r\n{}\r\n0\r\n\r\n"),
              0);
  }
}

TEST_F(HttpSharesTest, BodiesThatAreOnlyAnnouncedTakeNoRoom) {
  const std::string head = fmt::format(
      "POST /change?token=acme HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: {}", 128 << 20);
  for (int i = 0; i < 4; ++i) ASSERT_EQ(Ask(Connect(), head), 100);
  EXPECT_EQ(Post("/change?token=noc", 1 << 20), 200);
  EXPECT_EQ(Post("/plan?token=globex", 1 << 20), 200);
}

TEST_F(HttpSharesTest, CustomersBodiesLeaveRoomForEachOtherAndForOperators) {
  ASSERT_EQ(Post("/slow-change?token=acme", kMaxBodyBytes), 0);
  EXPECT_EQ(Post("/change?token=acme", 1 << 20), 429);
  EXPECT_EQ(Ask(Connect(), "POST /change?token=acme HTTP/1.1\r\nTransfer-Encoding: chunked", 0,
                "20000\r\n" + std::string(0x20000, 'x') + "\r\n0\r\n\r\n"),
            429);
  ASSERT_EQ(Post("/slow-change?token=globex", kMaxBodyBytesOfReaders - kMaxBodyBytes), 0);
  EXPECT_EQ(Post("/change?token=initech", 1 << 20), 429);
  EXPECT_EQ(Post("/change?token=initech", 1'000), 200);
  EXPECT_EQ(Post("/plan?token=noc", 1 << 20), 200);
}

TEST_F(HttpSharesTest, ATokenOwesNothingForAnEarlierOneOfItsName) {
  while (Get(Connect(), "/?token=acme.1") == 200) ASSERT_LE(links_.size(), 128);
  EXPECT_EQ(Get(Connect(), "/?token=acme.2"), 200);
}

TEST_F(HttpSharesTest, AConnectionKeepsItsPlaceOnlyByShowingAValidToken) {
  for (int i = 0; i < 128; ++i) ASSERT_EQ(Get(Connect(), "/?token=acme"), 200);
  revoked_ = "acme";
  ASSERT_EQ(Get(links_.front(), "/?token=acme"), 401);
  ASSERT_EQ(Get(links_.back(), "/"), 200);
  revoked_.reset();
  for (const int status : {200, 200, 429}) EXPECT_EQ(Get(Connect(), "/?token=acme"), status);
}

TEST_F(HttpSharesTest, AStreamEndsWhenItsClientVanishes) {
  server_ = Serve(2 * kSecond);
  Link& link = Connect();
  Write(link, "GET /stream?token=acme HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(RunUntil([&] { return stream_.has_value(); }));
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog deaf{1, &drop};
  ASSERT_EQ(setsockopt(link.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &deaf, sizeof deaf), 0);
  EXPECT_TRUE(RunUntil([&] { return stream_->expired(); }));
}

// It reads so slowly that its kernel's window stays shut, however slow the machine is.
TEST_F(HttpSharesTest, KnownBugAClientThatKeepsReadingKeepsItsStream) {
  server_ = Serve(2 * kSecond);
  Link& link = Connect();
  Write(link, "GET /endless?token=acme HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(RunUntil([&] { return stream_.has_value(); }));
  Nanos next_read = 0;
  const auto is_cut_off = [&] {
    if (net::SteadyNow() >= next_read) {
      std::array<char, 10> bytes{};
      net::ErrorCode none_yet;
      link.read_some(net::asio::buffer(bytes), none_yet);
      next_read = net::SteadyNow() + 100 * kMillisecond;
    }
    return stream_->expired();
  };
  KNOWN_BUG(EXPECT_FALSE(RunUntil(is_cut_off)));
}

}  // namespace
}  // namespace needlepoint::api
