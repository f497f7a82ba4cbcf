// The parts of HttpClient that do not depend on the version of HTTP: the pool of connections, and
// one request's wait for a connection and for its answer.
#pragma once

#include <deque>
#include <random>

#include "net/backoff.h"
#include "net/http_client.h"

namespace needlepoint::net {

class HttpExchange;
class Http2Session;

// It carries one request at a time, also in HTTP/2, so that a large answer holds up no other.
struct HttpLink {
  std::shared_ptr<Socket> socket;
  std::shared_ptr<Http2Session> session;  // Once it has carried such a request.
  bool used = false;
};

class HttpPool : public std::enable_shared_from_this<HttpPool> {
 public:
  HttpPool(asio::io_context& io, Address address, Tls tls, std::optional<uid_t> owner,
           HttpVersion version)
      : io_(io),
        address_(std::move(address)),
        tls_(std::move(tls)),
        owner_(owner),
        version_(version) {}

  asio::io_context& io() { return io_; }
  const Address& address() const { return address_; }
  HttpVersion version() const { return version_; }

  // Calls the exchange's Take or Fail, unless it leaves first.
  void Join(const std::shared_ptr<HttpExchange>& exchange);
  void Leave(const HttpExchange* exchange);
  // Once for each Take. It has no socket if the connection is of no more use.
  void GiveBack(HttpLink link);
  void CloseIdle() { idle_.clear(); }

 private:
  void Lend(HttpLink link);
  void Match();
  void Dialed(Nanos began, absl::StatusOr<std::shared_ptr<Socket>> socket);
  void FailWaiting();

  asio::io_context& io_;
  const Address address_;
  const Tls tls_;
  const std::optional<uid_t> owner_;
  const HttpVersion version_;
  std::vector<HttpLink> idle_;
  std::deque<std::weak_ptr<HttpExchange>> waiting_;  // Their timers keep them alive.
  size_t busy_ = 0;
  size_t dialing_ = 0;
  absl::Status dial_failure_;
  Nanos next_dial_ = 0;
  Backoff backoff_;
  std::minstd_rand random_{std::random_device()()};
};

class HttpExchange : public std::enable_shared_from_this<HttpExchange> {
 public:
  // The arguments of HttpClient::Send.
  struct Order {
    std::shared_ptr<HttpPool> pool;
    HttpRequest request;
    Nanos patience = 0;
    HttpClient::Done done;  // Null once nobody waits for the answer.
    std::function<void(std::string_view)> on_body;
  };

  explicit HttpExchange(Order order) : order_(std::move(order)), timer_(order_.pool->io()) {}
  virtual ~HttpExchange() = default;

  Nanos patience() const { return order_.patience; }

  void Start();
  void Take(HttpLink link);
  void Fail(const absl::Status& status);
  // Gives the callback, which will not run. An answer that has an end is still read.
  HttpClient::Done Abandon();

 protected:
  static constexpr size_t kReadBytes = 32 * 1'024;

  virtual void Write() = 0;  // The request, to `link_`.
  virtual void TimeOut();

  // A completion handler that calls a member of the derived class, and keeps this alive until then.
  template <typename Derived>
  auto Then(void (Derived::*member)(ErrorCode, size_t)) {
    return std::bind_front(member, std::static_pointer_cast<Derived>(shared_from_this()));
  }

  HttpClient::Done End(bool keep_connection);
  void Break(ErrorCode error);
  void NoteProgress();
  void RestartTimer(Nanos time);
  absl::Status Error(absl::StatusCode code, std::string_view what) const;

  Order order_;
  HttpLink link_;
  bool over_ = false;
  bool reading_ = false;

 private:
  void ProbeClosely();

  asio::steady_timer timer_;
  Nanos silent_since_ = 0;
  bool last_chance_ = false;  // It needs only the status, and has been given more time once.
  bool probing_ = false;
};

std::shared_ptr<HttpExchange> MakeHttp1Exchange(HttpExchange::Order order);
std::shared_ptr<HttpExchange> MakeHttp2Exchange(HttpExchange::Order order);

}  // namespace needlepoint::net
