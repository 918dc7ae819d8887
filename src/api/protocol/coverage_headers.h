// The response headers that say which job an answer is from, and which ranges a stream of cycles covers.
#pragma once

#include "api/protocol/result_selection.h"
#include "net/http_client.h"

namespace roundtrip {

inline constexpr const char* kJobIdHeader = "Roundtrip-Job-Id";
// Only in an answer through `latest`. The options are a JSON object.
inline constexpr const char* kJobNameHeader = "Roundtrip-Job";
inline constexpr const char* kJobOptionsHeader = "Roundtrip-Job-Options";
inline constexpr const char* kByteCountHeader = "Roundtrip-Byte-Count";
// Of the answer to a question.
inline constexpr const char* kIndexHeader = "Roundtrip-Indexed";
inline constexpr const char* kUnknownAccountCountHeader = "Roundtrip-Unknown-Account-Count";
inline constexpr const char* kUnknownAccountHeader = "Roundtrip-Unknown-Account";

// Empty if there is none.
std::string find_header(const HttpHeaders& headers, const char* header_name);
inline std::string find_job_id(const HttpHeaders& headers) { return find_header(headers, kJobIdHeader); }

HttpHeaders format_coverage_headers(const ResultSelection& selection);
// Returns what describe_coverage does.
Json parse_coverage_headers(const HttpHeaders& headers);

}  // namespace roundtrip
