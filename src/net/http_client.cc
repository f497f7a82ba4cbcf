#include "net/http_client.h"

#include <absl/strings/ascii.h>

#include <boost/asio/post.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include <deque>
#include <random>

#include "net/backoff.h"
#include "net/http_parser.h"
#include "net/local_peer.h"
#include "net/response_head.h"
#include "net/trace_clock.h"

namespace needlepoint::net {

namespace http = boost::beast::http;

class HttpClient::Pool : public std::enable_shared_from_this<Pool> {
 public:
  Pool(asio::io_context& io, Address address, Tls tls, std::optional<uid_t> owner)
      : io_(io), address_(std::move(address)), tls_(std::move(tls)), owner_(owner) {}

  asio::io_context& io() { return io_; }
  const Address& address() const { return address_; }

  // Calls the exchange's Write or Fail, unless it leaves first.
  void Join(const std::shared_ptr<Exchange>& exchange);
  void Leave(const Exchange* exchange);
  // Once for each Write. Null if the connection is of no more use.
  void GiveBack(std::shared_ptr<Socket> socket);
  void CloseIdle() { idle_.clear(); }

 private:
  struct Idle {
    std::shared_ptr<Socket> socket;
    bool used;
  };

  void Lend(std::shared_ptr<Socket> socket);
  void Match();
  void Dialed(Nanos began, absl::StatusOr<std::shared_ptr<Socket>> socket);
  void FailWaiting();

  asio::io_context& io_;
  const Address address_;
  const Tls tls_;
  const std::optional<uid_t> owner_;
  std::vector<Idle> idle_;
  std::deque<std::weak_ptr<Exchange>> waiting_;  // Their timers keep them alive.
  size_t busy_ = 0;
  size_t dialing_ = 0;
  absl::Status dial_failure_;
  Nanos next_dial_ = 0;
  Backoff backoff_;
  std::minstd_rand random_{std::random_device()()};
};

class HttpClient::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(std::shared_ptr<Pool> pool, HttpRequest request, Nanos patience, Done done,
           std::function<void(std::string_view)> on_body)
      : pool_(std::move(pool)),
        patience_(patience),
        patience_if_slow_(request.patience_if_slow),
        needs_only_status_(request.needs_only_status),
        timer_(pool_->io()),
        done_(std::move(done)),
        on_body_(std::move(on_body)) {
    request_.method_string(request.method);
    request_.target(request.target);
    request.headers.emplace(request.headers.begin(), "Host", pool_->address().ToString());
    for (const auto& [name, value] : request.headers) {
      sendable_ &= value.size() <= kMaxSentFieldBytes;
      if (sendable_) request_.set(name, value);
    }
    request_.body() = std::move(request.body);
    request_.prepare_payload();
    ExpectResponse();
    buffer_.reserve(kReadBytes);
  }

  Nanos patience() const { return patience_; }

  void Start() {
    NoteProgress();
    if (sendable_) return pool_->Join(shared_from_this());
    asio::post(pool_->io(), [self = shared_from_this()] {
      self->Fail(BadInput("a request's header field has at most {} bytes", kMaxSentFieldBytes));
    });
  }

  void Write(std::shared_ptr<Socket> socket) {
    socket_ = std::move(socket);
    if (on_body_ && patience_if_slow_ > patience_) ProbeClosely();
    NoteProgress();
    http::async_write(*socket_, request_, [self = shared_from_this()](ErrorCode error, size_t) {
      // A server may refuse a request by its header and hang up, so its answer is still read.
      self->write_error_ = error;
      if (error != asio::error::timed_out) error = {};
      self->needs_only_status_ ? self->AwaitHead(error) : self->Continue(error);
    });
  }

  void Fail(const absl::Status& status) {
    if (const Done done = End(/*keep_connection=*/false)) done(status);
  }

  // Gives the callback, which will not run. An answer that has an end is still read.
  Done Abandon() {
    if (!socket_ || on_body_) return End(/*keep_connection=*/false);
    patience_if_slow_ = std::max(patience_if_slow_, kPatienceIfAbandoned);
    return std::exchange(done_, nullptr);
  }

 private:
  static constexpr size_t kReadBytes = 32 * 1'024;
  static constexpr uint32_t kMaxHeaderBytes = 1 << 20;
  static constexpr size_t kMaxSentFieldBytes = 65'000;  // Beast throws on a little more.
  static constexpr Nanos kPatienceIfAbandoned = 30 * kSecond;
  static constexpr Nanos kPatienceForUnneededBody = kSecond;

  void ExpectResponse() {
    parser_.emplace(kMaxHeaderBytes, needs_only_status_ ? buffer_.max_size() : kMaxResponseBytes);
    if (on_body_ || needs_only_status_) parser_->AllowEndlessBody();
  }

  Done End(bool keep_connection) {
    if (std::exchange(over_, true)) return nullptr;
    timer_.cancel();
    if (!socket_) {
      pool_->Leave(this);
    } else if (keep_connection) {
      if (probing_) socket_->ProbeClosely(false);
      pool_->GiveBack(std::move(socket_));
    } else {
      socket_->Abort();
      pool_->GiveBack(nullptr);
    }
    return std::exchange(done_, nullptr);
  }

  void ProbeClosely() {
    if (!std::exchange(probing_, true)) socket_->ProbeClosely(true);
  }

  void NoteProgress() {
    silent_since_ = SteadyNow();
    RestartTimer(patience_);
  }

  void RestartTimer(Nanos time) {
    timer_.expires_after(std::chrono::nanoseconds(time));
    timer_.async_wait([self = shared_from_this()](ErrorCode cancelled) {
      if (!cancelled && self->timer_.expiry() <= std::chrono::steady_clock::now()) self->TimeOut();
    });
  }

  void TimeOut() {
    if (over_) return;
    if (answered_) return Finish();
    if (!socket_) return Fail(Error(absl::StatusCode::kUnavailable, "no connection in time"));
    // If it was this process that stood still, the answer is already here.
    if (reading_ && !socket_->IsQuiet() && !std::exchange(last_chance_, needs_only_status_))
      return NoteProgress();
    const absl::Status late = Error(absl::StatusCode::kDeadlineExceeded, "no answer in time");
    const bool out_of_patience = SteadyNow() - silent_since_ >= patience_if_slow_;
    if (socket_->CheckPath() != Socket::Path::kClear || (out_of_patience && on_body_)) {
      pool_->CloseIdle();  // They take the same path.
      return Fail(late);
    }
    if (out_of_patience && !done_) return Fail(late);
    ProbeClosely();
    RestartTimer(patience_);
    if (out_of_patience) Abandon()(late);
  }

  // Once the status is known, Beast's parser only decides whether the connection can be kept.
  void AwaitHead(ErrorCode error) {
    using State = ResponseHead::State;
    if (over_) return;
    if (error == asio::error::timed_out) pool_->CloseIdle();
    const bool is_all = error == asio::error::eof || error == asio::ssl::error::stream_truncated;
    const auto read = [&] {
      return head_.Read({static_cast<const char*>(buffer_.data().data()), buffer_.size()}, is_all);
    };
    State state = read();
    for (; state == State::kWhole && head_.status() / 100 == 1; state = read()) {
      buffer_.consume(std::exchange(head_, {}).size());
    }
    if (state == State::kWhole && (head_.status() >= 300 || !write_error_)) {
      answered_ = true;
      RestartTimer(kPatienceForUnneededBody);
      return Continue(error);
    }
    const size_t room = std::min(kReadBytes, buffer_.max_size() - buffer_.size());
    if (room == 0) error = http::error::header_limit;
    if (state == State::kWhole) error = write_error_;
    if (state == State::kNotHttp) error = http::error::bad_status;
    if (error) return Fail(Error(absl::StatusCode::kAborted, error.message()));
    if (!std::exchange(reading_, true)) NoteProgress();
    socket_->async_read_some(buffer_.prepare(room),
                             [self = shared_from_this()](ErrorCode failure, size_t bytes) {
                               self->buffer_.commit(bytes);
                               self->AwaitHead(failure);
                             });
  }

  void Continue(ErrorCode error) {
    // Many servers end a body of unstated length by closing, without TLS's goodbye.
    if (error == asio::ssl::error::stream_truncated && parser_->is_header_done()) {
      parser_->put_eof(error);
    }
    if (error == asio::error::timed_out) pool_->CloseIdle();
    if (!error && parser_->is_header_done() && parser_->status < 300) error = write_error_;
    if (error)
      return answered_ ? Finish() : Fail(Error(absl::StatusCode::kAborted, error.message()));
    if (done_ && on_body_ && parser_->is_header_done() && parser_->status == 200) {
      on_body_(std::exchange(parser_->body, {}));
    }
    if (needs_only_status_) parser_->body.clear();
    if (over_) return;
    // A server may send interim responses, such as 100 Continue, without being asked.
    if (parser_->is_done() && parser_->status / 100 == 1) ExpectResponse();
    if (parser_->is_done()) return Finish();
    reading_ = true;
    if (!needs_only_status_) NoteProgress();
    http::async_read_some(
        *socket_, buffer_, *parser_,
        [self = shared_from_this()](ErrorCode failure, size_t) { self->Continue(failure); });
  }

  void Finish() {
    const Done done = End(parser_->is_done() && parser_->keep_alive() && !write_error_);
    if (!done) return;
    if (needs_only_status_) return done(HttpResponse{head_.status(), "", head_.fields()});
    done(HttpResponse{parser_->status, std::move(parser_->body), std::move(parser_->headers)});
  }

  absl::Status Error(absl::StatusCode code, std::string_view what) const {
    return {code, fmt::format("{}: {}", pool_->address().ToString(), what)};
  }

  const std::shared_ptr<Pool> pool_;
  const Nanos patience_;
  Nanos patience_if_slow_;
  const bool needs_only_status_;
  bool answered_ = false;     // It needs only the status, and has that.
  bool last_chance_ = false;  // It needs only the status, and has been given more time once.
  bool sendable_ = true;
  Nanos silent_since_ = 0;
  asio::steady_timer timer_;
  Done done_;  // Null once nobody waits for the answer.
  bool over_ = false;
  bool probing_ = false;
  const std::function<void(std::string_view)> on_body_;
  std::shared_ptr<Socket> socket_;
  bool reading_ = false;
  ErrorCode write_error_;
  http::request<http::string_body> request_;
  boost::beast::flat_buffer buffer_{kMaxHeaderBytes};
  std::optional<HttpParser</*IsRequest=*/false>> parser_;
  ResponseHead head_;  // If it needs only the status.
};

void HttpClient::Pool::Join(const std::shared_ptr<Exchange>& exchange) {
  waiting_.push_back(exchange);
  Match();
}

void HttpClient::Pool::Leave(const Exchange* exchange) {
  std::erase_if(waiting_, [&](const auto& waiting) { return waiting.lock().get() == exchange; });
}

void HttpClient::Pool::GiveBack(std::shared_ptr<Socket> socket) {
  --busy_;
  if (socket && idle_.size() < kMaxIdleConnections) idle_.push_back({std::move(socket), true});
  Match();
}

void HttpClient::Pool::Lend(std::shared_ptr<Socket> socket) {
  const std::shared_ptr<Exchange> exchange = waiting_.front().lock();
  waiting_.pop_front();
  ++busy_;
  exchange->Write(std::move(socket));
}

void HttpClient::Pool::Match() {
  while (!waiting_.empty() && !idle_.empty()) {
    auto [socket, used] = std::move(idle_.back());
    idle_.pop_back();
    // One that the server has closed would make a request's fate uncertain for no reason.
    // An unused one is not quiet, as it holds the end of TLS's handshake.
    if (used ? socket->IsQuiet() : !socket->IsClosedByPeer()) Lend(std::move(socket));
  }
  while (dialing_ < std::min(waiting_.size(), kMaxDialsAtOnce) &&
         busy_ + dialing_ < kMaxConnections) {
    if (SteadyNow() < next_dial_) return FailWaiting();
    ++dialing_;
    Dial(io_, address_, tls_, waiting_.back().lock()->patience(),
         [weak = weak_from_this(),
          began = SteadyNow()](absl::StatusOr<std::shared_ptr<Socket>> socket) {
           if (const auto self = weak.lock()) self->Dialed(began, std::move(socket));
         });
  }
}

void HttpClient::Pool::Dialed(Nanos began, absl::StatusOr<std::shared_ptr<Socket>> socket) {
  --dialing_;
  if (socket.ok() && owner_ && IsToAnotherUser(**socket, *owner_)) {
    socket = absl::UnavailableError(address_.ToString() + ": another user holds this port");
  }
  if (socket.ok()) {
    backoff_.Reset();
    next_dial_ = 0;
    waiting_.empty() ? idle_.push_back({*std::move(socket), false}) : Lend(*std::move(socket));
    return Match();
  }
  dial_failure_ = socket.status();
  // From when the dial began: one that timed out has waited long enough.
  next_dial_ = began + backoff_.Next(SteadyNow(), random_());
  FailWaiting();
}

void HttpClient::Pool::FailWaiting() {
  for (const auto& waiting : std::exchange(waiting_, {})) {
    asio::post(io_, [exchange = waiting.lock(), why = dial_failure_] { exchange->Fail(why); });
  }
}

HttpClient::HttpClient(asio::io_context& io, Address address, Tls tls, std::optional<uid_t> owner)
    : pool_(std::make_shared<Pool>(io, std::move(address), std::move(tls), owner)) {}

const Address& HttpClient::address() const { return pool_->address(); }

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
