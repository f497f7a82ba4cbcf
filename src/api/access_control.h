// Decides who may call the API, and how often.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <optional>

#include "api/http.h"

namespace needlepoint::api {

enum class Access : uint8_t { kAnyone, kRead, kWrite };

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

  // A refusal, if the call gets one. `now` never steps back.
  std::optional<Reply> Check(const Call& call, Access needed, Nanos now);

 private:
  bool WithinRate(const std::string& peer, Nanos now);
  absl::Status CheckSite(const Call& call, Access needed) const;
  absl::Status CheckToken(const Call& call, Access needed) const;

  const bool has_tls_;
  const std::optional<Tokens> tokens_;
  absl::flat_hash_map<std::string, Nanos> paid_until_;  // By peer.
};

}  // namespace needlepoint::api
