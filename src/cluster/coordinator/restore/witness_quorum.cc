#include "cluster/coordinator/restore/witness_quorum.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/hash.h"
#include "cluster/coordinator/item_list.h"
#include "cluster/coordinator/restore/witness_selection.h"
#include "metadata/term_succession.h"

namespace roundtrip {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kRecordKey = "witnesses/configuration";
constexpr uint64_t kFirstEpoch = 1;
constexpr double kJobScanSeconds = 1;
// A witness stays in the list for this long after it has gone down, so that a restart changes nothing.
constexpr double kReplacementDelaySeconds = 2;
// Every change of the list is sent to all nodes, so healthy witnesses are kept until the cluster has grown by
// this factor.
constexpr double kReselectionGrowthFactor = 1.1;

bool has_quorum_list(const WitnessConfiguration& configuration) {
  return get_write_quorum_size(configuration.list().addresses_size()) > 0;
}

JobLogEntry make_job_entry(const Job& job) {
  if (job.record.is_deleted()) return make_deletion_entry(job.get_id());
  JobLogEntry entry;
  entry.set_job_id(job.get_id());
  entry.set_name(job.get_spec().name());
  entry.set_result_sequence(job.record.result_sequence());
  return entry;
}

}  // namespace

WitnessQuorum::WitnessQuorum(CoordinatorContext& context, ManifestImporter& importer)
    : context_(context), importer_(importer), logs_(context, [this](const JobLogPage& page) {
        store_entries(page);
        import_deletions(page);
      }) {}

void WitnessQuorum::load_entries(std::span<const KeyValue> entries) {
  for (const Job* job : context_.jobs.list_deleted_jobs()) logs_.add_entry(make_job_entry(*job));
  for (const KeyValue& entry : entries) {
    if (entry.key == kRecordKey) {
      stored_record_ = parse_record<WitnessRecord>(entry.key, entry.value);
      continue;
    }
    const auto page = parse_record<JobLogPage>(entry.key, entry.value);
    for (const JobLogEntry& log_entry : page.entries()) logs_.add_entry(log_entry);
    import_deletions(page);
  }
  if (stored_record_.format_version() > kFormatVersion) {
    throw Error(ErrorCode::kCorrupt, "{} has format version {}; this program reads version {}", kRecordKey,
                stored_record_.format_version(), kFormatVersion);
  }
  if (stored_record_.configuration().cluster_id() == context_.term.cluster_id())
    logs_.set_configuration(stored_record_.configuration());
  add_ended_jobs();
}

void WitnessQuorum::import_deletions(const JobLogPage& page) {
  for (const JobLogEntry& entry : page.entries()) {
    if (entry.is_deletion()) importer_.import_deletion(entry.job_id());
  }
}

// A successor that trusts the metadata waits for no report, so the metadata must have every entry.
void WitnessQuorum::store_entries(const JobLogPage& page) {
  std::string value = page.SerializeAsString();
  std::string key = fmt::format("{}entries/{:016x}", kWitnessKeyPrefix, compute_checksum(as_bytes(value)));
  context_.environment.queue_transaction(Transaction().put_value(std::move(key), std::move(value)), "import");
}

void WitnessQuorum::add_ended_jobs() {
  for (const Job* job : context_.jobs.list_jobs()) {
    if (job->record.state() == JOB_COMPLETE || job->is_completing()) logs_.add_entry(make_job_entry(*job));
  }
}

// A restore stops every seed or uses the override. An external etcd can be restored without either, so there
// every election needs the reports, unless the list is so short that one failed witness would stop the
// cluster.
bool WitnessQuorum::has_continuous_seed() const {
  if (context_.term.epoch() >= stored_record_.epoch() + kSkippedEpochCount) return false;
  if (context_.environment.has_external_metadata() && has_quorum_list(stored_record_.configuration()))
    return false;
  const auto is_recorded = [this](uint64_t incarnation) {
    return incarnation != 0 && std::ranges::count(stored_record_.seed_incarnations(), incarnation) > 0;
  };
  if (is_recorded(context_.environment.get_incarnation())) return true;
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    const Member& member = context_.membership[node];
    if (logs_.get_node_log(node).has_summary && is_recorded(member.get_info().incarnation()) &&
        context_.membership.is_seed(member)) {
      return true;
    }
  }
  return false;
}

WitnessSet WitnessQuorum::make_default_list() const {
  WitnessSet list;
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    const Member& member = context_.membership[node];
    if (is_witness_candidate(context_.membership, member)) list.add_addresses(member.get_address());
  }
  std::sort(list.mutable_addresses()->begin(), list.mutable_addresses()->end());
  return list;
}

ReportState WitnessQuorum::get_report_state(const std::string& address) const {
  const std::optional<NodeIndex> node = context_.membership.find_node(address);
  if (!node) return ReportState::kAwaited;
  if (const LogReplicator::NodeLog& node_log = logs_.get_node_log(*node); node_log.logged_count)
    return node_log.configuration_digest == 0 ? ReportState::kWithoutConfiguration : ReportState::kFull;
  const Member& member = context_.membership[*node];
  if (member.is_up || !member.record.is_decommissioned()) return ReportState::kAwaited;
  // A restored record may have the decommissioning of an earlier machine with the address of a later witness.
  const auto has_address = [&address](const WitnessConfiguration& configuration) {
    return std::ranges::binary_search(configuration.list().addresses(), address);
  };
  const bool may_be_replaced = !member.was_decommissioned_in_epoch && !member.has_reported_disk_id &&
                               std::ranges::any_of(logs_.get_foreign_configurations(), has_address);
  return may_be_replaced ? ReportState::kAwaited : ReportState::kDecommissioned;
}

void WitnessQuorum::collect_reports() {
  logs_.read_logs();
  const std::vector<WitnessConfiguration>& foreign_configurations = logs_.get_foreign_configurations();
  // A short list does not prove that a later one has confirmed nothing.
  if ((foreign_configurations.empty() || has_quorum_list(logs_.get_configuration())) &&
      (is_current_ || has_continuous_seed())) {
    is_current_ = true;
    // A restore has abandoned these configurations.
    if (!foreign_configurations.empty()) propose_list(logs_.get_configuration().list());
    return;
  }
  MergedReports merged = merge_reports(logs_.get_configuration(), foreign_configurations, make_default_list(),
                                       std::bind_front(&WitnessQuorum::get_report_state, this));
  awaited_addresses_ = std::move(merged.awaited_addresses);
  is_current_ = awaited_addresses_.empty();
  // Nothing was confirmed before the first epoch, so the default list is not kept. It has the nodes that
  // joined first, and the loss of one failure domain could leave it without a write quorum.
  if (is_current_ && context_.term.epoch() > kFirstEpoch)
    change_configuration(std::move(merged.configuration));
}

std::optional<Stall> WitnessQuorum::find_report_stall() const {
  if (is_current_) return std::nullopt;
  return Stall{
      .reason = fmt::format("the metadata may have been restored, and too few witnesses have reported "
                            "since: start or decommission {}",
                            format_items(awaited_addresses_)),
      .missing_nodes = awaited_addresses_};
}

void WitnessQuorum::add_awaited_members() {
  if (is_current_) return;
  for (const std::string& address : awaited_addresses_) context_.membership.find_or_add_node(address);
}

WriteStateGetter WitnessQuorum::make_write_state_getter(size_t entry_count) const {
  return [this, entry_count](const std::string& address) {
    const std::optional<NodeIndex> node = context_.membership.find_node(address);
    if (!node) return WriteState::kUnavailable;
    const Member& member = context_.membership[*node];
    const LogReplicator::NodeLog& node_log = logs_.get_node_log(*node);
    if (node_log.logged_count >= entry_count && logs_.has_configuration(node_log)) return WriteState::kLogged;
    if (member.is_up && node_log.write_error.empty()) return WriteState::kPending;
    return member.record.is_decommissioned() ? WriteState::kDecommissioned : WriteState::kUnavailable;
  };
}

bool WitnessQuorum::try_confirm_job(const Job& job) {
  logs_.add_entry(make_job_entry(job));
  return is_current_ && has_write_quorum(logs_.get_configuration(),
                                         make_write_state_getter(logs_.get_required_count(job.get_id())));
}

std::optional<Stall> WitnessQuorum::find_write_stall(bool includes_failed_writes) const {
  const Membership& membership = context_.membership;
  const WriteStateGetter get_state = make_write_state_getter(SIZE_MAX);
  std::string write_error;
  const std::set<std::string> addresses =
      list_blocking_witnesses(logs_.get_configuration(), [&](const std::string& address) {
        const WriteState state = get_state(address);
        const std::optional<NodeIndex> node = membership.find_node(address);
        if (state != WriteState::kUnavailable || !node || !membership[*node].is_up) return state;
        if (!includes_failed_writes) return WriteState::kPending;
        write_error = fmt::format(" ({}: {})", address, logs_.get_node_log(*node).write_error);
        return state;
      });
  if (addresses.empty()) return std::nullopt;
  return Stall{.reason = fmt::format(
                   "too few witnesses can log a completion or a deletion: start or decommission {}{}",
                   format_items(addresses), write_error),
               .missing_nodes = addresses};
}

void WitnessQuorum::advance_writes() {
  if (!is_current_) return;
  const double now = context_.get_time_seconds();
  if (now >= job_scan_time_) {
    job_scan_time_ = now + kJobScanSeconds;
    add_ended_jobs();
  }
  const uint64_t membership_version = context_.membership.get_version();
  if (std::exchange(stored_membership_version_, membership_version) != membership_version) store_record();
  // A node gets a configuration only together with all earlier entries.
  const WitnessConfiguration& configuration = logs_.get_configuration();
  if (!is_final(configuration) && has_write_quorum(configuration, make_write_state_getter(0))) {
    WitnessConfiguration final_configuration = configuration;
    final_configuration.clear_previous_lists();
    former_witnesses_ = list_witnesses(configuration);
    spdlog::info("witnesses_changed nodes={}", fmt::join(final_configuration.list().addresses(), ","));
    change_configuration(std::move(final_configuration));
  }
  if (now >= selection_time_) {
    selection_time_ = now + context_.membership.get_heartbeat_interval_seconds();
    update_list();
  }
  logs_.write_logs();
}

// The whole cluster may then be stopping. A list that shrank meanwhile would make its start depend on few
// nodes.
bool WitnessQuorum::is_any_seed_draining() const {
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    const Member& member = context_.membership[node];
    if (member.is_up && member.is_draining && context_.membership.is_seed(member)) return true;
  }
  return false;
}

bool WitnessQuorum::has_failed_witness() const {
  const WitnessConfiguration& configuration = logs_.get_configuration();
  if (is_final(configuration) && !has_quorum_list(configuration)) return false;
  const WriteStateGetter get_state = make_write_state_getter(SIZE_MAX);
  return std::ranges::any_of(list_witnesses(configuration), [&](const std::string& address) {
    return get_state(address) == WriteState::kUnavailable;
  });
}

std::set<std::string> WitnessQuorum::list_required_addresses() const {
  if (!is_current_ || is_any_seed_draining() || find_write_stall(/*includes_failed_writes=*/true)) return {};
  const WitnessConfiguration& configuration = logs_.get_configuration();
  std::set<std::string> addresses = list_witnesses(configuration);
  const WriteStateGetter get_state = make_write_state_getter(0);
  const auto is_pending = [&](const std::string& address) {
    return get_state(address) == WriteState::kPending;
  };
  if (std::ranges::any_of(addresses, is_pending))
    addresses.insert(former_witnesses_.begin(), former_witnesses_.end());
  return addresses;
}

bool WitnessQuorum::is_replacing_node(NodeIndex node) const {
  const Member& member = context_.membership[node];
  const WitnessConfiguration& configuration = logs_.get_configuration();
  return member.is_draining && is_current_ && (!is_final(configuration) || has_quorum_list(configuration)) &&
         list_witnesses(configuration).contains(member.get_address()) && !is_any_seed_draining() &&
         !find_write_stall(/*includes_failed_writes=*/true);
}

void WitnessQuorum::update_list() {
  if (is_any_seed_draining()) return;
  const Membership& membership = context_.membership;
  const double now = context_.get_time_seconds();
  const WitnessSet& current_list = logs_.get_configuration().list();
  const auto is_witness = [&](const std::string& address) {
    return std::ranges::binary_search(current_list.addresses(), address);
  };
  std::erase_if(healthy_time_by_address_, [&](const auto& entry) { return !is_witness(entry.first); });
  std::vector<NodeIndex> healthy_nodes;
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    const Member& member = membership[node];
    bool is_healthy = member.is_up && logs_.get_node_log(node).write_error.empty();
    if (is_witness(member.get_address())) {
      double& healthy_time = healthy_time_by_address_.try_emplace(member.get_address(), now).first->second;
      if (is_healthy) healthy_time = now;
      is_healthy = now < healthy_time + kReplacementDelaySeconds && member.disk_fault.empty();
    }
    if (is_healthy && !member.is_draining && is_witness_candidate(membership, member))
      healthy_nodes.push_back(node);
  }
  if (!selection_node_count_) selection_node_count_ = make_default_list().addresses_size();
  const bool has_grown = static_cast<double>(healthy_nodes.size()) >
                         kReselectionGrowthFactor * static_cast<double>(*selection_node_count_);
  WitnessSet list = select_witnesses(membership, healthy_nodes, current_list, /*keeps_witnesses=*/!has_grown);
  const bool is_unchanged = std::ranges::equal(list.addresses(), current_list.addresses());
  if (find_write_stall(/*includes_failed_writes=*/true)) return;
  if (has_grown || !is_unchanged) selection_node_count_ = healthy_nodes.size();
  if (!is_unchanged) propose_list(std::move(list));
}

void WitnessQuorum::propose_list(WitnessSet list) {
  WitnessConfiguration configuration = logs_.get_configuration();
  // The list of a joint configuration has confirmed nothing alone, so it is simply replaced.
  if (is_final(configuration)) *configuration.add_previous_lists() = configuration.list();
  *configuration.mutable_list() = std::move(list);
  uint64_t version = configuration.version();
  for (const WitnessConfiguration& foreign : logs_.get_foreign_configurations())
    version = std::max(version, foreign.version());
  // The clock makes it unlikely that a configuration which a restore has abandoned looks later than this one.
  configuration.set_version(
      std::max(version + 1, static_cast<uint64_t>(context_.environment.get_unix_time_ms())));
  change_configuration(std::move(configuration));
}

void WitnessQuorum::change_configuration(WitnessConfiguration configuration) {
  configuration.set_cluster_id(context_.term.cluster_id());
  logs_.set_configuration(std::move(configuration));
  store_record();
}

void WitnessQuorum::store_record() {
  WitnessRecord record;
  record.set_format_version(kFormatVersion);
  *record.mutable_configuration() = logs_.get_configuration();
  record.set_epoch(context_.term.epoch());
  record.add_seed_incarnations(context_.environment.get_incarnation());
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    const Member& member = context_.membership[node];
    if (context_.membership.is_seed(member)) record.add_seed_incarnations(member.get_info().incarnation());
  }
  std::string value = record.SerializeAsString();
  if (value == stored_record_.SerializeAsString()) return;
  stored_record_ = std::move(record);
  context_.environment.queue_transaction(Transaction().put_value(std::string(kRecordKey), std::move(value)),
                                         "witness_record");
}

}  // namespace roundtrip
