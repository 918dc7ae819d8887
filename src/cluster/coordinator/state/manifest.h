// A manifest is a copy of a job's records in a blob.
#pragma once

#include <cstdint>
#include <string>

#include "cluster/coordinator/state/job.h"
#include "cluster/inventory_group.h"

namespace roundtrip {

// The last part of the blob ID. Later manifests of a job have greater names.
std::string get_manifest_name(const Job& job);

// The stored state of the manifest's job. Throws kCorrupt.
Job replay_manifest(const JobManifest& manifest);

enum class ManifestOrder : uint8_t {
  kContained,  // the job has every commit of the manifest
  kNewer,      // the manifest completes the job or extends its commits
  kDivergent,  // the job ran again after the metadata went backward
};
ManifestOrder compare_manifest(const JobManifest& manifest, const Job& job);

}  // namespace roundtrip
