// Keeps a copy of each job's records in a blob, for ManifestImporter. A manifest is written when a job ends,
// and periodically during its search.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "cluster/coordinator/context.h"

namespace roundtrip {

class ManifestKeeper {
 public:
  explicit ManifestKeeper(CoordinatorContext& context) : context_(context) {}

  void update_manifests();
  // Whether a job is complete only in the metadata, so that no answer may report it yet. After a timeout this
  // is false even without a manifest, because results must stay readable on full disks.
  bool is_completion_pending() const { return context_.get_time_seconds() < completion_deadline_; }

 private:
  bool needs_manifest(const Job& job) const;
  void update_completion_deadline();
  // `on_end` may run before this returns.
  void write_manifest(const Job& job, const std::function<void(bool is_written)>& on_end);

  CoordinatorContext& context_;
  double scan_time_ = 0;
  double periodic_write_time_ = 0;
  const Job* scanned_running_job_ = nullptr;
  double completion_deadline_ = 0;
  std::map<std::string, double> completion_deadline_by_job_;
  bool is_busy_ = false;
  std::set<std::string> oversized_job_ids_;
};

}  // namespace roundtrip
