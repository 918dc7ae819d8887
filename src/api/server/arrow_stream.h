// With `format=arrow`, a stream of rows is an Arrow IPC stream. The route writes its CSV, which is converted
// a chunk at a time, so every table has both forms, and they cannot differ.
//
// An Arrow reader takes an end of file between two messages for the end of the stream. So the last record
// batch is empty, and has the custom metadata kArrowEndKey with the value of the CSV's end line.
#pragma once

#include "api/server/http_server.h"

namespace roundtrip {

inline constexpr const char* kArrowEndKey = "roundtrip.end";

// Returns the target that asks for the same rows as CSV with an end line.
RequestTarget make_csv_target(RequestTarget arrow_target);

// `csv_response` answers a target from make_csv_target. Counts become 64-bit integers, and the other columns
// strings. An empty field becomes null.
ServerResponse convert_to_arrow(ServerResponse csv_response);

}  // namespace roundtrip
