#include "base/certificate_paths.h"

#include <unistd.h>

#include <array>
#include <cstdlib>
#include <string>

namespace roundtrip {
namespace {

// Debian, Red Hat (two generations), SUSE and Alpine.
constexpr std::array kSystemBundlePaths{
    "/etc/ssl/certs/ca-certificates.crt", "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
    "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/ca-bundle.pem", "/etc/ssl/cert.pem"};

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

std::string find_bundle_path() {
  for (const char* name : {"AWS_CA_BUNDLE", "SSL_CERT_FILE"}) {
    if (std::string path = get_variable(name); !path.empty()) return path;
  }
  for (const char* path : kSystemBundlePaths) {
    if (access(path, R_OK) == 0) return path;
  }
  return "";
}

}  // namespace

CertificatePaths find_certificate_paths() { return {find_bundle_path(), get_variable("SSL_CERT_DIR")}; }

}  // namespace roundtrip
