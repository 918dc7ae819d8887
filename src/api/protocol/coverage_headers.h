// The response headers that say which ranges a stream of cycles covers.
#pragma once

#include "api/protocol/result_selection.h"
#include "net/http_client.h"

namespace roundtrip {

HttpHeaders format_coverage_headers(const ResultSelection& selection);
// Returns what describe_coverage does.
Json parse_coverage_headers(const HttpHeaders& headers);

}  // namespace roundtrip
