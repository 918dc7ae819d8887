// Locations of the form s3://BUCKET/KEY, which inputs and exports accept beside local paths.
#pragma once

#include <string_view>

namespace roundtrip {

inline constexpr std::string_view kS3Scheme = "s3://";

inline bool is_s3_uri(std::string_view location) { return location.starts_with(kS3Scheme); }

// Returns "s3://BUCKET".
inline std::string_view get_s3_bucket_uri(std::string_view uri) {
  return uri.substr(0, uri.find('/', kS3Scheme.size()));
}

// Returns "BUCKET/KEY", or a local path unchanged: the form that Arrow's file systems take.
inline std::string_view remove_s3_scheme(std::string_view location) {
  return location.substr(is_s3_uri(location) ? kS3Scheme.size() : 0);
}

}  // namespace roundtrip
