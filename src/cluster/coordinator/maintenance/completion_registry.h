// Tells every node the IDs and names of the complete jobs, and learns from the nodes of those that the
// metadata has lost. Such a job is missing until its manifest is read, and keeps its name meanwhile. See
// "Lost or old metadata" in docs/cluster.md.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/maintenance/manifest_importer.h"

namespace roundtrip {

class CompletionRegistry {
 public:
  // Call add_complete_jobs after the metadata is loaded, before the first heartbeat.
  explicit CompletionRegistry(CoordinatorContext& context) : context_(context) {}

  void add_complete_jobs();
  // `list` is the whole CompletionLog of `node`.
  void record_node_log(NodeIndex node, const CompletedJobList& list);
  void announce_jobs();
  // Whether a node has blobs of a job that is neither in the metadata nor in a node's log.
  bool has_blobs_of_unnamed_job() const;
  // Whether a node has logged a completion of `job` that is not the one in its record.
  bool has_other_run(const Job& job) const;
  // Whether ManifestImporter::is_run_damaged holds for every logged run that would replace the records of
  // `job`.
  bool are_other_runs_damaged(const Job& job, const ManifestImporter& importer) const;
  // Names a job whose blobs may form a result that the metadata lacks, and the remedy; otherwise empty.
  // Repair does not cover those blobs before their manifest is imported.
  std::string describe_unimported_result(const ManifestImporter& importer) const;
  // Null if a job of the metadata has the name. A missing job whose name is taken is found by its ID.
  const CompletedJob* find_missing_job(const std::string& name) const;

 private:
  struct NodeProgress {
    size_t logged_count = 0;  // the node needs none of this many first entries of `jobs_`
    uint64_t report_count = 0;
    bool is_command_running = false;
  };

  void add_entry(const CompletedJob& entry);
  void send_to_all_nodes();
  const std::string& get_missing_name(const CompletedJob& job) const;
  bool is_deleted(const CompletedJob& job) const;
  size_t get_first_logged_index() const;
  void send_jobs(NodeIndex node, NodeProgress& progress);

  CoordinatorContext& context_;
  std::vector<CompletedJob> jobs_;                                     // append-only
  std::map<std::string, std::set<uint64_t>> result_sequences_by_job_;  // of `jobs_`
  // Of the last completion that was announced, or will be once it is durable.
  std::pair<std::string, uint64_t> announced_run_;
  std::map<NodeIndex, NodeProgress> progress_by_node_;
  double scan_time_ = 0;
};

}  // namespace roundtrip
