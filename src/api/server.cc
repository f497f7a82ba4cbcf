#include "api/server.h"

#include "api/early_routes.h"
#include "net/credentials.h"

namespace needlepoint::api {

absl::StatusOr<std::unique_ptr<Server>> Server::Create(net::asio::io_context& io,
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
  return std::make_unique<Server>(io, address, std::move(tls), std::move(tokens), std::move(nodes));
}

Server::Server(net::asio::io_context& io, net::Address address, net::Tls tls,
               std::optional<Tokens> tokens, NodeSource nodes)
    : io_(io),
      address_(std::move(address)),
      tls_(std::move(tls)),
      access_control_(tls_ != nullptr, std::move(tokens)),
      nodes_(std::move(nodes)) {}

absl::Status Server::Listen() {
  if (http_) return absl::OkStatus();
  HttpServer::Handlers handlers{
      [this](Call& call) {
        return routes_ ? routes_->Screen(call)
                       : AnswerEarly(call, access_control_, planner_, nodes_());
      },
      [this](Call call, const Respond& respond) { routes_->Answer(std::move(call), respond); }};
  NP_ASSIGN_OR_RETURN(http_, HttpServer::Open(io_, address_, tls_, std::move(handlers)));
  return absl::OkStatus();
}

absl::Status Server::ServeEarly(uint32_t planner) {
  planner_ = planner;
  return Listen();
}

absl::Status Server::Serve(planner::PlannerNode& node, const std::filesystem::path& revoked_tokens,
                           ZoneSource zones) {
  for (const delivery::Destination& to : delivery::DestinationsOf(node.context().cluster.config)) {
    NP_ASSIGN_OR_RETURN(outputs_.emplace_back(), Output::Create(io_, node, to));
  }
  NP_RETURN_IF_ERROR(Listen());
  // Nothing may fail from here on, as the node keeps callbacks into these.
  routes_ = std::make_unique<Routes>(node, std::move(access_control_), nodes_, outputs_,
                                     revoked_tokens, std::move(zones));
  for (const auto& output : outputs_) output->Start();
  return absl::OkStatus();
}

}  // namespace needlepoint::api
