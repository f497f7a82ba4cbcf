#include "net/http_client.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "net/local_peer.h"

namespace needlepoint::net {

namespace http = boost::beast::http;

struct HttpClient::Pool {
  asio::io_context& io;
  Address address;
  Tls tls;
  std::optional<uid_t> owner;
  std::vector<std::shared_ptr<Socket>> idle;

  // One that the server has closed would make a request's fate uncertain for no reason.
  std::shared_ptr<Socket> Take() {
    while (!idle.empty()) {
      std::shared_ptr<Socket> socket = std::move(idle.back());
      idle.pop_back();
      if (socket->IsQuiet()) return socket;
    }
    return nullptr;
  }
};

class HttpClient::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(std::shared_ptr<Pool> pool, HttpRequest request, Nanos patience, Done done,
           std::function<void(std::string_view)> on_body)
      : pool_(std::move(pool)),
        patience_(patience),
        timer_(pool_->io),
        done_(std::move(done)),
        on_body_(std::move(on_body)) {
    request_.method_string(request.method);
    request_.target(request.target);
    request_.set(http::field::host, pool_->address.ToString());
    for (const auto& [name, value] : request.headers) request_.set(name, value);
    request_.body() = std::move(request.body);
    request_.prepare_payload();
    ExpectResponse();
    buffer_.reserve(kReadBytes);
  }

  void Start() {
    RestartTimer();
    if (std::shared_ptr<Socket> socket = pool_->Take()) return Write(std::move(socket));
    Dial(pool_->io, pool_->address, pool_->tls, patience_.count(),
         [self = shared_from_this()](absl::StatusOr<std::shared_ptr<Socket>> socket) {
           if (!self->done_) return;
           socket.ok() ? self->Admit(*std::move(socket)) : self->Fail(socket.status());
         });
  }

  Done Abandon() {
    timer_.cancel();
    if (socket_) socket_->Abort();
    return std::exchange(done_, nullptr);
  }

 private:
  static constexpr size_t kReadBytes = 32 * 1'024;

  void ExpectResponse() { parser_.emplace().body_limit(on_body_ ? UINT64_MAX : kMaxResponseBytes); }

  void RestartTimer() {
    timer_.expires_after(patience_);
    timer_.async_wait([self = shared_from_this()](ErrorCode cancelled) {
      if (!cancelled && self->timer_.expiry() <= std::chrono::steady_clock::now()) self->TimeOut();
    });
  }

  void TimeOut() {
    if (!done_) return;
    // If it was this process that stood still, the answer is already here.
    if (reading_ && !socket_->IsQuiet()) return RestartTimer();
    pool_->idle.clear();  // They take the same path.
    Fail(socket_ ? absl::StatusCode::kDeadlineExceeded : absl::StatusCode::kUnavailable,
         "no answer in time");
  }

  void Admit(std::shared_ptr<Socket> socket) {
    if (pool_->owner && IsToAnotherUser(*socket, *pool_->owner)) {
      return Fail(absl::StatusCode::kUnavailable, "another user holds this port");
    }
    Write(std::move(socket));
  }

  void Write(std::shared_ptr<Socket> socket) {
    socket_ = std::move(socket);
    RestartTimer();
    http::async_write(*socket_, request_, [self = shared_from_this()](ErrorCode error, size_t) {
      self->Continue(error);
    });
  }

  void Continue(ErrorCode error) {
    // Many servers end a body of unstated length by closing, without TLS's goodbye.
    if (error == asio::ssl::error::stream_truncated && parser_->is_header_done()) {
      parser_->put_eof(error);
    }
    if (error) return Fail(absl::StatusCode::kAborted, error.message());
    if (done_ && on_body_ && parser_->is_header_done() && parser_->get().result_int() == 200) {
      on_body_(std::exchange(parser_->get().body(), {}));
    }
    if (!done_) return;
    // A server may send interim responses, such as 100 Continue, without being asked.
    if (parser_->is_done() && parser_->get().result_int() / 100 == 1) ExpectResponse();
    if (parser_->is_done()) return Finish();
    reading_ = true;
    RestartTimer();
    http::async_read_some(
        *socket_, buffer_, *parser_,
        [self = shared_from_this()](ErrorCode failure, size_t) { self->Continue(failure); });
  }

  void Finish() {
    if (parser_->keep_alive() && pool_->idle.size() < kMaxIdleConnections) {
      pool_->idle.push_back(std::move(socket_));
    }
    Abandon()(HttpResponse{static_cast<int>(parser_->get().result_int()),
                           std::move(parser_->get().body())});
  }

  void Fail(absl::StatusCode code, std::string_view what) {
    Fail({code, fmt::format("{}: {}", pool_->address.ToString(), what)});
  }
  void Fail(const absl::Status& status) {
    if (const Done done = Abandon()) done(status);
  }

  const std::shared_ptr<Pool> pool_;
  const std::chrono::nanoseconds patience_;
  asio::steady_timer timer_;
  Done done_;  // Null once the exchange is over.
  const std::function<void(std::string_view)> on_body_;
  std::shared_ptr<Socket> socket_;
  bool reading_ = false;
  http::request<http::string_body> request_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::response_parser<http::string_body>> parser_;
};

HttpClient::HttpClient(asio::io_context& io, Address address, Tls tls, std::optional<uid_t> owner)
    : pool_(std::make_shared<Pool>(Pool{io, std::move(address), std::move(tls), owner})) {}

const Address& HttpClient::address() const { return pool_->address; }

HttpClient::Cancel HttpClient::Send(HttpRequest request, Nanos patience, Done done,
                                    std::function<void(std::string_view)> on_body) {
  const auto exchange = std::make_shared<Exchange>(pool_, std::move(request), patience,
                                                   std::move(done), std::move(on_body));
  exchange->Start();
  return [weak = std::weak_ptr(exchange)] {
    if (const auto live = weak.lock()) live->Abandon();
  };
}

}  // namespace needlepoint::net
