// A Matrix Market file of the type "coordinate general" is an edge list below a banner, comments and a size
// line.
#pragma once

#include <optional>
#include <string_view>

#include "ingest/ingest.pb.h"

namespace roundtrip {

// The options that read the entries of the file that starts with `sample`, or nothing if it has no Matrix
// Market banner. Throws kInvalidInput for a matrix of another type.
std::optional<InputSpec> make_matrix_market_spec(const InputSpec& spec, std::string_view sample);

}  // namespace roundtrip
