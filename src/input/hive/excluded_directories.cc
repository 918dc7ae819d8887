#include "input/hive/excluded_directories.h"

namespace roundtrip {

ExcludedDirectories::ExcludedDirectories(const InputSpec& spec, const InputSnapshot& input) : spec_(spec) {
  for (const FrozenFile& file : input.files()) add_path(file.copies(0).path());
}

const ExcludedDirectories::Verdict& ExcludedDirectories::get_verdict(std::string_view path) const {
  const std::string_view directory = path.substr(0, path.rfind('/') + 1);
  if (directory == last_verdict_.directory) return last_verdict_;
  const uint32_t period_seconds = periods_.get_period_seconds(path);
  const std::optional<PartitionSelection> selection = select_partition(spec_, path, period_seconds);
  last_verdict_ = {std::string(directory), period_seconds, selection && selection->is_excluded};
  return last_verdict_;
}

}  // namespace roundtrip
