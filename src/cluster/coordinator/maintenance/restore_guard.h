// Keeps jobs from running while the metadata may lack their completion. Such a job would run a second time,
// on the present input. See "Lost or old metadata" in docs/cluster.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/maintenance/completion_registry.h"
#include "cluster/coordinator/maintenance/manifest_importer.h"

namespace roundtrip {

// Also true if the operator has never used the override. A restore of most seeds' data directories from
// copies counts as an override.
bool has_reported_since_override(const Member& member, const CoordinatorTerm& term);
// Whether the operator has used the override, and no node's report has been recorded since.
bool is_override_new(const CoordinatorContext& context);
// Stores the record of `node` if it has none and has not reported since the override. Jobs then wait for it,
// also after a failover.
void store_unreported_node(CoordinatorContext& context, NodeIndex node);

class RestoreGuard {
 public:
  RestoreGuard(CoordinatorContext& context, const ManifestImporter& importer,
               const CompletionRegistry& completions)
      : context_(context), importer_(importer), completions_(completions) {}

  // Call it after the metadata is loaded, before the first heartbeat.
  void record_loaded_state();
  // Call it at the first heartbeat of a process, before the record of `node` is stored.
  void record_new_process(NodeIndex node);
  // Stores which nodes have reported since the operator's override, and refuses submissions until enough
  // have.
  void record_reports();
  // Returns false if the next job may run.
  bool try_stall_next_job();
  // The wait for nodes that may have the manifests of a restored cluster.
  std::optional<Stall> find_report_stall() const;

 private:
  void check_directory_ids();
  void require_all_reports();
  void store_report_epochs();
  void end_restart_wait();
  bool have_all_seeds_restarted() const;
  // Nothing unless at least `node_count_min` nodes match `is_unreported`.
  std::optional<Stall> make_report_stall(const std::function<bool(const Member&)>& is_unreported,
                                         size_t node_count_min, std::string_view cause) const;
  // Nothing unless the nodes that match `is_unreported` may hold all evidence of a completion.
  std::optional<Stall> find_holder_stall(const std::function<bool(const Member&)>& is_unreported,
                                         std::string_view cause) const;
  bool has_any_worker_reported() const;
  std::optional<Stall> find_override_stall() const;
  std::optional<Stall> find_restart_stall() const;
  std::optional<Stall> find_unlisted_node_stall() const;
  bool may_continue_second_run(const Job& job) const;
  std::optional<Stall> find_job_stall(const Job& job) const;

  CoordinatorContext& context_;
  const ManifestImporter& importer_;
  const CompletionRegistry& completions_;
  double restart_wait_end_time_ = 0;
  double override_wait_end_time_ = 0;
  int64_t restart_wait_end_unix_ms_ = 0;
  int64_t override_wait_end_unix_ms_ = 0;
  // 0 for a seed whose restart began a wait of an earlier coordinator that has not ended.
  std::map<NodeIndex, uint64_t> stored_incarnation_by_seed_;
  bool has_restart_wait_ended_ = false;
  // Every seed that has reported has a new directory ID, but they are not a majority yet.
  bool is_restore_suspected_ = false;
  std::set<std::string> loaded_job_ids_;
  std::optional<Stall> override_stall_;
  Job* stalled_job_ = nullptr;
};

}  // namespace roundtrip
