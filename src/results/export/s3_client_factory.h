// Configures the S3 clients of inputs and exports.
#pragma once

#include <arrow/result.h>

#include <memory>
#include <string_view>

namespace Aws::S3 {  // NOLINT(readability-identifier-naming)
class S3Client;
}

namespace roundtrip {

// For the bucket of `location`, an s3:// URI. The endpoint and the credentials come from the environment
// alone. The status is Invalid if the bucket name is.
arrow::Result<std::unique_ptr<Aws::S3::S3Client>> create_s3_client(std::string_view location,
                                                                   int retry_count_max);

}  // namespace roundtrip
