#include "net/credentials.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sys/utsname.h>

#include <fstream>

#include "net/tls_context.h"
#include "unit/support/error_code.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

class CredentialsTest : public testing::Test {
 protected:
  CredentialsTest() { create_credentials(path); }

  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "cluster" / "credentials";
};

TEST_F(CredentialsTest, OnlyTheOwnerHasAccess) {
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_all);
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << entry;
  }
  const Credentials credentials = load_credentials(path);
  EXPECT_EQ(credentials.operator_token.size(), 64);
  EXPECT_FALSE(is_same_secret(credentials.operator_token, credentials.read_only_token));
  EXPECT_FALSE(is_same_secret(credentials.operator_token, credentials.operator_token.substr(0, 63)));
  EXPECT_TRUE(is_same_secret(credentials.operator_token, load_token(path / kOperatorTokenFileName)));
}

TEST_F(CredentialsTest, ExistingCredentialsAreNeverReplaced) {
  const std::string secret = load_credentials(path).cluster_secret;
  EXPECT_EQ(catch_error_code([&] { create_credentials(path / ""); }), ErrorCode::kConflict);
  EXPECT_EQ(load_credentials(path).cluster_secret, secret);
  EXPECT_EQ(std::distance(fs::directory_iterator(path.parent_path()), {}), 1);
}

TEST_F(CredentialsTest, ErrorsNameTheFile) {
  const auto throws_naming = [](const char* name) {
    return testing::ThrowsMessage<Error>(testing::HasSubstr(name));
  };
  const Credentials credentials = load_credentials(path);
  std::ofstream(credentials.key_path) << "not a key";
  EXPECT_THAT([&] { create_mutual_tls_context(credentials); }, throws_naming("node-key.pem"));
  fs::remove(credentials.ca_certificate_path);
  EXPECT_THAT([&] { load_credentials(path); }, throws_naming("ca.pem"));
  std::ofstream(path / kOperatorTokenFileName) << "\n";
  EXPECT_THAT([&] { load_credentials(path); }, throws_naming("operator-token"));
}

TEST_F(CredentialsTest, HostCertificateIsWrittenOnlyIfItDiffers) {
  const fs::path output_path = directory.get_path() / "host.pem";
  const auto issue_certificate = [&](const fs::path& credentials_path, const std::string& host) {
    issue_host_certificate(load_credentials(credentials_path), std::span(&host, 1), output_path);
    return std::string(std::istreambuf_iterator<char>(std::ifstream(output_path).rdbuf()), {});
  };
  const std::string first = issue_certificate(path, "node3");
  EXPECT_EQ(issue_certificate(path, "node3"), first);
  const std::string second = issue_certificate(path, "node4");
  EXPECT_NE(second, first);

  create_credentials(directory.get_path() / "other");
  EXPECT_NE(issue_certificate(directory.get_path() / "other", "node4"), second);
  std::ofstream(output_path) << "damaged";
  EXPECT_NE(issue_certificate(path, "node4"), "damaged");
}

TEST_F(CredentialsTest, HostCertificateCoversItsHostsAndLoopback) {
  const fs::path output_path = directory.get_path() / "host.pem";
  const std::vector<std::string> hosts = {"node3", "10.1.2.3", "fd00::5"};
  const TlsContext context =
      create_server_tls_context(issue_host_certificate(load_credentials(path), hosts, output_path));
  X509* certificate = SSL_CTX_get0_certificate(context.get());
  for (const char* name : {"node3", "localhost"})
    EXPECT_EQ(X509_check_host(certificate, name, 0, 0, nullptr), 1);
  for (const char* ip : {"10.1.2.3", "fd00::5", "127.0.0.1", "::1"})
    EXPECT_EQ(X509_check_ip_asc(certificate, ip, 0), 1);
  utsname system{};
  ASSERT_EQ(uname(&system), 0);
  EXPECT_EQ(X509_check_host(certificate, system.nodename, 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_host(certificate, "other.invalid", 0, 0, nullptr), 0);

  const std::vector<std::string> malformed_hosts = {"a,DNS:b"};
  EXPECT_EQ(
      catch_error_code([&] { issue_host_certificate(load_credentials(path), malformed_hosts, output_path); }),
      ErrorCode::kInvalidInput);
}

}  // namespace
}  // namespace roundtrip
