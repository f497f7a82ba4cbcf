#include "store/served_store.h"

#include <boost/asio/post.hpp>

#include "runtime/hello.h"

namespace needlepoint::store {
namespace {

// Whoever follows a range has this long to ask for its next changes, and need not read it anew.
constexpr Nanos kCompactionDelay = 2 * MemoryStore::kWaitTimeout;
constexpr size_t kMaxAnswerBytes = UINT32_MAX;

struct WaitRequest {
  KeyRange range;
  Revision after = 0;
};
struct CompactRequest {
  Revision revision = 0;
};
using StoreRequest = std::variant<Txn, WaitRequest, CompactRequest>;

template <typename T>
struct StoreAnswer {
  absl::StatusCode code = absl::StatusCode::kOk;
  std::string message;
  T value = {};
};

template <typename T>
auto AnswerTo(net::Connection& caller) {
  return [caller = caller.shared_from_this()](absl::StatusOr<T> result) {
    StoreAnswer<T> answer = {result.status().code(), std::string(result.status().message())};
    if (result.ok()) answer.value = *std::move(result);
    caller->Write(runtime::Frame(wire::Encode(answer)));
  };
}

template <typename T>
auto Decoding(std::function<void(absl::StatusOr<T>)> done) {
  return [done = std::move(done)](const absl::StatusOr<std::string_view>& bytes) {
    auto answer = bytes.ok() ? wire::Decode<StoreAnswer<T>>(*bytes) : bytes.status();
    if (!answer.ok()) return done(answer.status());
    const absl::Status status(answer->code, answer->message);
    status.ok() ? done(std::move(answer->value)) : done(status);
  };
}

}  // namespace

absl::StatusOr<std::unique_ptr<StoreServer>> StoreServer::Open(const net::Address& address,
                                                               const net::Tls& tls) {
  std::unique_ptr<StoreServer> server(new StoreServer);
  NP_ASSIGN_OR_RETURN(server->listener_,
                      net::Listener::Open(server->loop_.io(), address, tls,
                                          std::bind_front(&StoreServer::Accept, server.get())));
  server->thread_ = std::jthread([&loop = server->loop_] { loop.Run().IgnoreError(); });
  return server;
}

StoreServer::~StoreServer() {
  net::asio::post(loop_.io(), [this] { loop_.Stop(absl::CancelledError("the store has ended")); });
}

void StoreServer::Accept(std::shared_ptr<net::Socket> socket) {
  if (net::IsFromAnotherUser(*socket)) return;
  const net::Connection::Handlers handlers = {std::bind_front(&StoreServer::Serve, this),
                                              [](net::Connection& /*lost*/) {}};
  std::make_shared<net::Connection>(std::move(socket), handlers, net::kMaxMessageBytes)->Start();
}

void StoreServer::Serve(net::Connection& caller, std::string_view request) {
  absl::StatusOr<StoreRequest> decoded = wire::Decode<StoreRequest>(request);
  if (!decoded.ok()) return caller.Close();
  if (auto* txn = std::get_if<Txn>(&*decoded)) {
    store_.Run(std::move(*txn), AnswerTo<TxnResult>(caller));
  } else if (auto* wait = std::get_if<WaitRequest>(&*decoded)) {
    store_.Wait(std::move(wait->range), wait->after, AnswerTo<Changes>(caller));
  } else {
    const Revision revision = std::get<CompactRequest>(*decoded).revision;
    loop_.After(kCompactionDelay, [this, revision] { store_.Compact(revision); });
    caller.Write(runtime::Frame(""));
  }
}

void ServedStore::Run(Txn txn, std::function<void(absl::StatusOr<TxnResult>)> done) {
  Call(wire::Encode(StoreRequest(std::move(txn))), Decoding(std::move(done)));
}

void ServedStore::Wait(KeyRange range, Revision after,
                       std::function<void(absl::StatusOr<Changes>)> done) {
  Call(wire::Encode(StoreRequest(WaitRequest{std::move(range), after})), Decoding(std::move(done)));
}

void ServedStore::Compact(Revision revision) {
  Call(wire::Encode(StoreRequest(CompactRequest{revision})), [](const auto& /*answer*/) {});
}

void ServedStore::Call(const std::string& request, Done done) {
  for (auto& [connection, waiting] : calls_) {
    if (waiting) continue;
    waiting = std::move(done);
    return connection->Write(runtime::Frame(request));
  }
  const absl::Status absent = absl::UnavailableError("the replay's store does not answer");
  const net::Connection::Handlers handlers = {
      std::bind_front(&ServedStore::Finish, this),
      [this, absent](net::Connection& lost) { Finish(lost, absent); }};
  net::Dial(loop_.io(), server_, tls_, runtime::kDialTimeout, [=, this](const auto& socket) {
    if (!socket.ok() || runtime::IsStranger(**socket, self_)) return done(absent);
    const auto connection = std::make_shared<net::Connection>(*socket, handlers, kMaxAnswerBytes);
    connection->Start();
    calls_[connection] = nullptr;
    Call(request, done);
  });
}

void ServedStore::Finish(net::Connection& connection,
                         const absl::StatusOr<std::string_view>& answer) {
  const std::shared_ptr<net::Connection> key = connection.shared_from_this();
  const Done done = std::exchange(calls_[key], nullptr);
  if (!answer.ok()) calls_.erase(key);
  if (done) done(answer);
}

}  // namespace needlepoint::store
