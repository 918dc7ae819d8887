// The date directories that --since and --until exclude as a whole. Their files are no part of the answer if
// --time-column names the directory's key, or if no file has a time column. They may then change or appear,
// as those of tomorrow do, without failing the job or a repeated `submit`. Pure.
#pragma once

#include <string>
#include <string_view>

#include "input/hive/partition_path.h"

namespace roundtrip {

class ExcludedDirectories {
 public:
  // `spec` outlives the object.
  explicit ExcludedDirectories(const InputSpec& spec) : spec_(spec) {}
  ExcludedDirectories(const InputSpec& spec, const InputSnapshot& input);

  // The paths of the input decide the periods of the directories.
  void add_path(std::string_view path) { periods_.add_path(path); }

  // For these two, all paths have been added. `path` need not be one of them.
  bool contains_file(std::string_view path) const { return get_verdict(path).is_excluded; }
  // As in DirectoryPeriods.
  uint32_t get_period_seconds(std::string_view path) const { return get_verdict(path).period_seconds; }

 private:
  struct Verdict {
    std::string directory;
    uint32_t period_seconds = 0;
    bool is_excluded = false;
  };

  const Verdict& get_verdict(std::string_view path) const;

  const InputSpec& spec_;
  DirectoryPeriods periods_{spec_};
  mutable Verdict last_verdict_;  // the files of a directory are mostly consecutive
};

}  // namespace roundtrip
