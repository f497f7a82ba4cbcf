#include "api/access_control.h"

#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include <boost/url/parse.hpp>

#include "api/limits.h"
#include "net/address.h"
#include "net/credentials.h"

namespace needlepoint::api {
namespace {

constexpr Nanos kRequestCost = kSecond / kRequestsPerSecond;
constexpr size_t kMaxPeers = 10'000;
const std::string kBearer = "Bearer ";

bool SameSecret(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

bool NamesLoopback(const std::string& host) {
  const auto authority = boost::urls::parse_authority(host);
  return authority && !authority->has_userinfo() &&
         net::Address{authority->host_address()}.IsLoopback();
}

}  // namespace

absl::StatusOr<Tokens> Tokens::Load(const std::filesystem::path& folder) {
  Tokens tokens;
  NP_ASSIGN_OR_RETURN(tokens.read, net::ReadToken(folder / net::kReadTokenFile));
  NP_ASSIGN_OR_RETURN(tokens.write, net::ReadToken(folder / net::kWriteTokenFile));
  if (tokens.read == tokens.write) return BadInput("the read and write tokens must differ");
  return tokens;
}

std::optional<Reply> AccessControl::Check(const Call& call, Access needed, Nanos now) {
  // Local users share an address, and the others must not use up the owner's rate.
  if (!WithinRate(call.from_another_user ? "other users" : call.peer, now)) {
    return Reply::Error(
        429, absl::UnavailableError(
                 fmt::format("over {} requests a second from your address", kRequestsPerSecond)));
  }
  absl::Status status = CheckSite(call, needed);
  status.Update(CheckToken(call, needed));
  if (!status.ok()) return Reply::Error(status);
  // A page cannot send this type to another site without asking it first.
  const std::string type = call.Header("content-type");
  if (call.method == "POST" &&
      !absl::EqualsIgnoreCase(type.substr(0, type.find(';')), "application/json")) {
    return Reply::Error(415, BadInput("send `Content-Type: application/json`"));
  }
  return std::nullopt;
}

bool AccessControl::WithinRate(const std::string& peer, Nanos now) {
  if (paid_until_.size() >= kMaxPeers) paid_until_.clear();
  Nanos& paid_until = paid_until_[peer];
  if (paid_until - now >= kRequestBurst * kRequestCost) return false;
  paid_until = std::max(paid_until, now) + kRequestCost;
  return true;
}

absl::Status AccessControl::CheckSite(const Call& call, Access needed) const {
  const std::string host = call.Header("host");
  // Another name that resolves to this machine would make its pages same-origin.
  if (!has_tls_ && !NamesLoopback(host)) {
    return absl::PermissionDeniedError("the Host header must name a loopback address");
  }
  const std::string origin = call.Header("origin");
  const std::string site = call.Header("sec-fetch-site");
  const bool foreign =
      (!origin.empty() && origin != "http://" + host && origin != "https://" + host) ||
      site == "cross-site" || site == "same-site";
  if (foreign && needed != Access::kAnyone) {
    return absl::PermissionDeniedError("a page from another site may not call this API");
  }
  return absl::OkStatus();
}

absl::Status AccessControl::CheckToken(const Call& call, Access needed) const {
  const bool from_owner = !has_tls_ && !call.from_another_user;
  if (from_owner || needed == Access::kAnyone) return absl::OkStatus();
  if (!tokens_)
    return absl::PermissionDeniedError("only the user who runs this cluster may call it");
  const std::string header = call.Header("authorization");
  if (!absl::StartsWithIgnoreCase(header, kBearer)) {
    return absl::UnauthenticatedError(
        fmt::format("{}send a token as `Authorization: Bearer TOKEN`",
                    has_tls_ ? "" : "this is another user's cluster: "));
  }
  const std::string token = header.substr(kBearer.size());
  if (SameSecret(token, tokens_->write)) return absl::OkStatus();
  if (!SameSecret(token, tokens_->read))
    return absl::UnauthenticatedError("the token is not valid");
  return needed == Access::kRead ? absl::OkStatus()
                                 : absl::PermissionDeniedError("this needs the write token");
}

}  // namespace needlepoint::api
