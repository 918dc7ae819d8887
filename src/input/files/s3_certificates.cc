#include "input/files/s3_certificates.h"

#include <arrow/filesystem/filesystem.h>

#include "base/certificate_paths.h"
#include "base/error.h"

namespace roundtrip {

void configure_s3_certificates() {
  const CertificatePaths paths = find_certificate_paths();
  check_invariant(arrow::fs::Initialize({paths.bundle_path, paths.directory}).ok(),
                  "Arrow stores the certificate paths");
}

}  // namespace roundtrip
