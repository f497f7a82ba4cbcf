#include "net/certificate.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/sha.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <climits>

namespace needlepoint::net {
namespace {

namespace fs = std::filesystem;

constexpr int kBackdatedDays = 2;  // For hosts whose clocks are behind.
constexpr int kSerialBits = 63;

using Buffer = Owned<BIO, BIO_free>;

std::string_view Content(const Buffer& buffer) {
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(buffer.get(), &data));
  return {data, size};
}

}  // namespace

Key ReadKey(const fs::path& path) {
  const Buffer file(BIO_new_file(path.c_str(), "r"));
  return Key(file ? PEM_read_bio_PrivateKey(file.get(), nullptr, nullptr, nullptr) : nullptr);
}

Certificate ReadCertificate(const fs::path& path) {
  std::vector<Certificate> all = ReadAllCertificates(path);
  return all.empty() ? nullptr : std::move(all.front());
}

std::vector<Certificate> ReadAllCertificates(const fs::path& path) {
  const Buffer file(BIO_new_file(path.c_str(), "r"));
  std::vector<Certificate> all;
  while (X509* next = file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr)
    all.emplace_back(next);
  ERR_clear_error();  // The file's end counts as one.
  return all;
}

std::string FormatKey(EVP_PKEY* key) {
  const Buffer text(BIO_new(BIO_s_mem()));
  PEM_write_bio_PrivateKey(text.get(), key, nullptr, nullptr, 0, nullptr, nullptr);
  return std::string(Content(text));
}

std::string FormatCertificate(X509* certificate) {
  const Buffer text(BIO_new(BIO_s_mem()));
  PEM_write_bio_X509(text.get(), certificate);
  return std::string(Content(text));
}

int DaysLeft(const X509* certificate) {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(certificate));
  return days;
}

absl::StatusOr<int> Verify(X509* certificate, const fs::path& authorities,
                           STACK_OF(X509) * intermediates) {
  const Owned<X509_STORE, X509_STORE_free> trusted(X509_STORE_new());
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  X509_STORE_load_file(trusted.get(), authorities.c_str());
  X509_STORE_CTX_init(check.get(), trusted.get(), certificate, intermediates);
  if (X509_verify_cert(check.get()) != 1) {
    const int error = X509_STORE_CTX_get_error(check.get());
    return absl::Status(
        error == X509_V_ERR_CERT_NOT_YET_VALID ? absl::StatusCode::kUnavailable
                                               : absl::StatusCode::kInvalidArgument,
        fmt::format("{}{}",
                    X509_STORE_CTX_get_error_depth(check.get()) > 0 ? "the authority: " : "",
                    X509_verify_cert_error_string(error)));
  }
  int days = INT_MAX;
  const auto* chain = X509_STORE_CTX_get0_chain(check.get());
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    days = std::min(days, DaysLeft(sk_X509_value(chain, i)));
  }
  return days;
}

absl::StatusOr<Identity> Issue(const Attributes& subject, int days, const Attributes& extensions,
                               const Identity* issuer, Key key) {
  Identity made;
  made.key = key ? std::move(key) : Key(EVP_EC_gen("P-256"));
  made.certificate.reset(X509_new());
  if (issuer == nullptr) issuer = &made;
  X509* certificate = made.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  const Owned<BIGNUM, BN_free> serial(BN_new());
  NP_CHECK(BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1);
  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate));
  X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatedDays, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr);
  X509_set_pubkey(certificate, made.key.get());
  for (const auto& [id, value] : subject) {
    if (X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), id, MBSTRING_UTF8,
                                   reinterpret_cast<const unsigned char*>(value.data()),
                                   static_cast<int>(value.size()), -1, 0) != 1) {
      return BadInput("cannot put '{}' in a certificate", value);
    }
  }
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

std::string SubjectPart(const X509* certificate, int nid) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, nid, -1);
  if (index < 0) return "";
  const ASN1_STRING* text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)),
          static_cast<size_t>(ASN1_STRING_length(text))};
}

std::string FingerprintOfKey(const X509* certificate) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  X509_pubkey_digest(certificate, EVP_sha256(), reinterpret_cast<unsigned char*>(digest.data()),
                     nullptr);
  return absl::BytesToHexString(digest);
}

std::set<std::string> HostsOf(const X509* certificate) {
  if (certificate == nullptr) return {};
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::set<std::string> hosts;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const Buffer text(BIO_new(BIO_s_mem()));
    GENERAL_NAME_print(text.get(), sk_GENERAL_NAME_value(names.get(), i));  // "KIND:host"
    hosts.emplace(Content(text).substr(Content(text).find(':') + 1));
  }
  return hosts;
}

}  // namespace needlepoint::net
