#include "cluster/coordinator/restore/log_replicator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/witness/quorum.h"

namespace roundtrip {
namespace {

// The interval at which failed commands are repeated, and nodes that have come up are served.
constexpr double kScanSeconds = 0.25;

}  // namespace

LogReplicator::LogReplicator(CoordinatorContext& context,
                             std::function<void(const JobLogPage&)> on_entries_read)
    : context_(context), on_entries_read_(std::move(on_entries_read)) {}

void LogReplicator::add_entry(const JobLogEntry& entry) {
  if (!log_.add_entry(entry)) return;
  entries_.push_back(entry);
  required_count_by_job_[entry.job_id()] = logged_count_by_digest_[log_.get_digest()] = entries_.size();
  write_time_ = 0;
}

void LogReplicator::set_configuration(WitnessConfiguration configuration) {
  configuration_ = std::move(configuration);
  configuration_digest_ = digest_configuration(configuration_);
  std::erase_if(foreign_configurations_, [this](const WitnessConfiguration& other) {
    return is_later_configuration(configuration_, other) ||
           digest_configuration(other) == configuration_digest_;
  });
  write_time_ = 0;
}

void LogReplicator::record_configuration(NodeLog& node_log, const WitnessConfiguration& configuration) {
  const bool is_of_this_cluster = configuration.cluster_id() == context_.term.cluster_id();
  node_log.configuration_digest = is_of_this_cluster ? digest_configuration(configuration) : 0;
  if (!is_of_this_cluster) return;
  const auto is_same = [&](const WitnessConfiguration& other) {
    return digest_configuration(other) == node_log.configuration_digest;
  };
  if (!has_configuration(node_log) && !is_later_configuration(configuration_, configuration) &&
      std::ranges::none_of(foreign_configurations_, is_same)) {
    foreign_configurations_.push_back(configuration);
  }
}

void LogReplicator::record_summary(NodeIndex node, const JobLogSummary& summary) {
  NodeLog& node_log = log_by_node_[node];
  node_log = {.has_summary = true, .digest = summary.digest(), .report_count = node_log.report_count + 1};
  record_configuration(node_log, summary.configuration());
  unread_nodes_.insert(node);
  read_time_ = 0;
}

const LogReplicator::NodeLog& LogReplicator::get_node_log(NodeIndex node) const {
  static const NodeLog unreported_log;
  const auto entry = log_by_node_.find(node);
  return entry == log_by_node_.end() ? unreported_log : entry->second;
}

bool LogReplicator::has_unread_log() const {
  return std::ranges::any_of(unread_nodes_,
                             [this](NodeIndex node) { return context_.membership[node].is_up; });
}

void LogReplicator::read_logs() {
  const double now = context_.get_time_seconds();
  if (now < read_time_) return;
  read_time_ = now + kScanSeconds;
  std::set<uint64_t> requested_digests;
  std::erase_if(unread_nodes_, [&](NodeIndex node) {
    NodeLog& node_log = log_by_node_.at(node);
    const auto entry = logged_count_by_digest_.find(node_log.digest);
    if (entry == logged_count_by_digest_.end()) {
      if (node_log.is_command_running && context_.membership[node].is_up)
        requested_digests.insert(node_log.digest);
      return false;
    }
    node_log.logged_count = entry->second;
    write_time_ = 0;
    return true;
  });
  for (const NodeIndex node : unread_nodes_) {
    const NodeLog& node_log = log_by_node_.at(node);
    const Member& member = context_.membership[node];
    // A node whose disk has failed still has its log in memory.
    const bool can_answer =
        member.is_up || (!member.disk_fault.empty() && context_.membership.has_recent_heartbeat(node));
    if (!can_answer || node_log.is_command_running || requested_digests.contains(node_log.digest)) continue;
    if (member.is_up) requested_digests.insert(node_log.digest);
    read_page(node, node_log.digest, std::make_shared<JobLog>(), "");
  }
}

void LogReplicator::read_page(NodeIndex node, uint64_t digest, std::shared_ptr<JobLog> copy,
                              const std::string& last_job_id) {
  NodeLog& node_log = log_by_node_.at(node);
  node_log.is_command_running = true;
  const auto on_reply = [this, node, &node_log, digest, copy = std::move(copy),
                         report_count = node_log.report_count](const std::optional<Error>& error,
                                                               const CommandReply& reply) {
    if (node_log.report_count != report_count) return;
    node_log.is_command_running = false;
    if (error) return;
    const auto& entries = reply.job_log_page().entries();
    JobLogPage new_entries;
    for (const JobLogEntry& entry : entries) {
      copy->add_entry(entry);
      if (!log_.covers_entry(entry)) add_entry(*new_entries.add_entries() = entry);
    }
    if (!new_entries.entries().empty()) on_entries_read_(new_entries);
    if (entries.size() >= kJobLogPageEntryCountMax)
      return read_page(node, digest, copy, entries.rbegin()->job_id());
    const auto first_missing =
        std::ranges::find_if(entries_, [&](const JobLogEntry& entry) { return !copy->covers_entry(entry); });
    logged_count_by_digest_[copy->get_digest()] = first_missing - entries_.begin();
    // The two digests differ if a delayed write of an earlier coordinator has arrived since the summary.
    logged_count_by_digest_.try_emplace(digest, 0);
    read_time_ = 0;
  };
  NodeCommand command;
  command.set_read_job_log(last_job_id);
  context_.send_command(node, std::move(command), kCommandTimeoutSeconds, on_reply);
}

bool LogReplicator::needs_write(NodeIndex node) const {
  const NodeLog& node_log = log_by_node_.at(node);
  return context_.membership[node].is_up && !node_log.is_command_running && node_log.logged_count &&
         (*node_log.logged_count < entries_.size() || !has_configuration(node_log));
}

void LogReplicator::write_logs() {
  const double now = context_.get_time_seconds();
  if (now < write_time_) return;
  write_time_ = now + kScanSeconds;
  std::vector<std::pair<NodeIndex, uint64_t>> targets;  // with NodeLog::report_count
  for (auto& [node, node_log] : log_by_node_) {
    if (!needs_write(node)) continue;
    node_log.is_command_running = true;
    targets.emplace_back(node, node_log.report_count);
  }
  if (targets.empty()) return;
  const std::set<std::string> witnesses = list_witnesses(configuration_);
  std::ranges::stable_partition(targets, [&](const auto& target) {
    return witnesses.contains(context_.membership[target.first].get_address());
  });
  // No node may log a change that the metadata store can still refuse. The confirmation also keeps a deposed
  // coordinator, which may lack entries, from giving a configuration to a wiped node.
  context_.environment.confirm_writes(
      [this, targets = std::move(targets), entry_count = entries_.size(), configuration = configuration_] {
        for (const auto& [node, report_count] : targets) {
          if (log_by_node_.at(node).report_count == report_count)
            write_page(node, entry_count, configuration);
        }
      });
}

void LogReplicator::write_page(NodeIndex node, size_t entry_count,
                               const WitnessConfiguration& configuration) {
  NodeLog& node_log = log_by_node_.at(node);
  const size_t first_index = node_log.logged_count.value_or(0);
  const size_t end_index = std::min(entry_count, first_index + kJobLogPageEntryCountMax);
  NodeCommand command;
  JobLogWrite& write = *command.mutable_write_job_log();
  for (size_t index = first_index; index < end_index; ++index)
    *write.mutable_page()->add_entries() = entries_[index];
  if (end_index == entry_count) *write.mutable_configuration() = configuration;
  const auto on_reply = [this, node, &node_log, end_index, report_count = node_log.report_count](
                            const std::optional<Error>& error, const CommandReply& reply) {
    if (node_log.report_count != report_count) return;
    node_log.is_command_running = false;
    if (error) {
      const Member& member = context_.membership[node];
      if (member.is_up && std::exchange(node_log.write_error, error->what()).empty())
        spdlog::warn("job_log_not_written node={} error={:?}", member.get_address(), error->what());
      return;
    }
    node_log.write_error.clear();
    node_log.logged_count = end_index;
    record_configuration(node_log, reply.job_log_summary().configuration());
    if (needs_write(node)) write_time_ = 0;
  };
  context_.send_command(node, std::move(command), kLongCommandTimeoutSeconds, on_reply);
}

}  // namespace roundtrip
