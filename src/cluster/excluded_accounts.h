// A long list of excluded accounts moves from the job's specification into a blob before ingest, so that
// neither the job's record nor the workers' requests hold it. The blob is an InputSpec with only that field.
#pragma once

#include <string>

#include "cluster/records.pb.h"
#include "storage/blob_access.h"

namespace roundtrip {

bool has_long_exclusion_list(const InputSpec& spec);
// The contents of the blob.
std::string encode_excluded_accounts(const InputSpec& spec);
// Replaces the list in `checkpoint` with a reference to `blob`, which holds it.
void detach_excluded_accounts(JobCheckpoint& checkpoint, const BlobRef& blob);
// Completes the specification in `snapshot`. With `reachable_only`, an unreachable list is left out.
void restore_excluded_accounts(BlobSource& blobs, ResultSnapshot& snapshot, bool reachable_only);

// Whether the job of `checkpoint` was submitted with `spec`.
bool matches_submitted_spec(const JobCheckpoint& checkpoint, JobSpec spec);

}  // namespace roundtrip
