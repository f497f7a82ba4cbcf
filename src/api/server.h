// A planner's face to the outside: the HTTP API, the web page and the outputs.
#pragma once

#include <filesystem>
#include <memory>

#include "api/http_server.h"
#include "api/routes.h"

namespace needlepoint::api {

// Runs on the node's thread, which runs `io`. Destroy it after the loop has stopped for good, and
// before the node.
class Server {
 public:
  // With a folder of credentials it speaks TLS and demands their tokens. Without, it refuses an
  // address off loopback, and demands of other local users the tokens in `local_tokens`, if any.
  // It does not listen yet.
  static absl::StatusOr<std::unique_ptr<Server>> Create(net::asio::io_context& io,
                                                        const net::Address& address,
                                                        const std::filesystem::path& credentials,
                                                        const std::filesystem::path& local_tokens,
                                                        NodeSource nodes = nullptr);

  Server(net::asio::io_context& io, net::Address address, net::Tls tls,
         std::optional<Tokens> tokens, NodeSource nodes);

  // For a planner that has no node yet: see AnswerEarly. Does nothing if it listens already.
  absl::Status ServeEarly(uint32_t planner);

  // For that file, see control::TokenBook.
  absl::Status Serve(planner::PlannerNode& node, const std::filesystem::path& revoked_tokens = {},
                     ZoneSource zones = nullptr);

  uint16_t port() const { return http_->port(); }
  const Outputs& outputs() const { return outputs_; }

 private:
  absl::Status Listen();

  net::asio::io_context& io_;
  const net::Address address_;
  const net::Tls tls_;
  AccessControl access_control_;  // Passes to the routes.
  const NodeSource nodes_;
  uint32_t planner_ = 0;
  std::unique_ptr<Routes> routes_;
  std::unique_ptr<HttpServer> http_;
  Outputs outputs_;
};

}  // namespace needlepoint::api
