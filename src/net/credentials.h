// The secrets of one cluster. Every node has a copy of the same directory (mode 0700, files 0600):
//
//   ca.pem, ca-key.pem          the cluster's certificate authority
//   node.pem, node-key.pem      a server and client certificate, valid for localhost, 127.0.0.1 and ::1
//   operator-token              API bearer token for every request
//   read-only-token             API bearer token for requests that change nothing
//   cluster-secret              authenticates peers on loopback, where TLS is off
//
// An API client needs only ca.pem and one token.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace roundtrip {

inline constexpr std::string_view kCaCertificateFileName = "ca.pem";
inline constexpr std::string_view kOperatorTokenFileName = "operator-token";
inline constexpr std::string_view kReadOnlyTokenFileName = "read-only-token";

struct Credentials {
  std::filesystem::path ca_certificate_path;
  std::filesystem::path ca_key_path;
  std::filesystem::path certificate_path;
  std::filesystem::path key_path;
  std::string operator_token;
  std::string read_only_token;
  std::string cluster_secret;
};

// Creates `directory` atomically and durably. Throws kConflict if it exists and is not empty.
void create_credentials(const std::filesystem::path& directory);
// Throws kInvalidInput, naming the file that is missing or malformed.
Credentials load_credentials(const std::filesystem::path& directory);
// Reads one token file, without surrounding white space. Throws kInvalidInput.
std::string load_token(const std::filesystem::path& path);
// Compares in a time that does not depend on the position of the first difference.
bool is_same_secret(std::string_view left, std::string_view right);

// etcd and HTTPS clients check host names, which are unknown when the directory is created. This writes a
// certificate for the same key to `output_path`, valid for `hosts` (names, `*.NAME` or IP addresses), this
// machine's host name and loopback, and returns `credentials` with that certificate_path. A node calls it at
// every start. An equivalent certificate at `output_path` is kept, and nothing is written.
Credentials issue_host_certificate(Credentials credentials, std::span<const std::string> hosts,
                                   const std::filesystem::path& output_path);

// Writes a certificate for the same key and `hosts` over the file at `output_path`, which no process may be
// reading. Once that file exists, this needs no free space.
void overwrite_host_certificate(const Credentials& credentials, std::span<const std::string> hosts,
                                const std::filesystem::path& output_path);

}  // namespace roundtrip
