// Decides who may call the API, and how often.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <optional>

#include "api/http.h"
#include "control/token_book.h"

namespace needlepoint::api {

enum class Access : uint8_t { kAnyone, kRead, kWrite, kManage };

// Of a named token. It is random, so a plain hash hides it.
std::string NewSecret();
bool HasNamedToken(const Call& call);  // Valid or not.
std::string Sha256Of(std::string_view secret);

// It may hold packets' payloads, so it is only for those who may inspect.
bool IsInspectionsResult(std::string_view line);

// By the labels of that result or alert event, which are those that its query had then.
bool SeesLine(const control::Caller& caller, std::string_view line);

// A failure of the cluster's own can name its hosts, which a limited token may not see.
Reply ShownTo(const control::Caller& caller, Reply reply);

struct Tokens {
  std::string read;
  std::string write;

  static absl::StatusOr<Tokens> Load(const std::filesystem::path& folder);
};

// With TLS every caller needs a token. Without, the server is on loopback: its own user needs none,
// and the danger is a page from another site in that user's browser.
class AccessControl {
 public:
  // Without tokens, nobody who needs one gets in.
  AccessControl(bool has_tls, std::optional<Tokens> tokens)
      : has_tls_(has_tls), tokens_(std::move(tokens)) {}

  // Sets the call's caller, or gives a refusal. `now` never steps back. A planner that has not
  // started has no `named` tokens.
  std::optional<Reply> Check(Call& call, Access needed, Nanos now,
                             const control::TokenBook* named = nullptr);

 private:
  bool WithinRate(const std::string& peer, Nanos now);
  absl::Status CheckSite(const Call& call, Access needed) const;
  absl::Status CheckToken(Call& call, Access needed, const control::TokenBook* named) const;
  absl::StatusOr<control::Caller> Identify(const Call& call, const control::TokenBook* named) const;

  const bool has_tls_;
  const std::optional<Tokens> tokens_;
  absl::flat_hash_map<std::string, Nanos> paid_until_;  // By peer.
};

}  // namespace needlepoint::api
