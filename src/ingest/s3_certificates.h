#pragma once

namespace roundtrip {

// Selects the certificate authorities that all S3 clients of the process trust: AWS_CA_BUNDLE, SSL_CERT_FILE
// or the system's bundle, and SSL_CERT_DIR. libcurl's own default is a path in the build environment. Call it
// before any thread starts.
void configure_s3_certificates();

}  // namespace roundtrip
