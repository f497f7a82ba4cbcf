#include "api/http_server.h"

#include <absl/strings/match.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/url/parse.hpp>
#include <map>
#include <set>

#include "api/limits.h"
#include "net/http_parser.h"
#include "net/local_peer.h"
#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

namespace asio = net::asio;
namespace http = boost::beast::http;
using net::ErrorCode;
using RequestParser = net::HttpParser</*IsRequest=*/true>;

constexpr Nanos kStallWithoutRoom = 2 * kSecond;
constexpr Nanos kLingerTime = 2 * kSecond;
constexpr std::chrono::milliseconds kClientCheckInterval{250};
constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";

absl::StatusOr<Call> ReadCall(const RequestParser& request) {
  const auto url = boost::urls::parse_origin_form(request.target);
  if (!url) return BadInput("the request's target is not a valid path and query");
  for (const std::string& segment : url->segments()) {
    if (segment.find('/') != std::string::npos)
      return absl::NotFoundError("no name has a `/` in it");
  }
  Call call{.method = request.method, .path = url->path(), .headers = request.headers};
  if (request.method == "HEAD") call.method = "GET";
  boost::urls::encoding_opts form;
  form.space_as_plus = true;
  for (const auto& parameter : url->params(form)) {
    call.parameters.emplace(parameter.key, parameter.value);
  }
  return call;
}

http::response<http::string_body> MakeResponse(Reply& reply, unsigned version, bool keep_alive) {
  http::response<http::string_body> response(static_cast<http::status>(reply.status), 11);
  response.set(http::field::content_type, reply.content_type);
  response.set(http::field::cache_control, "no-store");
  response.set("X-Content-Type-Options", "nosniff");
  response.set("Cross-Origin-Resource-Policy", "same-origin");
  response.set("Content-Security-Policy",
               "default-src 'self'; img-src 'self' data:; base-uri 'none'; frame-ancestors 'none'");
  if (response.result() == http::status::unauthorized) {
    response.set(http::field::www_authenticate, "Bearer");
  }
  if (response.result() == http::status::too_many_requests) {
    response.set(http::field::retry_after, "1");
  }
  response.keep_alive(keep_alive);
  if (reply.stream) {
    response.chunked(version >= 11);          // Before that, it ends with its connection.
    response.set("X-Accel-Buffering", "no");  // Or nginx would hold it until a buffer is full.
  } else {
    response.body() = std::move(reply.body);
    response.prepare_payload();
  }
  return response;
}

// A browser's EventSource opens a stream again when it ends, but gives up after any other status.
void AskToRetryStream(Reply& reply) {
  if (reply.status != 429 && reply.status != 503) return;
  reply = {.content_type = kEventStreamType, .body = ": " + reply.body + "retry: 1000\n\n"};
}

}  // namespace

struct HttpServer::Shared {
  Handlers handlers;
  Nanos idle_timeout = 0;
  std::set<Connection*> connections;          // The open ones.
  std::map<uint64_t, Connection*> strangers;  // Those without a holder, by arrival.
  std::set<Connection*> with_bodies;          // Also closed ones, while their body is worked on.
  uint64_t arrivals = 0;
};

class HttpServer::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(std::shared_ptr<Shared> server, std::shared_ptr<net::Socket> socket)
      : server_(std::move(server)),
        socket_(std::move(socket)),
        deadline_(socket_->get_executor()),
        heartbeat_(socket_->get_executor()) {
    socket_->KeepLittleUnsent();
    socket_->LimitUnacknowledged(server_->idle_timeout);
    server_->connections.insert(this);
    server_->strangers[arrival_] = this;
  }
  ~Connection() {
    Close();
    server_->with_bodies.erase(this);
  }

  void ReadHeader() {
    parser_.emplace(kMaxHeaderBytes, kMaxBodyBytes);
    call_ = {};
    ExpireIn(server_->idle_timeout);
    http::async_read_header(*socket_, buffer_, *parser_, AfterRead(&Connection::Screen));
  }

  void Close() {
    closed_ = true;
    server_->connections.erase(this);
    server_->strangers.erase(arrival_);
    stream_ = nullptr;
    socket_->Close();
    deadline_.cancel();
    heartbeat_.cancel();
  }

 private:
  using Step = void (Connection::*)();
  using Completion = std::function<void(ErrorCode, size_t)>;

  Completion Then(Step step) {
    return [self = shared_from_this(), step](ErrorCode error, size_t) {
      error || self->closed_ ? self->Close() : ((*self).*step)();
    };
  }

  Completion AfterRead(Step step) {
    return [self = shared_from_this(), step](ErrorCode error, size_t bytes) {
      if (error == http::error::body_limit) {
        self->Send(Reply::Error(413, BadInput("a body has at most {} bytes", kMaxBodyBytes)));
      } else if (error == http::error::header_limit || error == http::error::buffer_overflow) {
        self->Send(Reply::Error(431, BadInput("a header has at most {} bytes", kMaxHeaderBytes)));
      } else {
        self->Then(step)(error, bytes);
      }
    };
  }

  void ExpireIn(Nanos time) {
    deadline_.expires_after(std::chrono::nanoseconds(time));
    deadline_.async_wait([weak = weak_from_this()](ErrorCode error) {
      if (const auto self = weak.lock(); self && !error) self->Close();
    });
  }

  void Screen() {
    absl::StatusOr<Call> call = ReadCall(*parser_);
    if (!call.ok()) return Send(Reply::Error(call.status()));
    call_ = *std::move(call);
    ErrorCode gone;
    call_.peer = socket_->tcp().remote_endpoint(gone).address().to_string();
    call_.from_another_user = net::IsFromAnotherUser(*socket_);
    std::optional<Reply> refusal = server_->handlers.screen(call_);
    if (!call_.catch_up) return Admit(std::move(refusal));
    std::exchange(call_.catch_up, nullptr)([self = shared_from_this()] {
      if (!self->closed_) self->Admit(self->server_->handlers.screen(self->call_));
    });
  }

  void Admit(std::optional<Reply> refusal) {
    if (!refusal && !call_.is_public && !MayHoldConnection()) {
      refusal = Reply::Error(
          429, absl::UnavailableError("too many connections are open for this token, or its kind"));
    }
    if (refusal || call_.is_public) {
      holder_.reset();
      server_->strangers[arrival_] = this;
    } else {
      holder_ = call_.caller;
      server_->strangers.erase(arrival_);
    }
    if (refusal) return Send(*std::move(refusal));
    if (parser_->is_done() || call_.method == "GET") return Answer();

    if (!HasRoomForBody()) return RefuseBody();
    parser_->eager(true);
    // curl holds back a large body until it hears this, or for a second.
    if (!absl::EqualsIgnoreCase(call_.Header("expect"), "100-continue")) return ReadBody();
    asio::async_write(*socket_, asio::buffer(kContinue), Then(&Connection::ReadBody));
  }

  // A body takes room as it arrives, so one that is only announced keeps nobody out.
  void ReadBody() {
    if (parser_->body.size() > body_bytes_ + kSmallBodyBytes) {
      body_bytes_ = parser_->body.size();
      server_->with_bodies.insert(this);
      if (!HasRoomForBody()) return RefuseBody();
    }
    if (parser_->is_done()) return Answer();
    http::async_read_some(*socket_, buffer_, *parser_, AfterRead(&Connection::ReadBody));
  }

  bool HasRoomForBody() const {
    const size_t bytes = parser_->content_length().value_or(body_bytes_);
    if (bytes <= kSmallBodyBytes) return true;
    const Held held = HeldByOthers(server_->with_bodies,
                                   [](const Connection& other) { return other.body_bytes_; });
    return held.by_all + bytes <= kMaxBytesInAllBodies &&
           (!IsReader(call_.caller) || (held.by_token + bytes <= kMaxBodyBytes &&
                                        held.by_readers + bytes <= kMaxBodyBytesOfReaders));
  }

  void RefuseBody() {
    Send(Reply::Error(429, absl::UnavailableError("too many large requests at once")));
  }

  void Answer() {
    Call call = call_;
    call.body = std::move(parser_->body);
    const std::stop_source left;
    call.client_left = left.get_token();
    // One that asked to close may shut its side of the connection early, and still wait.
    if (parser_->keep_alive()) WatchClient(left);
    server_->handlers.answer(std::move(call), [self = shared_from_this()](Reply reply) {
      self->Send(std::move(reply));
    });
  }

  // Until the reply sets the deadline again. Nothing reads the socket meanwhile.
  void WatchClient(std::stop_source left) {
    deadline_.expires_after(kClientCheckInterval);
    deadline_.async_wait([weak = weak_from_this(), left = std::move(left),
                          due = deadline_.expiry()](ErrorCode) mutable {
      const auto self = weak.lock();
      if (!self || self->deadline_.expiry() != due) return;
      if (!self->closed_ && !self->socket_->IsClosedByPeer()) return self->WatchClient(left);
      left.request_stop();
    });
  }

  struct Held {
    size_t by_token = 0;
    size_t by_kind = 0;
    size_t by_readers = 0;
    size_t by_all = 0;
  };

  Held HeldByOthers(const std::set<Connection*>& among,
                    const std::function<size_t(const Connection&)>& amount_of) const {
    Held held;
    for (const Connection* other : among) {
      if (other == this || !other->holder_) continue;
      const size_t amount = amount_of(*other);
      held.by_token += IsSameToken(*other->holder_, call_.caller) ? amount : 0;
      held.by_kind += other->holder_->IsLimited() == call_.caller.IsLimited() ? amount : 0;
      held.by_readers += IsReader(*other->holder_) ? amount : 0;
      held.by_all += amount;
    }
    return held;
  }

  bool IsWithinShare(const Held& held, size_t of_kind) const {
    return held.by_kind < of_kind &&
           (!call_.caller.IsLimited() || held.by_token < of_kind / kTokensToFillLabels);
  }

  // Readers leave room for whoever may revoke them. One that is refused stays a stranger.
  bool MayHoldConnection() const {
    if (!IsReader(call_.caller) || (holder_ && IsSameToken(*holder_, call_.caller))) return true;
    const Held held = HeldByOthers(server_->connections, [](const Connection&) { return 1; });
    return held.by_readers < kMaxConnectionsOfReaders &&
           (!call_.caller.IsLimited() || IsWithinShare(held, kMaxConnectionsWithLabels));
  }

  size_t UnsentBytes() const {
    return response_.body().size() + unsent_.size() + sending_.size() +
           (stream_ ? stream_->HeldBytes() : 0);
  }

  bool IsStalledStream() const {
    const auto left = deadline_.expiry() - std::chrono::steady_clock::now();
    return stream_ && !sending_.empty() &&
           left < std::chrono::nanoseconds(server_->idle_timeout - kStallWithoutRoom);
  }

  // A stream's client loses nothing when it is dropped, as it resumes from its last id.
  bool MakeRoomFor(size_t bytes) {
    if (HasRoomFor(bytes)) return true;
    for (Connection* other : std::set(server_->connections)) {
      if (other != this && other->IsStalledStream() &&
          other->call_.caller.IsLimited() == call_.caller.IsLimited())
        other->Close();
    }
    // Then the token's slow streams go, but those that have come furthest last.
    std::multimap<Nanos, Connection*> slow;
    for (Connection* other : server_->connections) {
      const Nanos taken = net::SteadyNow() - other->sending_since_;
      if (other != this && IsSameToken(other->call_.caller, call_.caller) &&
          other->sending_.size() > kSmallPieceBytes && taken > kStallWithoutRoom)
        slow.emplace(taken, other);
    }
    for (const auto& [taken, other] : slow) {
      if (!HasRoomFor(bytes)) other->Close();
    }
    return HasRoomFor(bytes);
  }

  bool HasRoomFor(size_t bytes) const {
    size_t of_token = 0;
    size_t of_kind = 0;
    for (const Connection* other : server_->connections) {
      const control::Caller& caller = other->call_.caller;
      if (IsSameToken(caller, call_.caller)) of_token += other->UnsentBytes();
      if (caller.IsLimited() == call_.caller.IsLimited()) of_kind += other->UnsentBytes();
    }
    // However large it is, it can be sent alone.
    bytes = std::min(bytes, kMaxUnsentBytesOfToken / 2);
    return of_token + bytes <= kMaxUnsentBytesOfToken && of_kind + bytes <= kMaxUnsentBytesOfKind;
  }

  void Send(Reply reply) {
    if (closed_) return;
    std::string().swap(parser_->body);
    body_bytes_ = 0;
    if (reply.open_stream) reply.stream = reply.open_stream();
    const auto streams_of = [](const Connection& other) { return other.stream_ ? 1 : 0; };
    if (reply.stream &&
        !IsWithinShare(HeldByOthers(server_->connections, streams_of), kMaxStreams)) {
      reply = Reply::Error(
          429, absl::UnavailableError("too many streams are open for this token, or its kind"));
    }
    // The answer to a change is never withheld, as the change has been made.
    const size_t bytes = reply.stream ? reply.stream->HeldBytes() : reply.body.size();
    if (bytes > kSmallReplyBytes && !call_.writes && !MakeRoomFor(bytes)) {
      reply = Reply::Error(429, absl::UnavailableError("too many large replies are still unread"));
    }
    if (call_.opens_stream && call_.Header("accept") == kEventStreamType) {
      AskToRetryStream(reply);
    }
    const bool keep_alive = parser_->is_done() && parser_->keep_alive() && !reply.stream;
    serializer_.reset();
    response_ = MakeResponse(reply, parser_->version, keep_alive);
    serializer_.emplace(response_);
    ExpireIn(server_->idle_timeout);
    if (parser_->method == "HEAD") {
      return http::async_write_header(*socket_, *serializer_, Then(&Connection::Replied));
    }
    if (!reply.stream) return WriteReply();
    stream_ = std::move(reply.stream);
    http::async_write_header(*socket_, *serializer_, Then(&Connection::BeginStream));
  }

  // A slow client may take any time, as long as it takes something.
  void WriteReply() {
    if (serializer_->is_done()) return Replied();
    ExpireIn(server_->idle_timeout);
    http::async_write_some(*socket_, *serializer_, Then(&Connection::WriteReply));
  }

  void Replied() {
    std::string().swap(response_.body());
    response_.keep_alive() ? ReadHeader() : Linger();
  }

  // Closing with a refused body unread would reset the connection, and the reply could be lost.
  void Linger() {
    ExpireIn(kLingerTime);
    parser_->is_done() ? Close() : Discard();
  }

  void Discard() {
    buffer_.clear();
    socket_->async_read_some(buffer_.prepare(buffer_.max_size()), Then(&Connection::Discard));
  }

  void BeginStream() {
    Discard();  // To notice that the client has gone.
    Queue(stream_->Heartbeat());
  }

  void Queue(Stream::Piece piece) {
    if (piece.text.size() > kSmallPieceBytes && !MakeRoomFor(piece.text.size()))
      piece = {.last = true};
    unsent_ += piece.text;
    ending_ |= piece.last;
    if (sending_.empty()) Flush();
  }

  void Flush() {
    if (unsent_.empty() && !ending_) return Await();
    const bool last = unsent_.empty();
    sending_ =
        response_.chunked() ? fmt::format("{:x}\r\n{}\r\n", unsent_.size(), unsent_) : unsent_;
    std::string().swap(unsent_);
    sending_since_ = net::SteadyNow();
    beating_ = false;
    heartbeat_.cancel();
    const auto while_it_takes = [this](ErrorCode error, size_t written) {
      if (!closed_) ExpireIn(server_->idle_timeout);
      return asio::transfer_all()(error, written);
    };
    asio::async_write(*socket_, asio::buffer(sending_), while_it_takes,
                      Then(last ? &Connection::EndStream : &Connection::Flushed));
  }

  // A planner that cannot hear its client can send it no more data, but a reset still gets there.
  void EndStream() {
    if (socket_->CheckPath() == net::Socket::Path::kLost) socket_->Abort();
    Close();
  }

  void Flushed() {
    std::string().swap(sending_);
    Flush();
  }

  void Await() {
    if (!std::exchange(beating_, true)) {
      heartbeat_.expires_after(std::chrono::nanoseconds(kHeartbeatInterval));
      heartbeat_.async_wait([self = shared_from_this()](ErrorCode error) {
        if (!error && self->beating_ && !self->closed_) self->Queue(self->stream_->Heartbeat());
      });
    }
    if (std::exchange(asking_, true)) return;
    stream_->Next([weak = weak_from_this()](Stream::Piece piece) {
      const auto self = weak.lock();
      if (!self || self->closed_) return;
      self->asking_ = false;
      self->Queue(std::move(piece));
    });
  }

  const std::shared_ptr<Shared> server_;
  const std::shared_ptr<net::Socket> socket_;
  const uint64_t arrival_ = server_->arrivals++;
  asio::steady_timer deadline_;
  boost::beast::flat_buffer buffer_{kMaxHeaderBytes};
  std::optional<RequestParser> parser_;
  Call call_;
  std::optional<control::Caller> holder_;  // If its last request was admitted by a token.
  size_t body_bytes_ = 0;
  http::response<http::string_body> response_;
  std::optional<http::response_serializer<http::string_body>> serializer_;
  bool closed_ = false;

  std::shared_ptr<Stream> stream_;
  asio::steady_timer heartbeat_;
  std::string unsent_;
  std::string sending_;
  Nanos sending_since_ = 0;
  bool asking_ = false;
  bool beating_ = false;
  bool ending_ = false;
};

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Open(asio::io_context& io,
                                                             const net::Address& address,
                                                             net::Tls tls, Handlers handlers,
                                                             Nanos idle_timeout) {
  const auto shared = std::make_shared<Shared>(Shared{std::move(handlers), idle_timeout});
  const auto accept = [shared](std::shared_ptr<net::Socket> socket) {
    if (shared->connections.size() >= kMaxConnections) {
      if (shared->strangers.empty()) return socket->Abort();
      shared->strangers.begin()->second->Close();
    }
    std::make_shared<Connection>(shared, std::move(socket))->ReadHeader();
  };
  auto server = std::make_unique<HttpServer>();
  server->shared_ = shared;
  NP_ASSIGN_OR_RETURN(server->listener_, net::Listener::Open(io, address, std::move(tls), accept));
  return server;
}

HttpServer::~HttpServer() {
  while (!shared_->connections.empty()) (*shared_->connections.begin())->Close();
}

}  // namespace needlepoint::api
