// Hive-style KEY=VALUE directories, which can hold the time of all rows of the files below them. Pure.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "ingest/ingest.pb.h"

namespace roundtrip {

struct PartitionValue {
  std::string key;
  std::string value;
};

// From the outermost directory to the innermost. Keys and values are percent-decoded.
std::vector<PartitionValue> parse_partition_values(std::string_view path);

// A directory such as "dt=2024-01-01 00:00:00" stands for some minutes or hours, a day, a week or some
// months. Its period is the longest of these that separates the directories of its table and key.
class DirectoryPeriods {
 public:
  // `spec` outlives the object.
  explicit DirectoryPeriods(const InputSpec& spec) : spec_(spec) {}

  void add_path(std::string_view path);
  // Of the innermost time that the filter may use, or 0 if the path alone decides. A month counts as 31 days.
  // All paths have been added.
  uint32_t get_period_seconds(std::string_view path) const;

 private:
  struct TableTimes {
    std::set<int64_t> start_seconds;                 // since the epoch, in each directory's own offset
    mutable std::optional<uint32_t> period_seconds;  // computed on first use
    uint32_t seconds_of_day_min = UINT32_MAX;        // of `start_seconds`
  };

  static uint32_t compute_period_seconds(const TableTimes& times);
  // The table and the keys of that time, and its start as in `start_seconds`.
  std::optional<std::pair<std::string, int64_t>> find_timed_directory(std::string_view path) const;

  const InputSpec& spec_;
  std::map<std::string, TableTimes> tables_;  // by table and key
};

// What --since and --until decide from the directories of a path alone.
struct PartitionSelection {
  std::string key;   // selects the directory as --time-column
  std::string time;  // with the hour and the minute of further directories
  bool is_excluded = false;
  std::string ambiguity;  // why the directories do not decide; empty if they do
};

// Absent if the job reads no time, or if `path` has no directory whose key is --time-column or, without that
// option, a usual name of a time. Without `period_seconds` of DirectoryPeriods, the period is a day at
// midnight, and otherwise at most an hour.
std::optional<PartitionSelection> select_partition(const InputSpec& spec, std::string_view path,
                                                   uint32_t period_seconds = 0);

// Equal for two paths whose directories state the same times. Absent if select_partition is.
std::optional<std::string> find_partition_time(const InputSpec& spec, std::string_view path);

}  // namespace roundtrip
