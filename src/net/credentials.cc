#include "net/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/address.hpp>
#include <memory>
#include <set>

#include "base/file.h"
#include "net/address.h"

namespace needlepoint::net {
namespace {

namespace fs = std::filesystem;

constexpr size_t kTokenBytes = 32;
constexpr size_t kMaxTokenFileBytes = 4'096;
constexpr size_t kMaxAuthorityFileBytes = 1 << 20;
constexpr int kAuthorityDays = 3'650;
constexpr int kCertificateDays = 820;  // With the backdating, under the 825 that Apple accepts.
constexpr int kBackdatedDays = 2;      // For hosts whose clocks are behind.
constexpr int kRenewalNoticeDays = 60;
constexpr size_t kMaxNameBytes = 253;
constexpr std::string_view kSwitchName = "Needlepoint switch";

template <typename T, auto Free>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(Free), Free>>;
using Buffer = Owned<BIO, BIO_free>;
using Certificate = Owned<X509, X509_free>;

struct Identity {
  Owned<EVP_PKEY, EVP_PKEY_free> key;
  Certificate certificate;
};

using Extensions = std::vector<std::pair<int, std::string>>;

// Null if there is none.
Certificate ReadCertificate(const fs::path& path) {
  const Buffer file(BIO_new_file(path.c_str(), "r"));
  return Certificate(file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr);
}

int DaysLeft(const X509* certificate) {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(certificate));
  return days;
}

// As a peer would, with the authorities in a file. Gives the days until the chain expires.
absl::StatusOr<int> Verify(X509* certificate, const fs::path& authorities,
                           STACK_OF(X509) * intermediates = nullptr) {
  const Owned<X509_STORE, X509_STORE_free> trusted(X509_STORE_new());
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  X509_STORE_load_file(trusted.get(), authorities.c_str());
  X509_STORE_CTX_init(check.get(), trusted.get(), certificate, intermediates);
  if (X509_verify_cert(check.get()) != 1) {
    return BadInput("{}{}",
                    X509_STORE_CTX_get_error_depth(check.get()) > 0 ? "the authority: " : "",
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  int days = INT_MAX;
  const auto* chain = X509_STORE_CTX_get0_chain(check.get());
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    days = std::min(days, DaysLeft(sk_X509_value(chain, i)));
  }
  return days;
}

// Self-signed if there is no `issuer`.
absl::StatusOr<Identity> Issue(const std::string& name, int days, const Extensions& extensions,
                               const Identity* issuer) {
  Identity made;
  made.key.reset(EVP_EC_gen("P-256"));
  made.certificate.reset(X509_new());
  if (issuer == nullptr) issuer = &made;
  X509* certificate = made.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), std::stoull(RandomHex(7), {}, 16));
  X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatedDays, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr);
  X509_set_pubkey(certificate, made.key.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    if (!extension) return BadInput("cannot put '{}' in a certificate", value);
    X509_add_ext(certificate, extension.get(), -1);
  }
  if (X509_sign(certificate, issuer->key.get(), EVP_sha256()) == 0) {
    return absl::InternalError("cannot sign a certificate");
  }
  return made;
}

std::string_view Content(const Buffer& buffer) {
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(buffer.get(), &data));
  return {data, size};
}

absl::Status SaveCertificate(X509* certificate, const fs::path& path) {
  const Buffer text(BIO_new(BIO_s_mem()));
  PEM_write_bio_X509(text.get(), certificate);
  return ReplaceFile(path, Content(text));
}

absl::Status Save(const Identity& identity, const fs::path& certificate, const fs::path& key) {
  const Buffer key_text(BIO_new(BIO_s_mem()));
  PEM_write_bio_PrivateKey(key_text.get(), identity.key.get(), nullptr, nullptr, 0, nullptr,
                           nullptr);
  NP_RETURN_IF_ERROR(ReplaceFile(key, Content(key_text), Readers::kOwner));
  return SaveCertificate(identity.certificate.get(), certificate);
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
  return SaveCertificate(certificate, path);
}

absl::StatusOr<Identity> FindOrMakeAuthority(const fs::path& folder) {
  const fs::path certificate = folder / kAuthorityFile;
  const fs::path key = folder / kAuthorityKeyFile;
  if (!fs::exists(certificate)) {
    if (fs::exists(folder / kCertificateFile)) {
      return BadInput("{} is missing: put it back, or make a new authority in an empty folder",
                      certificate.string());
    }
    NP_ASSIGN_OR_RETURN(Identity made,
                        Issue("Needlepoint authority " + RandomHex(4), kAuthorityDays,
                              {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                               {NID_key_usage, "critical,keyCertSign"},
                               {NID_subject_key_identifier, "hash"}},
                              nullptr));
    NP_RETURN_IF_ERROR(Save(made, certificate, key));
    return made;
  }
  const Buffer key_file(BIO_new_file(key.c_str(), "r"));
  Identity found{.certificate = ReadCertificate(certificate)};
  if (key_file) found.key.reset(PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr));
  if (!found.certificate || !found.key) {
    return BadInput("cannot read the authority from {} and {}", certificate.string(), key.string());
  }
  if (X509_check_private_key(found.certificate.get(), found.key.get()) != 1) {
    return BadInput("{} is not the key of {}", key.string(), certificate.string());
  }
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

absl::StatusOr<Identity> IssueForNodes(std::string_view name, Extensions extensions,
                                       const Identity& authority) {
  extensions.insert(extensions.end(), {{NID_basic_constraints, "critical,CA:FALSE"},
                                       {NID_key_usage, "critical,digitalSignature"},
                                       {NID_authority_key_identifier, "keyid"}});
  return Issue(std::string(name), kCertificateDays, extensions, &authority);
}

absl::Status IssueForSwitches(const fs::path& folder, const Identity& authority) {
  NP_ASSIGN_OR_RETURN(
      const Identity identity,
      IssueForNodes(kSwitchName, {{NID_ext_key_usage, "ipsecEndSystem"}}, authority));
  NP_ASSIGN_OR_RETURN(const std::string trusted,
                      ReadFile(folder / kAuthorityFile, kMaxAuthorityFileBytes));
  const fs::path own = folder / kSwitchFolder;
  NP_RETURN_IF_ERROR(MakeFolder(own));
  NP_RETURN_IF_ERROR(ReplaceFile(own / kAuthorityFile, trusted));
  return Save(identity, own / kCertificateFile, own / kKeyFile);
}

// None if there is no such certificate yet.
std::set<std::string> HostsOf(const fs::path& path) {
  const Certificate certificate = ReadCertificate(path);
  if (!certificate) return {};
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(certificate.get(), NID_subject_alt_name, nullptr, nullptr)));
  std::set<std::string> hosts;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const Buffer text(BIO_new(BIO_s_mem()));
    GENERAL_NAME_print(text.get(), sk_GENERAL_NAME_value(names.get(), i));  // "KIND:host"
    hosts.emplace(Content(text).substr(Content(text).find(':') + 1));
  }
  return hosts;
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
  absl::StripAsciiWhitespace(&token);
  if (token.empty()) return BadInput("{} holds no token", file.string());
  return token;
}

bool IsForSwitches(X509* certificate) {
  std::array<char, kMaxNameBytes> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(),
                            name.size());
  return name.data() == kSwitchName;
}

absl::Status CheckCredentials(SSL_CTX* loaded, const fs::path& folder) {
  const fs::path path = folder / kCertificateFile;
  X509* node = SSL_CTX_get0_certificate(loaded);
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(loaded, static_cast<void*>(&intermediates));
  const std::string remedy =
      fmt::format("renew it with `needlepoint certs --out {}`", folder.string());
  const absl::StatusOr<int> days = Verify(node, folder / kAuthorityFile, intermediates);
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

absl::Status CheckNamesHost(const fs::path& folder, const std::string& host) {
  const fs::path path = folder / kCertificateFile;
  const Certificate node = ReadCertificate(path);
  // Loading says what is wrong with a file that cannot be read, or is a switch's.
  if (!node || IsForSwitches(node.get()) || X509_check_ip_asc(node.get(), host.c_str(), 0) == 1 ||
      X509_check_host(node.get(), host.data(), host.size(), 0, nullptr) == 1) {
    return absl::OkStatus();
  }
  return BadInput("{0} does not name {1}: run `needlepoint certs --out {2} {1}`, and copy it here",
                  path.string(), host, folder.string());
}

absl::Status IssueCredentials(const fs::path& folder, const std::vector<std::string>& hosts) {
  std::set<std::string> all = HostsOf(folder / kCertificateFile);
  all.insert(hosts.begin(), hosts.end());
  all.insert({"localhost", "127.0.0.1", "::1"});  // etcd's JSON gateway calls its own server there.
  NP_ASSIGN_OR_RETURN(const std::string names, AlternativeNames(all));
  NP_RETURN_IF_ERROR(MakeFolder(folder));
  NP_ASSIGN_OR_RETURN(const Identity authority, FindOrMakeAuthority(folder));
  NP_ASSIGN_OR_RETURN(
      const Identity node,
      IssueForNodes("Needlepoint node",
                    {{NID_ext_key_usage, "serverAuth,clientAuth"}, {NID_subject_alt_name, names}},
                    authority));
  if (const auto verified = Verify(node.certificate.get(), folder / kAuthorityFile);
      !verified.ok()) {
    return BadInput("{} cannot issue a certificate that verifies: {}",
                    (folder / kAuthorityFile).string(), std::string(verified.status().message()));
  }
  NP_RETURN_IF_ERROR(Save(node, folder / kCertificateFile, folder / kKeyFile));
  NP_RETURN_IF_ERROR(IssueForSwitches(folder, authority));
  for (const std::string_view name : {kReadTokenFile, kWriteTokenFile}) {
    if (fs::exists(folder / name)) continue;
    NP_RETURN_IF_ERROR(ReplaceFile(folder / name, RandomHex(kTokenBytes) + "\n", Readers::kOwner));
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::net
