#include "net/credentials.h"

#include <gtest/gtest.h>
#include <openssl/pem.h>

#include <set>

#include "base/file.h"
#include "base/must.h"
#include "net/certificate.h"
#include "runtime/event_loop.h"

namespace needlepoint::net {
namespace {

namespace fs = std::filesystem;

class CredentialsTest : public testing::Test {
 protected:
  CredentialsTest() {
    NP_CHECK(IssueCredentials(ours_, {}).ok() && IssueCredentials(theirs_, {}).ok());
  }

  void TakeTheirs(std::string_view file) {
    fs::copy_file(theirs_ / file, ours_ / file, fs::copy_options::overwrite_existing);
  }

  void ExpectRenewalToChangeNothing() {
    const auto read = [&] { return Must(ReadFile(ours_ / kCertificateFile, 1 << 20)); };
    const std::string before = read();
    EXPECT_TRUE(absl::IsInvalidArgument(IssueCredentials(ours_, {})));
    EXPECT_EQ(read(), before);
  }

  void EndAuthorityIn(int days) {
    const std::unique_ptr<BIO, decltype(&BIO_free)> key_file(
        BIO_new_file((ours_ / kAuthorityKeyFile).c_str(), "r"), BIO_free);
    const std::unique_ptr<BIO, decltype(&BIO_free)> file(
        BIO_new_file((ours_ / kAuthorityFile).c_str(), "r+"), BIO_free);
    EVP_PKEY* key = PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr);
    X509* authority = PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr);
    X509_time_adj_ex(X509_getm_notAfter(authority), days, 0, nullptr);
    X509_sign(authority, key, EVP_sha256());
    BIO_seek(file.get(), 0);
    PEM_write_bio_X509(file.get(), authority);
    X509_free(authority);
    EVP_PKEY_free(key);
  }

  SwitchKey KeyOf(const std::string& name) {
    const Tls tls = Must(LoadTls(ours_ / kSwitchFolder, TlsUse::kNodes, name));
    return SwitchKeyOf(SSL_CTX_get0_certificate(tls->native_handle())).value();
  }

  absl::Status Load() { return LoadTls(ours_, TlsUse::kMutual).status(); }

  TemporaryFolder folder_;
  const fs::path ours_ = folder_.path() / "ours";
  const fs::path theirs_ = folder_.path() / "theirs";
};

TEST_F(CredentialsTest, RefusesAnotherAuthoritysKey) {
  TakeTheirs(kAuthorityKeyFile);
  ExpectRenewalToChangeNothing();
}

TEST_F(CredentialsTest, RefusesAnotherAuthority) {
  TakeTheirs(kAuthorityKeyFile);
  TakeTheirs(kAuthorityFile);
  ExpectRenewalToChangeNothing();
  EXPECT_TRUE(absl::IsInvalidArgument(Load()));
}

TEST_F(CredentialsTest, DoesNotReplaceAMissingAuthority) {
  fs::remove(ours_ / kAuthorityFile);
  ExpectRenewalToChangeNothing();
}

TEST_F(CredentialsTest, ARenewalExtendsAnExpiredAuthority) {
  fs::copy(ours_, folder_.path() / "old");
  EndAuthorityIn(-1);
  EXPECT_NE(Load().message().find("the authority: certificate has expired"), std::string::npos);
  ASSERT_TRUE(IssueCredentials(ours_, {}).ok());
  EXPECT_TRUE(Load().ok());
  for (const std::string_view file : {kCertificateFile, kKeyFile}) {
    fs::copy_file(folder_.path() / "old" / file, ours_ / file,
                  fs::copy_options::overwrite_existing);
  }
  EXPECT_TRUE(Load().ok());
}

TEST_F(CredentialsTest, EachSwitchHasItsOwnKeyWhateverItIsCalled) {
  const std::string long_name(254, '/');
  const std::vector<std::string> names = {
      "a", "A", "../ca", "node", "z\u00fcrich 1", "%2F", "/", long_name + "1", long_name + "2"};
  ASSERT_TRUE(IssueCredentials(ours_, {}, names).ok());
  std::set<std::string> fingerprints;
  for (const std::string& name : names) {
    EXPECT_EQ(KeyOf(name).name, name);
    fingerprints.insert(KeyOf(name).fingerprint);
  }
  EXPECT_EQ(fingerprints.size(), names.size());
  EXPECT_TRUE(absl::IsInvalidArgument(IssueCredentials(ours_, {}, {""})));
}

TEST_F(CredentialsTest, ARenewalKeepsASwitchsKeyButANewAuthorityDoesNot) {
  ASSERT_TRUE(IssueCredentials(ours_, {}, {"a"}).ok());
  const auto read = [&] {
    return Must(ReadFile(ours_ / kSwitchFolder / SwitchKeyFile("a"), 1 << 20));
  };
  const std::string before = read();
  const std::string fingerprint = KeyOf("a").fingerprint;
  ASSERT_TRUE(IssueCredentials(ours_, {}).ok());
  EXPECT_NE(read(), before);
  EXPECT_EQ(KeyOf("a").fingerprint, fingerprint);
  for (const std::string_view file : {kAuthorityFile, kCertificateFile}) fs::remove(ours_ / file);
  ASSERT_TRUE(IssueCredentials(ours_, {}).ok());
  EXPECT_NE(FingerprintOfKey(ReadCertificate(ours_ / kSwitchFolder / SwitchKeyFile("a")).get()),
            fingerprint);
}

TEST_F(CredentialsTest, OnlyARevocationChangesTheFingerprintThatASwitchGoesBy) {
  const std::string good = Must(ReplaceSwitchKey(ours_, "a"));
  for (const bool new_authority : {true, false, true}) {
    if (new_authority) {
      for (const auto file : {kAuthorityFile, kCertificateFile}) fs::remove(ours_ / file);
    }
    ASSERT_TRUE(IssueCredentials(ours_, {}).ok());
    EXPECT_EQ(KeyOf("a").fingerprint, good);
  }
  const std::string next = Must(ReplaceSwitchKey(ours_, "a"));
  EXPECT_NE(next, good);
  EXPECT_EQ(KeyOf("a").fingerprint, next);
}

TEST_F(CredentialsTest, ARenewalFindsItsAuthorityAmongTwoAndKeepsBoth) {
  EndAuthorityIn(10);
  const std::string both = Must(ReadFile(theirs_ / kAuthorityFile, 1 << 20)) +
                           Must(ReadFile(ours_ / kAuthorityFile, 1 << 20));
  ASSERT_TRUE(ReplaceFile(ours_ / kAuthorityFile, both).ok());
  ASSERT_TRUE(IssueCredentials(ours_, {}).ok());
  for (const fs::path& folder : {ours_, theirs_}) {
    const Certificate node = ReadCertificate(folder / kCertificateFile);
    EXPECT_GT(Verify(node.get(), ours_ / kAuthorityFile).value_or(0), 800);
  }
}

TEST_F(CredentialsTest, ASwitchsKeyLoadsForNoOtherNode) {
  ASSERT_TRUE(IssueCredentials(ours_, {}, {"a"}).ok());
  const fs::path tap = ours_ / kSwitchFolder;
  EXPECT_TRUE(LoadTls(ours_, TlsUse::kNodes, "b").ok());  // With the cluster's key.
  EXPECT_NE(LoadTls(tap, TlsUse::kNodes, "b").status().message().find("--switch b"),
            std::string::npos);
  for (const std::string_view file : {kCertificateFile, kKeyFile})
    fs::copy(tap / SwitchKeyFile("a"), tap / file);
  fs::copy(tap / SwitchKeyFile("a"), tap / SwitchKeyFile("b"));
  EXPECT_TRUE(absl::IsInvalidArgument(LoadTls(tap, TlsUse::kNodes, "b").status()));
  EXPECT_TRUE(absl::IsInvalidArgument(LoadTls(tap, TlsUse::kNodes).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(LoadTls(tap, TlsUse::kMutual).status()));
}

TEST_F(CredentialsTest, ANamesFinalDotIsDropped) {
  EXPECT_EQ(Must(Address::Parse("a.example.net.:1")).host, "a.example.net");
  EXPECT_FALSE(IssueCredentials(ours_, {"a..example.net"}).ok());
  ASSERT_TRUE(IssueCredentials(ours_, {"a.example.net."}).ok());
  const Tls tls = Must(LoadTls(ours_, TlsUse::kMutual));
  X509* node = SSL_CTX_get0_certificate(tls->native_handle());
  EXPECT_EQ(X509_check_host(node, "a.example.net", 0, 0, nullptr), 1);
}

TEST_F(CredentialsTest, ATokenFileHoldsOneWord) {
  const auto read = [&](const std::string& bytes) {
    NP_CHECK(ReplaceFile(ours_ / "own.token", bytes).ok());
    return ReadToken(ours_ / "own.token");
  };
  EXPECT_EQ(Must(read("\xef\xbb\xbfsecret\r\n")), "secret");
  EXPECT_TRUE(absl::IsInvalidArgument(read("secret\n# a comment\n").status()));
  EXPECT_TRUE(absl::IsInvalidArgument(read({"\xff\xfes\0t\0", 6}).status()));
}

}  // namespace
}  // namespace needlepoint::net
