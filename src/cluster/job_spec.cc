#include "cluster/job_spec.h"

#include <algorithm>
#include <cctype>

#include "base/error.h"
#include "ingest/input_spec.h"
#include "results/segment_reader.h"

namespace roundtrip {
namespace {

void validate_job_name(const std::string& name) {
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kJobNameBytesMax || std::isalnum(static_cast<uint8_t>(name[0])) == 0 ||
      !std::ranges::all_of(name, is_name_character)) {
    throw Error(
        ErrorCode::kInvalidInput,
        "--job must have 1 to {} letters, digits, '.', '_' or '-', and start with a letter or a digit",
        kJobNameBytesMax);
  }
  if (name == kLatestJobName) {
    throw Error(ErrorCode::kInvalidInput, "--job '{}' is reserved for the newest complete job", name);
  }
}

}  // namespace

void validate_job_spec(const JobSpec& spec) {
  validate_job_name(spec.name());
  if (spec.max_length() < 1 || spec.max_length() > kCycleLengthMax) {
    throw Error(ErrorCode::kInvalidInput, "--max-length is {}; it must be from 1 to {}", spec.max_length(),
                kCycleLengthMax);
  }
  if (spec.min_length() < 1 || spec.min_length() > spec.max_length()) {
    throw Error(ErrorCode::kInvalidInput, "--min-length is {}; it must be from 1 to --max-length ({})",
                spec.min_length(), spec.max_length());
  }
  if (spec.partition_count() > kPartitionCountMax) {
    throw Error(ErrorCode::kInvalidInput, "--partitions is {}; it must be at most {}", spec.partition_count(),
                kPartitionCountMax);
  }
  if (spec.range_count() > kRangeCountMax) {
    throw Error(ErrorCode::kInvalidInput, "ranges is {}; it must be at most {}", spec.range_count(),
                kRangeCountMax);
  }
  if (!SearchStrategy_IsValid(spec.strategy())) {
    throw Error(ErrorCode::kInvalidInput, "--strategy must be auto, dfs or join");
  }
  validate_input_spec(spec.input());
}

}  // namespace roundtrip
