#include "cluster/coordinator/state/archived_paths.h"

#include "base/bytes.h"
#include "base/hash.h"
#include "cluster/coordinator/state/job_keys.h"

namespace roundtrip {
namespace {

constexpr size_t kInlinePathBytesMax = 64 << 10;

}  // namespace

std::string extract_archived_paths(JobArchive& archive) {
  auto& paths = *archive.mutable_status()->mutable_spec()->mutable_input()->mutable_paths();
  InputSpec stored;
  stored.mutable_paths()->Swap(&paths);
  if (stored.ByteSizeLong() <= kInlinePathBytesMax) {
    stored.mutable_paths()->Swap(&paths);
    archive.clear_path_bytes();
    return {};
  }
  std::string bytes = stored.SerializeAsString();
  archive.set_path_bytes(bytes.size());
  archive.set_path_checksum(compute_checksum(as_bytes(bytes)));
  return bytes;
}

void restore_archived_paths(const JobRecord& record, std::span<const KeyValue> entries, InputSpec& input) {
  const std::string prefix = get_paths_prefix(record.job_id());
  const std::string bytes = concatenate_values(entries, prefix);
  if (compute_checksum(as_bytes(bytes)) != record.archive().path_checksum())
    throw Error(ErrorCode::kCorrupt, "the input paths of job {} do not match its record", record.job_id());
  input.mutable_paths()->Swap(parse_record<InputSpec>(prefix, bytes).mutable_paths());
}

}  // namespace roundtrip
