// Keeps the coordinator's JobLog and the logs of all nodes equal. A node reports only a digest, and its log
// is read only if that digest is unknown, so a failover usually reads none.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "cluster/coordinator/context.h"
#include "cluster/witness/job_log.h"

namespace roundtrip {

class LogReplicator {
 public:
  // What is known about the log on a node's present disk.
  struct NodeLog {
    bool has_summary = false;
    uint64_t digest = 0;                // of its last summary
    uint64_t configuration_digest = 0;  // see digest_configuration
    // It has this many of the coordinator's first entries. Nothing until all of its entries are known.
    std::optional<size_t> logged_count;
    std::string write_error;  // of the last write; empty if that succeeded
    bool is_command_running = false;
    uint64_t report_count = 0;  // a reply that precedes the last report is ignored
  };

  // `on_entries_read` gets the entries that a node has reported and the coordinator's log has lacked.
  LogReplicator(CoordinatorContext& context, std::function<void(const JobLogPage&)> on_entries_read);

  const JobLog& get_log() const { return log_; }
  // The metadata must have the change, at least in a queued transaction.
  void add_entry(const JobLogEntry& entry);
  // The least NodeLog::logged_count that includes every entry of the job, which must have one.
  size_t get_required_count(const std::string& job_id) const { return required_count_by_job_.at(job_id); }

  const WitnessConfiguration& get_configuration() const { return configuration_; }
  // As add_entry. A node gets the configuration only together with its last missing entries.
  void set_configuration(WitnessConfiguration configuration);
  bool has_configuration(const NodeLog& node_log) const {
    return node_log.configuration_digest == configuration_digest_;
  }
  // The reported configurations that are neither the coordinator's nor earlier than it.
  const std::vector<WitnessConfiguration>& get_foreign_configurations() const {
    return foreign_configurations_;
  }

  void record_summary(NodeIndex node, const JobLogSummary& summary);
  const NodeLog& get_node_log(NodeIndex node) const;
  // Whether a node that is up has entries that the coordinator may lack.
  bool has_unread_log() const;

  void read_logs();
  // Only while the coordinator's log has every confirmed entry.
  void write_logs();

 private:
  void record_configuration(NodeLog& node_log, const WitnessConfiguration& configuration);
  void read_page(NodeIndex node, uint64_t digest, std::shared_ptr<JobLog> copy,
                 const std::string& last_job_id);
  bool needs_write(NodeIndex node) const;
  void write_page(NodeIndex node, size_t entry_count, const WitnessConfiguration& configuration);

  CoordinatorContext& context_;
  const std::function<void(const JobLogPage&)> on_entries_read_;
  JobLog log_;
  std::vector<JobLogEntry> entries_;  // in the order of their addition to `log_`
  std::unordered_map<std::string, size_t> required_count_by_job_;
  // The digests of logs that have no entry which `log_` lacks.
  std::unordered_map<uint64_t, size_t> logged_count_by_digest_ = {{0, 0}};
  WitnessConfiguration configuration_;
  uint64_t configuration_digest_ = 0;
  std::vector<WitnessConfiguration> foreign_configurations_;
  std::map<NodeIndex, NodeLog> log_by_node_;
  std::set<NodeIndex> unread_nodes_;
  double read_time_ = 0;
  double write_time_ = 0;
};

}  // namespace roundtrip
