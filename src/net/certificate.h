// Keys and X.509 certificates, over OpenSSL.
#pragma once

#include <openssl/x509.h>

#include <filesystem>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"

namespace needlepoint::net {

template <typename T, auto Free>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(Free), Free>>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;

struct Identity {
  Key key;
  Certificate certificate;
};

// Parts of a subject, or extensions in OpenSSL's configuration syntax, by their NIDs.
using Attributes = std::vector<std::pair<int, std::string>>;

// The first in a PEM file. Null if there is none.
Key ReadKey(const std::filesystem::path& path);
Certificate ReadCertificate(const std::filesystem::path& path);
std::vector<Certificate> ReadAllCertificates(const std::filesystem::path& path);

// As PEM.
std::string FormatKey(EVP_PKEY* key);
std::string FormatCertificate(X509* certificate);

// Self-signed if there is no `issuer`, and for a new key if there is no `key`.
absl::StatusOr<Identity> Issue(const Attributes& subject, int days, const Attributes& extensions,
                               const Identity* issuer, Key key = nullptr);

// As a peer would, with the authorities in a file. Gives the days until the chain expires.
absl::StatusOr<int> Verify(X509* certificate, const std::filesystem::path& authorities,
                           STACK_OF(X509) * intermediates = nullptr);

int DaysLeft(const X509* certificate);

// Empty if the subject has no such part.
std::string SubjectPart(const X509* certificate, int nid);

// SHA-256 of its public key, in hexadecimal.
std::string FingerprintOfKey(const X509* certificate);

// Its alternative names and addresses. None if it is null.
std::set<std::string> HostsOf(const X509* certificate);

}  // namespace needlepoint::net
