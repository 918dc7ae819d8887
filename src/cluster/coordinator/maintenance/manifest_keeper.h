// Keeps a copy of each job's records in a blob, for ManifestImporter. A manifest is written when a job ends,
// and periodically during its search.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "cluster/coordinator/context.h"

namespace roundtrip {

class ManifestKeeper {
 public:
  explicit ManifestKeeper(CoordinatorContext& context) : context_(context) {}

  void update_manifests();
  // For a deleted job, writes its tombstone. `on_end` may run before this returns.
  void write_manifest(const Job& job, const std::function<void(bool is_written)>& on_end);

 private:
  CoordinatorContext& context_;
  double scan_time_ = 0;
  double periodic_write_time_ = 0;
  bool is_busy_ = false;
  std::set<std::string> oversized_job_ids_;
};

}  // namespace roundtrip
