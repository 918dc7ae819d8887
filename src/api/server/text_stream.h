// A response whose body is a stream of rows. It outlives its RouteCall, so it captures only the context by
// reference.
#pragma once

#include "api/server/api_context.h"
#include "api/server/preemptible_writer.h"

namespace roundtrip {

inline constexpr const char* kCsvType = "text/csv; charset=utf-8";
inline constexpr const char* kJsonlType = "application/x-ndjson";
inline constexpr const char* kRowCountHeader = "Roundtrip-Row-Count";

struct TextStream {
  std::string content_type = kCsvType;
  std::string header_line;
  std::optional<uint64_t> row_count;  // if it is known in advance
  // Decodes stored results under a share of the reader memory. Returns the value of the end line, which has
  // at least the key `row_count`.
  std::function<Json(PreemptibleWriter&)> write_rows;
};

// The row count, in a header or in the last line, lets a client check the body without relying on HTTP
// framing.
ServerResponse make_text_response(const RouteCall& call, const JobStatus& status, TextStream stream);

// Parses the parameters `format`, `limit` and `transfers`.
CycleTextOptions parse_cycle_options(const RequestTarget& target);

}  // namespace roundtrip
