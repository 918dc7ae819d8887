// Compares the logged completions with the metadata. A logged job that the metadata lacks is missing until
// its manifest is read, and keeps its name meanwhile. See docs/internals/witnesses.md.
#pragma once

#include <optional>
#include <string>

#include "cluster/coordinator/context.h"
#include "cluster/witness/job_log.h"

namespace roundtrip {

struct MissingJob {
  std::string job_id;
  std::string name;  // its ID, if a complete job of the metadata has the name
};

// States the loss and its remedies.
std::string describe_missing_job(const MissingJob& job);

class CompletionRegistry {
 public:
  CompletionRegistry(CoordinatorContext& context, const JobLog& log) : context_(context), log_(log) {}

  // Whether a completion of `job` is logged that is not the one in its record.
  bool has_other_run(const Job& job) const;
  // Whether the open `job` may have been reported as complete with a run that its record lacks.
  bool has_lost_completion(const Job& job) const;
  // Names a job whose blobs may form a result that the metadata lacks, and the remedy; otherwise empty.
  // Repair does not cover those blobs before their manifest is imported.
  std::string describe_unimported_result() const;
  // By MissingJob::name. `latest` and `latest:SERIES` find one that has completed after the job that they
  // mean in the metadata. The log has no series, so the missing job may be of any.
  std::optional<MissingJob> find_missing_job(const std::string& name) const;

 private:
  using Runs = decltype(JobLog::LoggedJob::name_by_result_sequence);

  const Runs& get_runs(const std::string& job_id) const;
  const Job* find_complete_job(const std::string& name) const;
  MissingJob make_missing_job(const std::string& job_id, const Runs& runs) const;

  CoordinatorContext& context_;
  const JobLog& log_;
};

}  // namespace roundtrip
