// A manifest is a copy of a job's records in a blob. A tombstone is the manifest of a deleted job; its ID has
// another prefix than the job's blobs, so that it outlives them.
#pragma once

#include <cstdint>
#include <string>

#include "cluster/coordinator/state/job.h"

namespace roundtrip {

// The first and the last part of the blob ID. Later manifests of a job have greater names.
std::string get_manifest_prefix(const Job& job);
std::string get_manifest_name(const Job& job);

bool is_manifest_id(const std::string& blob_id);
bool is_tombstone(const BlobId& blob_id);
// The job that a blob belongs to, or that a tombstone describes.
std::string get_described_job_id(const BlobId& blob_id);

enum class ManifestOrder : uint8_t {
  kContained,  // the job has every commit of the manifest
  kNewer,      // the manifest deletes the job, completes it, or extends its commits
  kDivergent,  // the job ran again after the metadata went backward
};
ManifestOrder compare_manifest(const JobManifest& manifest, const Job& job);

}  // namespace roundtrip
