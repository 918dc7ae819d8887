#pragma once

namespace roundtrip {

// Passes find_certificate_paths to Arrow's S3 clients. Call it before any thread starts.
void configure_s3_certificates();

}  // namespace roundtrip
