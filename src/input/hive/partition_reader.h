// Presents a file's partition time (partition_path.h) as its time column, and skips the file if the filters
// exclude that time. Without --time-column, a time column in the file takes precedence, because a directory
// may state the day of delivery.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "input/schema/row_reader.h"

namespace roundtrip {

class PartitionReaderFactory {
 public:
  using FileOpener = std::function<std::unique_ptr<RowReader>(const InputSpec& spec)>;

  // `spec` outlives the factory, which outlives its readers.
  explicit PartitionReaderFactory(const InputSpec& spec) : spec_(spec) {}

  // `period_seconds` is from DirectoryPeriods.
  std::unique_ptr<RowReader> open_reader(const std::string& path, uint32_t period_seconds,
                                         const FileOpener& open_file);

 private:
  const InputSpec& spec_;
  std::optional<InputSpec> partitioned_spec_;  // for the files that have a partition time
};

}  // namespace roundtrip
