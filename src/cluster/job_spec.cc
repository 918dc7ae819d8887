#include "cluster/job_spec.h"

#include <algorithm>
#include <cctype>
#include <set>
#include <utility>

#include "base/error.h"
#include "input/account_parser.h"
#include "input/input_spec.h"
#include "input/values/field_text.h"
#include "results/segment_reader.h"

namespace roundtrip {
namespace {

void validate_name(const std::string& name, std::string_view option) {
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kJobNameBytesMax || std::isalnum(static_cast<uint8_t>(name[0])) == 0 ||
      !std::ranges::all_of(name, is_name_character)) {
    throw Error(ErrorCode::kInvalidInput,
                "{} must have 1 to {} letters, digits, '.', '_' or '-', and start with a letter or a digit",
                option, kJobNameBytesMax);
  }
}

void validate_through_accounts(const JobSpec& spec) {
  if (std::cmp_greater(spec.through_accounts_size(), kThroughAccountCountMax)) {
    throw Error(ErrorCode::kInvalidInput,
                "--through-accounts has {} IDs; the limit is {}. Run the job without it, and select the "
                "cycles afterwards",
                spec.through_accounts_size(), kThroughAccountCountMax);
  }
  for (const std::string& account : spec.through_accounts()) {
    if (trim_spaces(account).empty())
      throw Error(ErrorCode::kInvalidInput, "--through-accounts has a blank ID");
    validate_listed_account(trim_spaces(account), spec.input(), "--through-accounts");
  }
}

}  // namespace

void validate_job_spec(const JobSpec& spec) {
  validate_name(spec.name(), "--job");
  if (spec.name() == kLatestJobName)
    throw Error(ErrorCode::kInvalidInput, "--job '{}' is reserved for the newest complete job", spec.name());
  if (!spec.series().empty()) validate_name(spec.series(), "--series");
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
  validate_through_accounts(spec);
}

std::vector<std::string> list_through_accounts(const JobSpec& spec) {
  AccountParser parser(spec.input());
  std::set<std::string> accounts;
  for (const std::string& id : spec.through_accounts())
    accounts.insert(parser.parse_excluded_account(trim_spaces(id)).to_string());
  return {accounts.begin(), accounts.end()};
}

}  // namespace roundtrip
