#include <absl/time/clock.h>

#include "api/firing.h"
#include "api/limits.h"
#include "api/test_server.h"

namespace needlepoint::api {
namespace {

namespace asio = net::asio;

class LargeRepliesTest : public ServerTest {
 protected:
  void Serve(const std::function<Reply()>& make) {
    server_ = Receiver([make](const Call&, const Respond& respond) { respond(make()); });
    Start();
    addresses_[0].port = server_->port();
  }

  // Until the server closes the connection, or up to so many bytes.
  static std::string Read(asio::ip::tcp::socket& socket, size_t most = 1 << 30) {
    std::string text;
    net::ErrorCode ended;
    asio::read(socket, asio::dynamic_buffer(text, most), ended);
    return text;
  }

  std::unique_ptr<HttpServer> server_;
};

TEST_F(LargeRepliesTest, ALongListOfAlertsComesWholeAndTakesLittleMemory) {
  delivery::OpenAlerts open;
  for (int i = 0; i < 5'000; ++i) {
    delivery::QueryAlerts& alerts = open[fmt::format("q{}", i % 5)];
    alerts.labels = fmt::format(R"({{"note":"{:x<2000}"}})", "");
    alerts.by_key[fmt::format(R"({{"n":{}}})", i)] = {.phase = delivery::Phase::kCertain,
                                                      .values = "{}"};
  }
  const Reply reply = FiringReply(Config(), open, {});
  ASSERT_EQ(reply.body.size(), 0);
  EXPECT_LT(reply.open_stream()->HeldBytes(), 1 << 20);
  Serve([reply] { return Reply(reply); });
  asio::ip::tcp::socket socket = Send("GET / HTTP/1.0\r\n\r\n");
  const std::string text = Read(socket);
  EXPECT_EQ(Json::parse(text.substr(text.find("\r\n\r\n")))["alerts"].size(), 5'000);
}

constexpr size_t kPieceBytes = kMaxUnsentBytesOfToken / 3 + 1;

struct OnePiece : Stream {
  void Next(std::function<void(Piece)> done) override {
    done({std::string(kPieceBytes, 'x'), true});
  }
  Piece Heartbeat() override { return {}; }
};

TEST_F(LargeRepliesTest, StalledStreamsShareTheRoomForUnreadReplies) {
  Serve([] { return Reply{.stream = std::make_shared<OnePiece>()}; });
  std::vector<asio::ip::tcp::socket> sockets;
  for (int i = 0; i < 3; ++i) Read(sockets.emplace_back(Send("GET / HTTP/1.0\r\n\r\n")), 2'000);
  int whole = 0;
  for (asio::ip::tcp::socket& socket : sockets) whole += Read(socket).size() >= kPieceBytes - 2'000;
  EXPECT_THAT(whole, testing::AnyOf(1, 2));
}

TEST_F(LargeRepliesTest, SlowStreamsThatNeverStallGiveWayToAFastOne) {
  Serve([] { return Reply{.stream = std::make_shared<OnePiece>()}; });
  std::vector<asio::ip::tcp::socket> slow;
  for (int i = 0; i < 2; ++i) Read(slow.emplace_back(Send("GET / HTTP/1.0\r\n\r\n")), 2'000);
  for (int i = 0; i < 25; ++i) {
    absl::SleepFor(absl::Milliseconds(100));
    for (asio::ip::tcp::socket& socket : slow) Read(socket, 200'000);
  }
  asio::ip::tcp::socket fast = Send("GET / HTTP/1.0\r\n\r\n");
  EXPECT_GT(Read(fast).size(), kPieceBytes);
}

}  // namespace
}  // namespace needlepoint::api
