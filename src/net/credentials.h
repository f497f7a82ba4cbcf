// A cluster's certificates and API tokens, kept in one folder.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace needlepoint::net {

// The files in the folder. Nodes need all but the authority's key. An API client needs only the
// authority's certificate and one token.
inline constexpr std::string_view kAuthorityFile = "ca.pem";
inline constexpr std::string_view kAuthorityKeyFile = "ca-key.pem";
inline constexpr std::string_view kCertificateFile = "node.pem";
inline constexpr std::string_view kKeyFile = "node-key.pem";
inline constexpr std::string_view kReadTokenFile = "read.token";
inline constexpr std::string_view kWriteTokenFile = "write.token";
// A folder inside it, for hosts that run only switches: the authority's certificate, and a
// certificate and key that are good for nothing else.
inline constexpr std::string_view kSwitchFolder = "for-switches";

// The token in a file, without the white space around it.
absl::StatusOr<std::string> ReadToken(const std::filesystem::path& file);

// Issues a node certificate that is valid for the hosts. The authority, tokens and hosts that the
// folder already has are kept, so that hosts can be added and certificates renewed. An authority
// that would expire first is extended under the same key, so that old and new files trust each
// other.
absl::Status IssueCredentials(const std::filesystem::path& folder,
                              const std::vector<std::string>& hosts);

// Bad input if peers would refuse the node certificate that was loaded from the folder. Logs a
// warning if it, or its authority, is about to expire.
absl::Status CheckCredentials(SSL_CTX* loaded, const std::filesystem::path& folder);

// Bad input if those who dial that host would refuse the folder's node certificate for its name.
absl::Status CheckNamesHost(const std::filesystem::path& folder, const std::string& host);

// Whether it is the certificate of a kSwitchFolder. That names no host and has no use in TLS, so
// etcd and every other usual verifier refuse it.
bool IsForSwitches(X509* certificate);

// Unguessable text: twice as many hexadecimal digits as `bytes`.
std::string RandomHex(size_t bytes);

}  // namespace needlepoint::net
