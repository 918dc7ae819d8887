// The keys of jobs in the metadata store. A new coordinator reads only those under kJobKeyPrefix before it
// starts.
//
//   jobs/JOB_ID/record                       JobRecord
//   jobs/JOB_ID/data/chunk/INDEX             a part of the JobCheckpoint; valid if the record counts it
//   jobs/JOB_ID/data/ledger/BATCH_COUNT/PART the LedgerSnapshot after the batches that the record counts
//   jobs/JOB_ID/data/task/ID                 a CommitBatch after that snapshot, which begins with task ID
//   history/JOB_ID/BATCH/PART                a CommitBatch; valid if the record counts it
//   history/paths/JOB_ID/PART                an InputSpec with only the paths; see archived_paths.h
//
// An archived job has only its record and its paths, and a deleted job only its record.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <string>

#include "cluster/coordinator/state/stored_record.h"
#include "metadata/key_value_store.h"

namespace roundtrip {

inline constexpr std::string_view kJobKeyPrefix = "jobs/";
inline constexpr std::string_view kHistoryKeyPrefix = "history/";
inline constexpr uint32_t kBatchesPerPage = 16;

inline std::string get_record_key(const std::string& job_id) {
  return fmt::format("{}{}/record", kJobKeyPrefix, job_id);
}
inline std::string get_data_prefix(const std::string& job_id) {
  return fmt::format("{}{}/data/", kJobKeyPrefix, job_id);
}
inline std::string get_chunk_prefix(const std::string& job_id) { return get_data_prefix(job_id) + "chunk/"; }
inline std::string get_chunk_key(const std::string& job_id, uint32_t index) {
  return fmt::format("{}{:08x}", get_chunk_prefix(job_id), index);
}
inline std::string get_snapshot_prefix(const std::string& job_id, uint32_t batch_count) {
  return fmt::format("{}ledger/{:08x}/", get_data_prefix(job_id), batch_count);
}
inline std::string get_task_prefix(const std::string& job_id) { return get_data_prefix(job_id) + "task/"; }
inline std::string get_history_prefix(const std::string& job_id) {
  return fmt::format("{}{}/", kHistoryKeyPrefix, job_id);
}
inline std::string get_paths_prefix(const std::string& job_id) {
  return fmt::format("{}paths/{}/", kHistoryKeyPrefix, job_id);
}
// Covers kBatchesPerPage batches, among them `batch_index`.
inline std::string get_page_prefix(const std::string& job_id, uint32_t batch_index) {
  return fmt::format("{}{:07x}", get_history_prefix(job_id), batch_index / kBatchesPerPage);
}
inline std::string get_batch_prefix(const std::string& job_id, uint32_t batch_index) {
  return fmt::format("{}{:x}/", get_page_prefix(job_id, batch_index), batch_index % kBatchesPerPage);
}

// `entries` is in key order.
inline std::span<const KeyValue> select_entries(std::span<const KeyValue> entries,
                                                const std::string& prefix) {
  return {std::ranges::lower_bound(entries, prefix, {}, &KeyValue::key),
          std::ranges::lower_bound(entries, get_prefix_end(prefix), {}, &KeyValue::key)};
}

// The values under `prefix`. Throws kCorrupt if there is none.
inline std::string concatenate_values(std::span<const KeyValue> entries, const std::string& prefix) {
  entries = select_entries(entries, prefix);
  if (entries.empty()) throw Error(ErrorCode::kCorrupt, "the metadata at {} is missing", prefix);
  std::string bytes;
  for (const KeyValue& entry : entries) bytes += entry.value;
  return bytes;
}

}  // namespace roundtrip
