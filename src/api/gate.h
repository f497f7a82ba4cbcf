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

  // None if the folder's name is empty.
  static absl::StatusOr<std::optional<Tokens>> Load(const std::filesystem::path& credentials);
};

// Without tokens the server is on loopback, where the danger is a page from another site in the
// operator's browser.
class Gate {
 public:
  explicit Gate(std::optional<Tokens> tokens) : tokens_(std::move(tokens)) {}

  // A refusal, if the call gets one. `now` never steps back.
  std::optional<Reply> Check(const Call& call, Access needed, Nanos now);

 private:
  bool WithinRate(const std::string& peer, Nanos now);
  absl::Status CheckSite(const Call& call, Access needed) const;
  absl::Status CheckToken(const Call& call, Access needed) const;

  const std::optional<Tokens> tokens_;
  absl::flat_hash_map<std::string, Nanos> paid_until_;  // By peer.
};

}  // namespace needlepoint::api
