// Hive-style KEY=VALUE directories, which can hold the time of all rows of the files below them. Pure.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ingest/ingest.pb.h"

namespace roundtrip {

// The value of the directory of `path` whose key is --time-column or, without that option, the only usual
// name of a time. Absent if there is none, or if the job reads no time.
std::optional<std::string> find_partition_time(const InputSpec& spec, std::string_view path);

// Whether `time` is valid and outside the interval of --since and --until.
bool is_time_excluded(const InputSpec& spec, std::string_view time);

}  // namespace roundtrip
