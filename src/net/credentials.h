// A cluster's certificates and API tokens, kept in one folder.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <optional>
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
// A folder inside it, with the authority's certificate and a SwitchKeyFile for each switch. A host
// that runs only switches needs the former, and its own switches' files.
inline constexpr std::string_view kSwitchFolder = "for-switches";

// The name of the file with a switch's key and certificate, which are good for nothing else.
std::string SwitchKeyFile(std::string_view switch_name);

// That file, in the folder or in its kSwitchFolder. None if the switch is to use the cluster's key.
absl::StatusOr<std::optional<std::filesystem::path>> FindSwitchKeyFile(
    const std::filesystem::path& folder, std::string_view switch_name);

// The token in a file, without the white space around it.
absl::StatusOr<std::string> ReadToken(const std::filesystem::path& file);

// Issues a node certificate that is valid for the hosts, and one for each switch. The authority,
// tokens, hosts and switches' keys that the folder already has are kept, so that more can be added
// and certificates renewed. An authority that would expire first is extended under the same key, so
// that old and new files trust each other.
absl::Status IssueCredentials(const std::filesystem::path& folder,
                              const std::vector<std::string>& hosts,
                              const std::vector<std::string>& switches = {});

// Puts a new key in place of the switch's, and gives its fingerprint.
absl::StatusOr<std::string> ReplaceSwitchKey(const std::filesystem::path& folder,
                                             const std::string& switch_name);

// Bad input if peers would refuse the certificate that was loaded from `path`, under the folder's
// authority. Logs a warning if it, or its authority, is about to expire.
absl::Status CheckCredentials(SSL_CTX* loaded, const std::filesystem::path& folder,
                              const std::filesystem::path& path);

// The days that the loaded certificate has left, once it is time to renew it.
std::optional<int> DaysToRenew(SSL_CTX* loaded);

// Bad input if those who dial that host would refuse the folder's node certificate for its name.
absl::Status CheckNamesHost(const std::filesystem::path& folder, const std::string& host);

struct SwitchKey {
  std::string name;         // Empty in the key that all switches shared up to release 0.6.0.
  std::string fingerprint;  // Of its key, or of the one that it succeeded at a new authority.
};

// None unless it is a switch's certificate. That names no host and has no use in TLS, so etcd and
// every other usual verifier refuse it.
std::optional<SwitchKey> SwitchKeyOf(X509* certificate);

// Unguessable text: twice as many hexadecimal digits as `bytes`.
std::string RandomHex(size_t bytes);

}  // namespace needlepoint::net
