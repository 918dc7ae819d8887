// The stored form of a job: its format versions, its checksums, and the reading of its entries. Pure. The
// functions that read or check throw kCorrupt.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/coordinator/environment.h"
#include "cluster/coordinator/state/job.h"

namespace roundtrip {

// Version 2 added replaced checkpoints, 3 the blob of excluded accounts, 4 joint commits, 5 strided
// tasks, commit batches and archives, 6 the checksums and the commit count in the record, 7 the name's
// history and the result sequence, and 8 an archive's separate paths. Each is a superset of the one before.
inline constexpr uint32_t kJobFormatVersion = 9;
inline constexpr uint32_t kFirstChecksumFormatVersion = 6;
inline constexpr std::string_view kManifestMagic = "roundtrip manifest";

uint64_t compute_checkpoint_checksum(const Job& job);
uint64_t compute_totals_checksum(const TaskLedger& ledger);

// These rules also hold in the format versions without checksums, in which one flipped bit can set
// is_deleted.
void validate_record(const JobRecord& record, const std::string& job_id);

bool has_known_format(const JobRecord& record);
void check_format_version(const JobRecord& record);
JobRecord make_tombstone(const std::string& job_id);

// Also sets Job::chunk_checksums.
JobCheckpoint read_checkpoint(std::span<const KeyValue> entries, Job& job);

// The specification, as far as damaged entries still have it.
JobSpec find_spec(std::span<const KeyValue> entries, const std::string& job_id, const JobRecord& record);

// Those after the job's snapshot, ordered by task ID, which puts a task before its children. Raises
// `expected_count` to the highest commit count that one of them was stored with.
std::vector<TaskCommit> read_recent_commits(std::span<const KeyValue> entries, const Job& job,
                                            uint64_t& expected_count);

bool has_known_format(const JobManifest& manifest);

}  // namespace roundtrip
