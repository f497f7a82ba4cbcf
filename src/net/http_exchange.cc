#include "net/http_exchange.h"

#include <boost/asio/post.hpp>

#include "net/local_peer.h"
#include "net/trace_clock.h"

namespace needlepoint::net {
namespace {

constexpr size_t kMaxSentFieldBytes = 65'000;  // Beast throws on a little more.
constexpr Nanos kPatienceIfAbandoned = 30 * kSecond;

}  // namespace

void HttpPool::Join(const std::shared_ptr<HttpExchange>& exchange) {
  waiting_.push_back(exchange);
  Match();
}

void HttpPool::Leave(const HttpExchange* exchange) {
  std::erase_if(waiting_, [&](const auto& waiting) { return waiting.lock().get() == exchange; });
}

void HttpPool::GiveBack(HttpLink link) {
  --busy_;
  link.used = true;
  if (link.socket && idle_.size() < HttpClient::kMaxIdleConnections)
    idle_.push_back(std::move(link));
  Match();
}

void HttpPool::Lend(HttpLink link) {
  const std::shared_ptr<HttpExchange> exchange = waiting_.front().lock();
  waiting_.pop_front();
  ++busy_;
  exchange->Take(std::move(link));
}

void HttpPool::Match() {
  while (!waiting_.empty() && !idle_.empty()) {
    HttpLink link = std::move(idle_.back());
    idle_.pop_back();
    // One that the server has closed would make a request's fate uncertain for no reason.
    // An unused one is not quiet, as it holds the end of TLS's handshake, and in HTTP/2 a server
    // may speak at any time.
    const bool owes_silence = link.used && version_ == HttpVersion::k1;
    if (owes_silence ? link.socket->IsQuiet() : !link.socket->IsClosedByPeer())
      Lend(std::move(link));
  }
  while (dialing_ < std::min(waiting_.size(), HttpClient::kMaxDialsAtOnce) &&
         busy_ + dialing_ < HttpClient::kMaxConnections) {
    if (SteadyNow() < next_dial_) return FailWaiting();
    ++dialing_;
    Dial(
        io_, address_, tls_, waiting_.back().lock()->patience(),
        [weak = weak_from_this(),
         began = SteadyNow()](absl::StatusOr<std::shared_ptr<Socket>> socket) {
          if (const auto self = weak.lock()) self->Dialed(began, std::move(socket));
        },
        nullptr, version_ == HttpVersion::k2 ? "h2" : "");
  }
}

void HttpPool::Dialed(Nanos began, absl::StatusOr<std::shared_ptr<Socket>> socket) {
  --dialing_;
  if (socket.ok() && owner_ && IsToAnotherUser(**socket, *owner_)) {
    socket = absl::UnavailableError(address_.ToString() + ": another user holds this port");
  }
  if (socket.ok()) {
    backoff_.Reset();
    next_dial_ = 0;
    waiting_.empty() ? idle_.push_back({*std::move(socket)}) : Lend({*std::move(socket)});
    return Match();
  }
  dial_failure_ = socket.status();
  // From when the dial began: one that timed out has waited long enough.
  next_dial_ = began + backoff_.Next(SteadyNow(), random_());
  FailWaiting();
}

void HttpPool::FailWaiting() {
  for (const auto& waiting : std::exchange(waiting_, {})) {
    asio::post(io_, [exchange = waiting.lock(), why = dial_failure_] { exchange->Fail(why); });
  }
}

void HttpExchange::Start() {
  NoteProgress();
  const auto fits = [](const auto& field) { return field.second.size() <= kMaxSentFieldBytes; };
  if (std::ranges::all_of(order_.request.headers, fits))
    return order_.pool->Join(shared_from_this());
  asio::post(order_.pool->io(), [self = shared_from_this()] {
    self->Fail(BadInput("a request's header field has at most {} bytes", kMaxSentFieldBytes));
  });
}

void HttpExchange::Take(HttpLink link) {
  link_ = std::move(link);
  if (order_.on_body && order_.request.patience_if_slow > order_.patience) ProbeClosely();
  NoteProgress();
  Write();
}

void HttpExchange::Fail(const absl::Status& status) {
  if (const HttpClient::Done done = End(/*keep_connection=*/false)) done(status);
}

void HttpExchange::Break(ErrorCode error) {
  Fail(Error(absl::StatusCode::kAborted, error.message()));
}

HttpClient::Done HttpExchange::Abandon() {
  if (!link_.socket || order_.on_body) return End(/*keep_connection=*/false);
  Nanos& patience_if_slow = order_.request.patience_if_slow;
  patience_if_slow = std::max(patience_if_slow, kPatienceIfAbandoned);
  return std::exchange(order_.done, nullptr);
}

HttpClient::Done HttpExchange::End(bool keep_connection) {
  if (std::exchange(over_, true)) return nullptr;
  timer_.cancel();
  if (!link_.socket) {
    order_.pool->Leave(this);
  } else if (keep_connection) {
    if (probing_) link_.socket->ProbeClosely(false);
    order_.pool->GiveBack(std::exchange(link_, {}));
  } else {
    link_.socket->Abort();
    order_.pool->GiveBack({});
  }
  return std::exchange(order_.done, nullptr);
}

void HttpExchange::ProbeClosely() {
  if (!std::exchange(probing_, true)) link_.socket->ProbeClosely(true);
}

void HttpExchange::NoteProgress() {
  silent_since_ = SteadyNow();
  RestartTimer(order_.patience);
}

void HttpExchange::RestartTimer(Nanos time) {
  timer_.expires_after(std::chrono::nanoseconds(time));
  timer_.async_wait([self = shared_from_this()](ErrorCode cancelled) {
    if (!cancelled && !self->over_ && self->timer_.expiry() <= std::chrono::steady_clock::now())
      self->TimeOut();
  });
}

void HttpExchange::TimeOut() {
  const std::shared_ptr<Socket>& socket = link_.socket;
  if (!socket) return Fail(Error(absl::StatusCode::kUnavailable, "no connection in time"));
  // If it was this process that stood still, the answer is already here.
  if (reading_ && !socket->IsQuiet() &&
      !std::exchange(last_chance_, order_.request.needs_only_status))
    return NoteProgress();
  const absl::Status late = Error(absl::StatusCode::kDeadlineExceeded, "no answer in time");
  const bool out_of_patience = SteadyNow() - silent_since_ >= order_.request.patience_if_slow;
  if (socket->CheckPath() != Socket::Path::kClear || (out_of_patience && order_.on_body)) {
    order_.pool->CloseIdle();  // They take the same path.
    return Fail(late);
  }
  if (out_of_patience && !order_.done) return Fail(late);
  ProbeClosely();
  RestartTimer(order_.patience);
  if (out_of_patience) Abandon()(late);
}

absl::Status HttpExchange::Error(absl::StatusCode code, std::string_view what) const {
  return {code, fmt::format("{}: {}", order_.pool->address().ToString(), what)};
}

}  // namespace needlepoint::net
