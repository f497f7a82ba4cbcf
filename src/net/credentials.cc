#include "net/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <map>
#include <set>

#include "base/byte_order_mark.h"
#include "base/file.h"
#include "base/hash.h"
#include "net/address.h"
#include "net/certificate.h"

namespace needlepoint::net {
namespace {

namespace fs = std::filesystem;

constexpr size_t kTokenBytes = 32;
constexpr size_t kMaxTokenFileBytes = 4'096;
constexpr size_t kMaxAuthorityFileBytes = 1 << 20;
constexpr int kAuthorityDays = 3'650;
constexpr int kCertificateDays = 820;  // With the backdating, under the 825 that Apple accepts.
constexpr int kRenewalNoticeDays = 60;
constexpr size_t kMaxNameBytes = 253;
constexpr size_t kMaxEscapedNameBytes = 200;  // In a file's name.
constexpr std::string_view kSwitchCommonName = "Needlepoint switch";
constexpr int kSucceededKeyPart = NID_dnQualifier;  // Of a switch's subject: a fingerprint.

absl::Status Save(const Identity& identity, const fs::path& certificate, const fs::path& key) {
  NP_RETURN_IF_ERROR(ReplaceFile(key, FormatKey(identity.key.get()), Readers::kOwner));
  return ReplaceFile(certificate, FormatCertificate(identity.certificate.get()));
}

// A certificate is worth nothing once its authority has expired.
absl::Status ExtendIfDue(const Identity& authority, const fs::path& path) {
  X509* certificate = authority.certificate.get();
  if (DaysLeft(certificate) >= kCertificateDays) return absl::OkStatus();
  if (X509_self_signed(certificate, 1) != 1) return absl::OkStatus();  // Only its issuer can.
  X509_time_adj_ex(X509_getm_notAfter(certificate), kAuthorityDays, 0, nullptr);
  if (X509_sign(certificate, authority.key.get(), EVP_sha256()) == 0) {
    return absl::InternalError("cannot sign a certificate");
  }
  spdlog::warn("extended the authority: copy {} to every host and client too", path.string());
  std::string trusted = FormatCertificate(certificate);
  for (const Certificate& other : ReadAllCertificates(path)) {
    if (FingerprintOfKey(other.get()) != FingerprintOfKey(certificate))
      trusted += FormatCertificate(other.get());
  }
  return ReplaceFile(path, trusted);
}

absl::StatusOr<Identity> FindOrMakeAuthority(const fs::path& folder) {
  const fs::path certificate = folder / kAuthorityFile;
  const fs::path key = folder / kAuthorityKeyFile;
  if (!fs::exists(certificate)) {
    if (fs::exists(folder / kCertificateFile)) {
      return BadInput("{} is missing: put it back, or make a new authority in an empty folder",
                      certificate.string());
    }
    NP_ASSIGN_OR_RETURN(
        Identity made,
        Issue({{NID_commonName, "Needlepoint authority " + RandomHex(4)}}, kAuthorityDays,
              {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
               {NID_key_usage, "critical,keyCertSign"},
               {NID_subject_key_identifier, "hash"}},
              nullptr));
    NP_RETURN_IF_ERROR(Save(made, certificate, key));
    return made;
  }
  Identity found{ReadKey(key), nullptr};
  // There are two while the cluster changes its authority.
  std::vector<Certificate> trusted = ReadAllCertificates(certificate);
  if (trusted.empty() || !found.key) {
    return BadInput("cannot read the authority from {} and {}", certificate.string(), key.string());
  }
  const auto own = std::ranges::find_if(trusted, [&](const Certificate& one) {
    return X509_check_private_key(one.get(), found.key.get()) == 1;
  });
  if (own == trusted.end()) {
    return BadInput("{} is not the key of {}", key.string(), certificate.string());
  }
  found.certificate = std::move(*own);
  if (const Certificate node = ReadCertificate(folder / kCertificateFile);
      node && X509_verify(node.get(), found.key.get()) != 1) {
    return BadInput(
        "{} did not sign {}, so the hosts would refuse a renewal: put the cluster's "
        "authority back, or delete {} to change it",
        certificate.string(), kCertificateFile, kCertificateFile);
  }
  NP_RETURN_IF_ERROR(ExtendIfDue(found, certificate));
  return found;
}

absl::StatusOr<Identity> IssueForNodes(const Attributes& subject, Attributes extensions,
                                       const Identity& authority, Key key = nullptr) {
  extensions.insert(extensions.end(), {{NID_basic_constraints, "critical,CA:FALSE"},
                                       {NID_key_usage, "critical,digitalSignature"},
                                       {NID_authority_key_identifier, "keyid"}});
  return Issue(subject, kCertificateDays, extensions, &authority, std::move(key));
}

struct KeptOfSwitch {
  Key key;                // Null for a new one.
  std::string succeeded;  // See kSucceededKeyPart.
};

absl::StatusOr<Identity> IssueForSwitch(const fs::path& folder, const std::string& name,
                                        const Identity& authority, KeptOfSwitch kept = {}) {
  Attributes subject = {{NID_commonName, std::string(kSwitchCommonName)}, {NID_name, name}};
  if (!kept.succeeded.empty()) subject.emplace_back(kSucceededKeyPart, kept.succeeded);
  NP_ASSIGN_OR_RETURN(Identity made, IssueForNodes(subject, {{NID_ext_key_usage, "ipsecEndSystem"}},
                                                   authority, std::move(kept.key)));
  NP_RETURN_IF_ERROR(MakeFolder(folder / kSwitchFolder));
  NP_RETURN_IF_ERROR(ReplaceFile(
      folder / kSwitchFolder / SwitchKeyFile(name),
      FormatCertificate(made.certificate.get()) + FormatKey(made.key.get()), Readers::kOwner));
  return made;
}

// A renewal keeps each switch's key, as the store may name that as its only good one. A new
// authority keeps none, as it may be there to end a stolen key. Each new key then goes by the
// fingerprint of the one that it succeeds, so that both are good while the hosts change over.
absl::Status IssueForSwitches(const fs::path& folder, const std::vector<std::string>& added,
                              const Identity& authority) {
  NP_ASSIGN_OR_RETURN(const std::string trusted,
                      ReadFile(folder / kAuthorityFile, kMaxAuthorityFileBytes));
  const fs::path own = folder / kSwitchFolder;
  NP_RETURN_IF_ERROR(MakeFolder(own));
  NP_RETURN_IF_ERROR(ReplaceFile(own / kAuthorityFile, trusted));
  std::map<std::string, KeptOfSwitch> keys;
  for (const std::string& name : added) keys[name] = {};
  std::error_code error;
  for (const fs::directory_entry& file : fs::directory_iterator(own, error)) {
    const Certificate certificate = ReadCertificate(file.path());
    const std::optional<SwitchKey> found = SwitchKeyOf(certificate.get());
    if (!found || file.path().filename() != SwitchKeyFile(found->name)) continue;
    const bool ours = X509_verify(certificate.get(), authority.key.get()) == 1;
    keys[found->name] =
        ours ? KeptOfSwitch{ReadKey(file.path()), SubjectPart(certificate.get(), kSucceededKeyPart)}
             : KeptOfSwitch{nullptr, found->fingerprint};
  }
  if (error) return BadInput("cannot list {}: {}", own.string(), error.message());
  for (auto& [name, key] : keys) {
    NP_RETURN_IF_ERROR(IssueForSwitch(folder, name, authority, std::move(key)).status());
  }
  // The key that all switches shared up to release 0.6.0 opens nothing now.
  for (const std::string_view shared : {kCertificateFile, kKeyFile})
    fs::remove(own / shared, error);
  return absl::OkStatus();
}

absl::StatusOr<std::string> AlternativeNames(const std::set<std::string>& hosts) {
  std::set<std::string> names;
  for (const std::string& given : hosts) {
    const std::string host = WithoutFinalDot(given);
    boost::system::error_code not_an_ip;
    const auto ip = boost::asio::ip::make_address(host, not_an_ip);
    const bool is_name =
        !host.empty() && host.size() <= kMaxNameBytes &&
        ("." + host + ".").find("..") == std::string::npos && std::ranges::all_of(host, [](char c) {
          return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_' || c == '*';
        });
    if (not_an_ip && !is_name) return BadInput("'{}' is not a host name or an address", given);
    names.insert(not_an_ip ? "DNS:" + host : "IP:" + ip.to_string());
  }
  return absl::StrJoin(names, ",");
}

}  // namespace

std::string RandomHex(size_t bytes) {
  std::string random(bytes, '\0');
  NP_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(random.data()), static_cast<int>(bytes)));
  return absl::BytesToHexString(random);
}

absl::StatusOr<std::string> ReadToken(const fs::path& file) {
  NP_ASSIGN_OR_RETURN(std::string token, ReadFile(file, kMaxTokenFileBytes));
  token = std::string(WithoutByteOrderMark(token));
  absl::StripAsciiWhitespace(&token);
  if (token.empty()) return BadInput("{} holds no token", file.string());
  if (!std::ranges::all_of(token, absl::ascii_isgraph)) {
    return BadInput("{} must hold only a token, as one line of UTF-8", file.string());
  }
  return token;
}

std::string SwitchKeyFile(std::string_view switch_name) {
  std::string escaped;
  for (const char c : switch_name) {
    const bool plain = absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
    escaped += plain ? std::string(1, c) : fmt::format("%{:02X}", static_cast<uint8_t>(c));
  }
  if (escaped.size() > kMaxEscapedNameBytes) {
    escaped =
        fmt::format("{}+{:016x}", escaped.substr(0, kMaxEscapedNameBytes), HashBytes(escaped));
  }
  return fmt::format("switch-{}.pem", escaped);
}

absl::StatusOr<std::optional<fs::path>> FindSwitchKeyFile(const fs::path& folder,
                                                          std::string_view switch_name) {
  const std::string file = SwitchKeyFile(switch_name);
  std::error_code unreadable;
  for (const fs::path& path : {folder / file, folder / kSwitchFolder / file}) {
    if (fs::exists(path, unreadable)) return path;
  }
  const Certificate node = ReadCertificate(folder / kCertificateFile);
  if (node && !SwitchKeyOf(node.get())) return std::nullopt;
  return BadInput(
      "{0} has no key for switch {1}: where {2} is, run `needlepoint certs --out DIR --switch "
      "{1}`, "
      "and copy DIR/{3}/{4} here",
      folder.string(), switch_name, kAuthorityKeyFile, kSwitchFolder, file);
}

std::optional<SwitchKey> SwitchKeyOf(X509* certificate) {
  if (certificate == nullptr || SubjectPart(certificate, NID_commonName) != kSwitchCommonName) {
    return std::nullopt;
  }
  const std::string succeeded = SubjectPart(certificate, kSucceededKeyPart);
  return SwitchKey{SubjectPart(certificate, NID_name),
                   succeeded.empty() ? FingerprintOfKey(certificate) : succeeded};
}

absl::Status CheckCredentials(SSL_CTX* loaded, const fs::path& folder, const fs::path& path) {
  X509* node = SSL_CTX_get0_certificate(loaded);
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(loaded, static_cast<void*>(&intermediates));
  const std::string remedy =
      fmt::format("renew it with `needlepoint certs --out {}`", folder.string());
  const absl::StatusOr<int> days = Verify(node, folder / kAuthorityFile, intermediates);
  // That mends by itself once NTP has set the clock, so a supervisor should try again.
  if (absl::IsUnavailable(days.status())) {
    return absl::UnavailableError(fmt::format("{} cannot be used ({}): check this host's clock",
                                              path.string(), std::string(days.status().message())));
  }
  if (!days.ok()) {
    return BadInput("{} does not verify against {} ({}): check the clock, or {}", path.string(),
                    kAuthorityFile, std::string(days.status().message()), remedy);
  }
  if (*days < kRenewalNoticeDays) {
    spdlog::warn("the {} has {} days left: {}",
                 *days < DaysLeft(node) ? "certificate's authority" : "certificate", *days, remedy);
  }
  return absl::OkStatus();
}

std::optional<int> DaysToRenew(SSL_CTX* loaded) {
  const int days = DaysLeft(SSL_CTX_get0_certificate(loaded));
  return days < kRenewalNoticeDays ? std::optional(days) : std::nullopt;
}

absl::Status CheckNamesHost(const fs::path& folder, const std::string& host) {
  const fs::path path = folder / kCertificateFile;
  const Certificate node = ReadCertificate(path);
  // Loading says what is wrong with a file that cannot be read, or is a switch's.
  if (!node || SwitchKeyOf(node.get()) || X509_check_ip_asc(node.get(), host.c_str(), 0) == 1 ||
      X509_check_host(node.get(), host.data(), host.size(), 0, nullptr) == 1) {
    return absl::OkStatus();
  }
  return BadInput("{0} does not name {1}: run `needlepoint certs --out {2} {1}`, and copy it here",
                  path.string(), host, folder.string());
}

absl::StatusOr<std::string> ReplaceSwitchKey(const fs::path& folder,
                                             const std::string& switch_name) {
  NP_ASSIGN_OR_RETURN(const Identity authority, FindOrMakeAuthority(folder));
  NP_ASSIGN_OR_RETURN(const Identity made, IssueForSwitch(folder, switch_name, authority));
  return FingerprintOfKey(made.certificate.get());
}

absl::Status IssueCredentials(const fs::path& folder, const std::vector<std::string>& hosts,
                              const std::vector<std::string>& switches) {
  if (std::ranges::count(switches, "") > 0) return BadInput("a switch needs a name");
  std::set<std::string> all = HostsOf(ReadCertificate(folder / kCertificateFile).get());
  all.insert(hosts.begin(), hosts.end());
  all.insert({"localhost", "127.0.0.1", "::1"});  // etcd's JSON gateway calls its own server there.
  NP_ASSIGN_OR_RETURN(const std::string names, AlternativeNames(all));
  NP_RETURN_IF_ERROR(MakeFolder(folder));
  NP_ASSIGN_OR_RETURN(const Identity authority, FindOrMakeAuthority(folder));
  NP_ASSIGN_OR_RETURN(
      const Identity node,
      IssueForNodes({{NID_commonName, "Needlepoint node"}},
                    {{NID_ext_key_usage, "serverAuth,clientAuth"}, {NID_subject_alt_name, names}},
                    authority));
  if (const auto verified = Verify(node.certificate.get(), folder / kAuthorityFile);
      !verified.ok()) {
    return BadInput("{} cannot issue a certificate that verifies: {}",
                    (folder / kAuthorityFile).string(), std::string(verified.status().message()));
  }
  NP_RETURN_IF_ERROR(Save(node, folder / kCertificateFile, folder / kKeyFile));
  NP_RETURN_IF_ERROR(IssueForSwitches(folder, switches, authority));
  for (const std::string_view name : {kReadTokenFile, kWriteTokenFile}) {
    if (fs::exists(folder / name)) continue;
    NP_RETURN_IF_ERROR(ReplaceFile(folder / name, RandomHex(kTokenBytes) + "\n", Readers::kOwner));
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::net
