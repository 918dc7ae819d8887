// A file that was cut inside its last field has no final line end, and that field is unlike the rest of its
// column. `values` are those of other rows. Pure.
#pragma once

#include <span>
#include <string_view>

#include "ingest/ingest.pb.h"

namespace roundtrip {

// Whether `spec` states the size of every file, so that none can be cut.
bool has_manifest_with_sizes(const InputSpec& spec);

// The other IDs have digits and one size, and `id` is shorter; or they vary, and it is much shorter than all.
// Among IBANs, `id` is compared with the size that its country prescribes.
bool is_truncated_id(std::string_view id, std::span<const std::string_view> values);

// The other values have one format, such as that of a date or of two decimal places, and `value` has only the
// start of it.
bool is_truncated_value(std::string_view value, std::span<const std::string_view> values);

}  // namespace roundtrip
