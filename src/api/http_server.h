// HTTP/1.1 connections, with a limit on everything that a client can make them hold.
#pragma once

#include <memory>
#include <optional>

#include "api/http.h"
#include "api/limits.h"
#include "net/socket.h"

namespace needlepoint::api {

// Belongs to the thread that runs `io`. Destroying it closes its connections.
class HttpServer {
 public:
  struct Handlers {
    // Sees a request before its body is read, and may refuse it.
    std::function<std::optional<Reply>(Call&)> screen;
    std::function<void(Call, Respond)> answer;
  };

  static absl::StatusOr<std::unique_ptr<HttpServer>> Open(net::asio::io_context& io,
                                                          const net::Address& address, net::Tls tls,
                                                          Handlers handlers,
                                                          Nanos idle_timeout = kIdleTimeout);
  ~HttpServer();

  uint16_t port() const { return listener_->port(); }

 private:
  struct Shared;
  class Connection;

  std::shared_ptr<Shared> shared_;
  std::shared_ptr<net::Listener> listener_;
};

}  // namespace needlepoint::api
