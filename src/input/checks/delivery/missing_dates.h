// Finds a day or an hour between --since and --until for which a table with date directories has no file. A
// cycle that passes through it would be lost. Pure.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "input/hive/partition_path.h"

namespace roundtrip {

class MissingDateCheck {
 public:
  // `spec` outlives the object.
  explicit MissingDateCheck(const InputSpec& spec);

  void add_path(std::string_view path);
  // The failure of InputCheck::kMissingDate, if any, once all paths of the input have been added.
  std::optional<std::string> find_failure() const;

 private:
  const InputSpec& spec_;
  // If --time-column names a column of the files, the directories with a usual key still show what is
  // missing.
  InputSpec unnamed_spec_;
  DirectoryPeriods named_periods_{spec_};
  DirectoryPeriods unnamed_periods_{unnamed_spec_};
};

}  // namespace roundtrip
