// A node reports one digest per job, and lists blob IDs only for the groups in the coordinator's
// InventoryScope. A job has two groups: its segments, and under its ID alone the other blobs. Manifests are
// always listed.
#pragma once

#include <string>
#include <string_view>

#include "cluster/control.pb.h"
#include "storage/blob_id.h"

namespace roundtrip {

inline bool is_manifest_id(std::string_view blob_id) {
  return blob_id.find("/manifest-") != std::string::npos;
}

inline std::string get_segment_group(const std::string& job_id) { return job_id + "/segments"; }

// The version of `scope` that added `group`; 0 if it lacks the group.
inline uint64_t get_group_version(const InventoryScope& scope, const std::string& group) {
  const auto entry = scope.version_by_group().find(group);
  return entry == scope.version_by_group().end() ? 0 : entry->second;
}

// Whether `scope` covers the blob, and already did at `version`.
inline bool is_in_scope(const InventoryScope& scope, std::string_view blob_id,
                        uint64_t version = UINT64_MAX) {
  if (is_manifest_id(blob_id)) return true;
  const std::string job_id(get_job_prefix(blob_id));
  const bool is_segment = blob_id.find("/segment-") != std::string::npos;
  const uint64_t group_version = get_group_version(scope, is_segment ? get_segment_group(job_id) : job_id);
  return group_version != 0 && group_version <= version;
}

}  // namespace roundtrip
