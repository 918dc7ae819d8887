// A blob ID is "JOB_ID/ATTEMPT_ID/NAME". Each part has 1 to kBlobIdPartBytesMax characters of [A-Za-z0-9_.-]
// and does not start with a dot. A prefix is "JOB_ID" or "JOB_ID/ATTEMPT_ID".
#pragma once

#include <cstdint>
#include <string_view>

namespace roundtrip {

// Three parts and an extension fit the 255 bytes of a file name.
inline constexpr size_t kBlobIdPartBytesMax = 80;

// Both throw kInvalidInput.
void validate_blob_id(std::string_view blob_id);
void validate_blob_prefix(std::string_view prefix);

// The sum over a node's blobs of one job is that job's inventory digest. Job records depend on it.
uint64_t digest_blob_id(std::string_view blob_id);

// "JOB_ID"
inline std::string_view get_job_prefix(std::string_view blob_id) {
  return blob_id.substr(0, blob_id.find('/'));
}
// "JOB_ID/ATTEMPT_ID"
inline std::string_view get_attempt_prefix(std::string_view blob_id) {
  return blob_id.substr(0, blob_id.rfind('/'));
}

}  // namespace roundtrip
