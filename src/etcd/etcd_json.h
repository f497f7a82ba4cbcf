// etcd's JSON gateway. It costs a member far more than gRPC, so it serves only the rare calls with
// which guards look after the store.
#pragma once

#include <nlohmann/json.hpp>

#include "net/http_client.h"
#include "store/store.h"

namespace needlepoint::etcd {

// The gateway writes bytes in base64 and 64-bit numbers as text, and leaves out zeros.
std::string BytesField(const nlohmann::json& object, const char* key);
uint64_t NumberField(const nlohmann::json& object, const char* key);
const nlohmann::json& Child(const nlohmann::json& object, const char* key);  // Null if absent.

nlohmann::json RangeJson(const store::KeyRange& range);
store::Revision RevisionOf(const nlohmann::json& response);  // From its header.
bool IsOfLeader(const nlohmann::json& status);  // A member's answer to "maintenance/status".

// One for each member.
std::vector<net::HttpClient> Gateways(net::asio::io_context& io,
                                      const std::vector<net::Address>& members,
                                      const net::Tls& tls);

// A member that has no leader refuses this at once, instead of holding it.
net::HttpRequest GatewayRequest(std::string path, const nlohmann::json& body);

// As QuorumCall and EmptyWriteCall.
net::HttpRequest QuorumProbe();
inline constexpr char kEmptyWritePath[] = "/v3/kv/deleterange";
inline nlohmann::json EmptyWrite() { return {{"key", "AA=="}}; }

// As from an HttpClient, kUnavailable means that nothing was applied.
absl::StatusOr<nlohmann::json> GatewayAnswer(const absl::StatusOr<net::HttpResponse>& response);

}  // namespace needlepoint::etcd
