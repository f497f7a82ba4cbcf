#include "etcd/etcd_json.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include "etcd/etcd_grpc.h"

namespace needlepoint::etcd {
namespace {

using nlohmann::json;

std::string TextField(const json& object, const char* key) {
  const json& field = Child(object, key);
  return field.is_string() ? field.get<std::string>() : "";
}

}  // namespace

const json& Child(const json& object, const char* key) {
  static const json absent;
  const auto found = object.find(key);
  return found == object.end() ? absent : *found;
}

std::string BytesField(const json& object, const char* key) {
  std::string bytes;
  absl::Base64Unescape(TextField(object, key), &bytes);
  return bytes;
}

uint64_t NumberField(const json& object, const char* key) {
  if (const json& field = Child(object, key); field.is_number()) return field.get<uint64_t>();
  uint64_t number = 0;
  return absl::SimpleAtoi(TextField(object, key), &number) ? number : 0;
}

std::vector<net::HttpClient> Gateways(net::asio::io_context& io,
                                      const std::vector<net::Address>& members,
                                      const net::Tls& tls) {
  std::vector<net::HttpClient> gateways;
  for (const net::Address& member : members) gateways.emplace_back(io, member, tls);
  return gateways;
}

net::HttpRequest GatewayRequest(std::string path, const json& body) {
  return {.target = std::move(path),
          .headers = {{"Grpc-Metadata-Hasleader", "true"}},
          .body = body.dump()};
}

net::HttpRequest QuorumProbe() { return GatewayRequest("/v3/kv/range", {{"key", "AA=="}}); }

bool IsOfLeader(const json& status) {
  return status.contains("leader") &&
         status["leader"] == Child(Child(status, "header"), "member_id");
}

absl::StatusOr<json> GatewayAnswer(const absl::StatusOr<net::HttpResponse>& response) {
  NP_RETURN_IF_ERROR(response.status());
  json body = json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (response->status == 200 && body.is_object()) return body;
  if (const uint64_t code = NumberField(body, "code"); code != 0)
    return StatusOfMember(code, TextField(body, "message"));
  return absl::AbortedError(fmt::format("etcd answered with HTTP status {}", response->status));
}

json RangeJson(const store::KeyRange& range) {
  json fields = {{"key", absl::Base64Escape(range.first)}};
  if (!range.end.empty()) fields["range_end"] = absl::Base64Escape(range.end);
  return fields;
}

store::Revision RevisionOf(const json& response) {
  return static_cast<store::Revision>(NumberField(Child(response, "header"), "revision"));
}

}  // namespace needlepoint::etcd
