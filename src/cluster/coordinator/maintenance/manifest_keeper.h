// Keeps a copy of each job's records in a blob, and rebuilds from these blobs the jobs that the metadata
// store has lost. A manifest is written when a job ends, and periodically during its search.
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/context.h"

namespace roundtrip {

class ManifestKeeper {
 public:
  explicit ManifestKeeper(CoordinatorContext& context) : context_(context) {}

  void update_manifests();

 private:
  void write_manifest(const Job& job);
  void import_unknown_job();

  CoordinatorContext& context_;
  double scan_time_ = 0;
  double periodic_write_time_ = 0;
  double import_time_ = 0;
  bool is_busy_ = false;
  std::set<std::string> unreadable_ids_;
  std::set<std::string> oversized_job_ids_;
};

}  // namespace roundtrip
