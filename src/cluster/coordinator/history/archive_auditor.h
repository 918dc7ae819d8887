// Keeps the blobs of archived jobs replicated, although the catalog does not list them. A job's record has a
// digest of its copies from a moment when none was missing. When the nodes report another, the job is
// audited: it stays loaded until Repairer and GarbageCollector no longer change its copies.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/history/job_loader.h"
#include "cluster/coordinator/replication/repair.h"
#include "cluster/coordinator/replication/surplus_remover.h"

namespace roundtrip {

class ArchiveAuditor {
 public:
  ArchiveAuditor(CoordinatorContext& context, JobLoader& loader, const Repairer& repairer,
                 const SurplusRemover& surplus)
      : context_(context), loader_(loader), repairer_(repairer), surplus_(surplus) {}

  void audit_jobs();
  // Of the jobs that are not loaded. One that awaits its load or its audit counts as one blob, on any node.
  CopyShortage compute_shortage() const;

 private:
  struct Audit {
    uint64_t copy_digest = 0;
    bool is_running = false;
    bool is_job_loaded = false;
    // When the job was loaded or `copy_digest` last changed.
    double change_time = 0;
    uint64_t change_scan_count = 0;
    // What the last audit could not repair, if it could load the job.
    std::optional<CopyShortage> shortage;
    double retry_seconds = 0;
  };

  uint64_t compute_copy_digest(const Job& job) const;
  // The archived jobs whose copies differ from their records, with their present digests.
  std::vector<std::pair<Job*, uint64_t>> list_changed_jobs() const;
  void start_audits(uint64_t running_cost);
  void reload_recovered_job();
  // Returns true if the job has all of its copies.
  bool advance_audit(Job& job, Audit& audit);
  void postpone_audit(Audit& audit, std::optional<CopyShortage> shortage) const;

  CoordinatorContext& context_;
  JobLoader& loader_;
  const Repairer& repairer_;
  const SurplusRemover& surplus_;
  std::map<std::string, Audit> audit_by_job_;
  std::set<std::string> reloaded_job_ids_;
  double scan_time_ = 0;
  double busy_start_time_ = 0;  // of the next audit, while a job runs
};

}  // namespace roundtrip
