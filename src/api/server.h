// A planner's face to the outside: the HTTP API, the web page and the webhooks.
#pragma once

#include <filesystem>
#include <memory>

#include "api/http_server.h"
#include "api/routes.h"
#include "api/webhook.h"

namespace needlepoint::api {

// Runs on the node's thread, which runs `io`. Destroy it after the loop has stopped for good, and
// before the node.
class Server {
 public:
  // With a folder of credentials it speaks TLS and demands their tokens. Without, it refuses an
  // address off loopback, and demands of other local users the tokens in `local_tokens`, if any.
  static absl::StatusOr<std::unique_ptr<Server>> Open(net::asio::io_context& io,
                                                      planner::PlannerNode& node,
                                                      const net::Address& address,
                                                      const std::filesystem::path& credentials,
                                                      const std::filesystem::path& local_tokens,
                                                      NodeSource nodes = nullptr);

  uint16_t port() const { return http_->port(); }

 private:
  std::unique_ptr<Routes> routes_;
  std::unique_ptr<HttpServer> http_;
  std::vector<std::unique_ptr<Webhook>> webhooks_;
};

}  // namespace needlepoint::api
