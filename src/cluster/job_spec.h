#pragma once

#include "cluster/status.pb.h"

namespace roundtrip {

// Means the newest complete job.
inline constexpr std::string_view kLatestJobName = "latest";
inline constexpr size_t kJobNameBytesMax = 128;
// Every node remembers the names of this many complete jobs. See CompletionLog.
inline constexpr int kLoggedCompletionCountMax = 1024;
inline constexpr uint32_t kPartitionCountMax = 4096;
inline constexpr uint32_t kRangeCountMax = 1 << 16;

// Throws kInvalidInput, naming the option. A name has letters, digits, ".", "_" and "-", starts with a letter
// or a digit, and is not "latest". No field has a default: 1 <= min_length <= max_length <= kCycleLengthMax.
void validate_job_spec(const JobSpec& spec);

}  // namespace roundtrip
