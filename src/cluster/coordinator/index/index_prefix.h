// The blobs of one build of an account index have the prefix "JOB_ID.index-RUN_ID" in place of a job's ID.
// They are never committed, so manifests, repair and the garbage collector ignore them, and one command
// deletes them all.
#pragma once

#include <optional>
#include <string>

namespace roundtrip {

inline constexpr std::string_view kIndexPrefixInfix = ".index-";
// The last blob of a build: an AccountIndexDescriptor.
inline constexpr std::string_view kIndexDescriptorName = "index-descriptor";

inline std::string format_index_prefix(const std::string& job_id, const std::string& run_id) {
  return std::string(job_id).append(kIndexPrefixInfix).append(run_id);
}

// Nothing unless `prefix` is that of an index.
inline std::optional<std::string> find_indexed_job_id(const std::string& prefix) {
  const size_t end = prefix.find(kIndexPrefixInfix);
  return end == std::string::npos ? std::nullopt : std::optional(prefix.substr(0, end));
}

}  // namespace roundtrip
