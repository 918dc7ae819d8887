#pragma once

#include <string>
#include <vector>

#include "cluster/status.pb.h"

namespace roundtrip {

// Means the newest complete job.
inline constexpr std::string_view kLatestJobName = "latest";
// Followed by the name of a series, it means the newest complete job of that series.
inline constexpr std::string_view kLatestSeriesPrefix = "latest:";
inline constexpr size_t kThroughAccountCountMax = 100'000;
inline constexpr size_t kJobNameBytesMax = 128;
inline constexpr uint32_t kPartitionCountMax = 4096;
inline constexpr uint32_t kRangeCountMax = 1 << 16;

inline bool is_latest_name(std::string_view name) {
  return name == kLatestJobName || name.starts_with(kLatestSeriesPrefix);
}

// Throws kInvalidInput, naming the option. A name has letters, digits, ".", "_" and "-", starts with a letter
// or a digit, and is not "latest". No field has a default: 1 <= min_length <= max_length <= kCycleLengthMax.
void validate_job_spec(const JobSpec& spec);

// The distinct accounts of --through-accounts in ascending order, spelled as the job's results spell them.
std::vector<std::string> list_through_accounts(const JobSpec& spec);

}  // namespace roundtrip
