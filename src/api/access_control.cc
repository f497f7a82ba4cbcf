#include "api/access_control.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <boost/interprocess/streams/bufferstream.hpp>
#include <boost/url/parse.hpp>

#include "api/limits.h"
#include "net/address.h"
#include "net/credentials.h"
#include "program/packet_sample.h"
#include "query/result.h"

namespace needlepoint::api {
namespace {

constexpr Nanos kRequestCost = kSecond / kRequestsPerSecond;
constexpr size_t kMaxPeers = 10'000;
const std::string kBearer = "Bearer ";
const std::string kSecretPrefix = "npt_";
constexpr size_t kSecretBytes = 32;

bool SameSecret(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

bool NamesLoopback(const std::string& host) {
  const auto authority = boost::urls::parse_authority(host);
  return authority && !authority->has_userinfo() &&
         net::Address{authority->host_address()}.IsLoopback();
}

}  // namespace

bool HasNamedToken(const Call& call) {
  return absl::StrContains(call.Header("authorization"), ' ' + kSecretPrefix);
}

std::string NewSecret() { return kSecretPrefix + net::RandomHex(kSecretBytes); }

std::string Sha256Of(std::string_view secret) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), hash.data());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

bool IsInspectionsResult(std::string_view line) {
  static const std::string kLabel = fmt::format(R"("{}":")", program::kInspectionLabel);
  const size_t rows = line.find(R"("rows":[)");
  return rows != line.npos && line.substr(0, rows).find(kLabel) != line.npos;
}

// The labels come before all that a user names, and only they are parsed.
bool SeesLine(const control::Caller& caller, std::string_view line) {
  constexpr std::string_view kMember = R"("labels":)";
  if (!caller.writes && IsInspectionsResult(line)) return false;
  if (!caller.IsLimited()) return true;
  const size_t found = line.find(kMember);
  if (found == std::string_view::npos) return false;
  line.remove_prefix(found + kMember.size());
  boost::interprocess::ibufferstream rest(line.data(), line.size());
  try {
    Json labels;
    rest >> labels;
    return labels.value(caller.label, Json()) == query::EscapeText(caller.label_value);
  } catch (const Json::exception&) {
    return false;
  }
}

Reply ShownTo(const control::Caller& caller, Reply reply) {
  if (!caller.IsLimited() || reply.status < 500) return reply;
  return Reply::Error(reply.status,
                      absl::UnavailableError("the cluster cannot answer this now; a token that is "
                                             "not limited to a label is told why"));
}

absl::StatusOr<Tokens> Tokens::Load(const std::filesystem::path& folder) {
  Tokens tokens;
  NP_ASSIGN_OR_RETURN(tokens.read, net::ReadToken(folder / net::kReadTokenFile));
  NP_ASSIGN_OR_RETURN(tokens.write, net::ReadToken(folder / net::kWriteTokenFile));
  if (tokens.read == tokens.write) return BadInput("the read and write tokens must differ");
  return tokens;
}

std::optional<Reply> AccessControl::Check(Call& call, Access needed, Nanos now,
                                          const control::TokenBook* named) {
  // Local users share an address, and the others must not use up the owner's rate.
  if (!WithinRate(call.from_another_user ? "other users" : call.peer, now)) {
    return Reply::Error(
        429, absl::UnavailableError(
                 fmt::format("over {} requests a second from your address", kRequestsPerSecond)));
  }
  absl::Status status = CheckSite(call, needed);
  status.Update(CheckToken(call, needed, named));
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

absl::Status AccessControl::CheckToken(Call& call, Access needed,
                                       const control::TokenBook* named) const {
  if (needed == Access::kAnyone) return absl::OkStatus();
  NP_ASSIGN_OR_RETURN(call.caller, Identify(call, named));
  if (needed == Access::kManage && !call.caller.sha256.empty()) {
    return absl::PermissionDeniedError(
        "this needs the cluster's write.token, and not a named token");
  }
  return needed == Access::kRead || call.caller.writes
             ? absl::OkStatus()
             : absl::PermissionDeniedError(
                   "this needs the write token, or a named one that may write");
}

absl::StatusOr<control::Caller> AccessControl::Identify(const Call& call,
                                                        const control::TokenBook* named) const {
  const std::string header = call.Header("authorization");
  const bool has_token = absl::StartsWithIgnoreCase(header, kBearer);
  const std::string token = has_token ? header.substr(kBearer.size()) : "";
  if (token.starts_with(kSecretPrefix) && token.size() == kSecretPrefix.size() + 2 * kSecretBytes) {
    if (named == nullptr) return absl::UnavailableError("this planner has not started yet");
    return named->Find(Sha256Of(token));
  }
  // A token limits the owner too, who may be trying it, or passing on another's request.
  if (!has_tls_ && !call.from_another_user && !call.headers.contains("authorization"))
    return control::Caller{"(owner)"};
  if (!tokens_) {
    return absl::PermissionDeniedError(
        "only the user who runs this cluster may call it, and without a token");
  }
  if (!has_token) {
    return absl::UnauthenticatedError(
        fmt::format("{}send a token as `Authorization: Bearer TOKEN`",
                    has_tls_ || !call.from_another_user ? "" : "this is another user's cluster: "));
  }
  if (SameSecret(token, tokens_->write)) return control::Caller{"(write.token)"};
  if (SameSecret(token, tokens_->read))
    return control::Caller{.name = "(read.token)", .writes = false};
  return absl::UnauthenticatedError("the token is not valid");
}

}  // namespace needlepoint::api
