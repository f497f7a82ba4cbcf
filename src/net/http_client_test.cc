#include "net/http_client.h"

#include <gtest/gtest.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "base/file.h"
#include "base/must.h"
#include "net/backoff.h"
#include "net/credentials.h"
#include "runtime/event_loop.h"

namespace needlepoint::net {
namespace {

namespace http = boost::beast::http;

constexpr Nanos kImpatient = 50 * kMillisecond;
constexpr Nanos kPatient = 60 * kSecond;

// The server has a loop of its own, so it stands still unless it is run.
class HttpClientTest : public testing::Test {
 protected:
  HttpClientTest() {
    NP_CHECK(IssueCredentials(folder_.path(), {}).ok());
    const Tls tls = Must(LoadTls(folder_.path(), TlsUse::kMutual));
    listener_ = Must(Listener::Open(server_.io(), {"127.0.0.1", 0}, tls, [this](auto caller) {
      ++connections_;
      Serve(caller);
    }));
    client_.emplace(loop_.io(), Address{"127.0.0.1", listener_->port()}, tls);
  }

  void Serve(const std::shared_ptr<Socket>& caller) {
    const auto in =
        std::make_shared<std::pair<boost::beast::flat_buffer, http::request<http::string_body>>>();
    http::async_read(*caller, in->first, in->second, [this, caller, in](ErrorCode error, size_t) {
      if (error) return;
      ++requests_;
      asio::async_write(*caller, asio::buffer(answer_), [this, caller](auto...) { Serve(caller); });
    });
  }

  HttpClient::Cancel Send(Nanos patience, Nanos patience_if_slow = 0) {
    return client_->Send({.target = "/", .patience_if_slow = patience_if_slow}, patience,
                         [this](const auto& response) { outcomes_.push_back(response.status()); });
  }

  void RunBoth(const std::function<bool()>& until) {
    for (const Nanos began = SteadyNow(); !until();) {
      ASSERT_LT(SteadyNow() - began, kPatient);
      server_.Sleep(kMillisecond).IgnoreError();
      loop_.Sleep(kMillisecond).IgnoreError();
    }
  }

  absl::Status Outcome(bool server_runs) {
    const auto ended = [this] { return !outcomes_.empty(); };
    server_runs ? RunBoth(ended) : loop_.RunUntil(ended, kPatient).IgnoreError();
    return std::exchange(outcomes_, {}).at(0);
  }

  // Until what the server has sent is read.
  void Settle() {
    int turns = 100;
    RunBoth([&] { return --turns == 0; });
  }

  std::string answer_ = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
  TemporaryFolder folder_;
  runtime::EventLoop server_;
  runtime::EventLoop loop_;
  std::shared_ptr<Listener> listener_;
  std::optional<HttpClient> client_;
  size_t connections_ = 0;
  size_t requests_ = 0;
  std::vector<absl::Status> outcomes_;
};

TEST_F(HttpClientTest, ALateHandshakeServesTheNextRequest) {
  for (int i = 0; i < 5; ++i) {
    Send(kImpatient);
    EXPECT_TRUE(absl::IsUnavailable(Outcome(/*server_runs=*/false)));
  }
  Send(kPatient);
  EXPECT_TRUE(Outcome(/*server_runs=*/true).ok());
  Settle();
  EXPECT_EQ(connections_, 1);
  EXPECT_EQ(requests_, 1);
}

TEST_F(HttpClientTest, ALateOrCancelledRequestKeepsItsConnection) {
  Send(kPatient);
  ASSERT_TRUE(Outcome(/*server_runs=*/true).ok());
  Send(4 * kImpatient);  // Longer than the server's kernel may put off its acknowledgement.
  EXPECT_TRUE(absl::IsDeadlineExceeded(Outcome(/*server_runs=*/false)));
  Settle();
  Send(kPatient)();
  Settle();
  Send(kPatient);
  EXPECT_TRUE(Outcome(/*server_runs=*/true).ok());
  EXPECT_EQ(connections_, 1);
  EXPECT_EQ(requests_, 4);
}

TEST_F(HttpClientTest, WaitsForASlowServerThatHasTheRequest) {
  Send(kPatient);
  ASSERT_TRUE(Outcome(/*server_runs=*/true).ok());
  Send(4 * kImpatient, kPatient);
  loop_.Sleep(Socket::kCloseSilenceLimit + kSecond).IgnoreError();
  EXPECT_TRUE(Outcome(/*server_runs=*/true).ok());
}

TEST_F(HttpClientTest, ABurstSharesAFewHandshakes) {
  for (int i = 0; i < 50; ++i) Send(kPatient);
  loop_.Sleep(kImpatient).IgnoreError();
  outcomes_.clear();
  RunBoth([this] { return outcomes_.size() == 50; });
  EXPECT_EQ(std::ranges::count(outcomes_, absl::OkStatus()), 50);
  EXPECT_LT(connections_, 50);
}

TEST_F(HttpClientTest, GetsARefusalThatComesBeforeTheRequestIsWritten) {
  const auto listener =
      Must(Listener::Open(server_.io(), {"127.0.0.1", 0}, nullptr, [](auto caller) {
        static constexpr std::string_view kAnswer =
            "HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\n\r\n";
        asio::async_write(*caller, asio::buffer(kAnswer), [caller](auto...) { caller->Close(); });
      }));
  HttpClient client(loop_.io(), {"127.0.0.1", listener->port()}, nullptr);
  std::optional<int> status;
  client.Send({.target = "/", .body = std::string(32 << 20, 'x')}, kPatient,
              [&](const auto& response) { status = response.ok() ? response->status : 0; });
  RunBoth([&] { return status.has_value(); });
  EXPECT_EQ(status, 413);
}

TEST_F(HttpClientTest, TakesAnAnswerWithLongHeaders) {
  answer_ =
      "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nPolicy: " + std::string(30'000, 'x') + "\r\n\r\n";
  Send(kPatient);
  EXPECT_TRUE(Outcome(/*server_runs=*/true).ok());
}

TEST_F(HttpClientTest, TakesAFieldOfOver64KiBInAHeaderOrATrailer) {
  const std::string text(70'000, 'x');
  for (const std::string& field : {"Note: " + text, text + ": 1"}) {
    for (const char* before : {"Content-Length: 0", "Transfer-Encoding: chunked\r\n\r\n0"}) {
      answer_ = fmt::format("HTTP/1.1 200 OK\r\n{}\r\n{}\r\n\r\n", before, field);
      Send(kPatient);
      EXPECT_TRUE(Outcome(/*server_runs=*/true).ok());
    }
  }
}

TEST_F(HttpClientTest, GivesUpOnALineThatNeverEnds) {
  answer_ = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1;" + std::string(2 << 20, 'x');
  Send(kPatient / 2);
  EXPECT_TRUE(absl::IsAborted(Outcome(/*server_runs=*/true)));
}

TEST_F(HttpClientTest, RefusesToSendAFieldOfOver64KiB) {
  client_->Send({.target = "/", .headers = {{"Last-Event-ID", std::string(70'000, '1')}}}, kPatient,
                [this](const auto& response) { outcomes_.push_back(response.status()); });
  EXPECT_TRUE(absl::IsInvalidArgument(Outcome(/*server_runs=*/true)));
}

TEST_F(HttpClientTest, InterimAnswersDoNotProlongTheWaitForAStatus) {
  std::shared_ptr<Socket> caller;
  const auto listener = Must(Listener::Open(server_.io(), {"127.0.0.1", 0}, nullptr,
                                            [&](auto socket) { caller = std::move(socket); }));
  HttpClient client(loop_.io(), {"127.0.0.1", listener->port()}, nullptr);
  client.Send({.target = "/", .needs_only_status = true}, kSecond,
              [this](const auto& response) { outcomes_.push_back(response.status()); });
  RunBoth([&] {
    constexpr std::string_view kInterim = "HTTP/1.1 102 Processing\r\n\r\n";
    ErrorCode closed;
    if (caller) asio::write(caller->tcp(), asio::buffer(kInterim), closed);
    return !outcomes_.empty();
  });
  EXPECT_TRUE(absl::IsDeadlineExceeded(outcomes_.at(0)));
}

TEST(BackoffTest, GrowsWithTheTroubleAndSpreadsClientsOut) {
  Backoff backoff(kSecond);
  EXPECT_EQ(backoff.Next(0, 0), Backoff::kShortest);
  EXPECT_EQ(backoff.Next(400 * kMillisecond, 0), 50 * kMillisecond);
  EXPECT_EQ(backoff.Next(20 * kSecond, 0), kSecond);
  EXPECT_EQ(backoff.Next(21 * kSecond, 300 * kMillisecond), 700 * kMillisecond);
  EXPECT_EQ(backoff.Next(100 * kSecond, 0), Backoff::kShortest);
  backoff.Next(110 * kSecond, 0);
  backoff.Reset();
  EXPECT_EQ(backoff.Next(111 * kSecond, 0), Backoff::kShortest);
}

}  // namespace
}  // namespace needlepoint::net
