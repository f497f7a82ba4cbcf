#include "api/server.h"

#include "net/credentials.h"

namespace needlepoint::api {

absl::StatusOr<std::unique_ptr<Server>> Server::Open(net::asio::io_context& io,
                                                     planner::PlannerNode& node,
                                                     const net::Address& address,
                                                     const std::filesystem::path& credentials,
                                                     const std::filesystem::path& local_tokens,
                                                     NodeSource nodes) {
  NP_ASSIGN_OR_RETURN(net::Tls tls, net::LoadTls(credentials, net::TlsUse::kApiServer));
  std::optional<Tokens> tokens;
  if (tls ||
      (!local_tokens.empty() && std::filesystem::exists(local_tokens / net::kReadTokenFile))) {
    NP_ASSIGN_OR_RETURN(tokens, Tokens::Load(tls ? credentials : local_tokens));
  }
  AccessControl access_control(tls != nullptr, std::move(tokens));
  auto server = std::make_unique<Server>();
  for (const std::string& url : planner::WebhookUrls(node.context().cluster.config)) {
    NP_ASSIGN_OR_RETURN(server->webhooks_.emplace_back(), Webhook::Create(io, node, url));
  }
  HttpServer::Handlers handlers{
      [self = server.get()](Call& call) { return self->routes_->Screen(call); },
      [self = server.get()](Call call, const Respond& respond) {
        self->routes_->Answer(std::move(call), respond);
      }};
  NP_ASSIGN_OR_RETURN(server->http_,
                      HttpServer::Open(io, address, std::move(tls), std::move(handlers)));
  // Nothing may fail from here on, as the node keeps callbacks into these.
  server->routes_ = std::make_unique<Routes>(node, std::move(access_control), std::move(nodes));
  for (const auto& webhook : server->webhooks_) webhook->Start();
  return server;
}

}  // namespace needlepoint::api
