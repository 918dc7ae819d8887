#pragma once

#include <string>

namespace roundtrip {

// Either may be empty.
struct CertificatePaths {
  std::string bundle_path;
  std::string directory;
};

// The certificate authorities that S3 clients trust: AWS_CA_BUNDLE, SSL_CERT_FILE or the system's bundle, and
// SSL_CERT_DIR. libcurl's own default is a path in the build environment.
CertificatePaths find_certificate_paths();

}  // namespace roundtrip
