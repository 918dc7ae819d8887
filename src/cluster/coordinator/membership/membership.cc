#include "cluster/coordinator/membership/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/median.h"
#include "base/random_id.h"
#include "cluster/coordinator/membership/failure_domains.h"
#include "cluster/coordinator/state/stored_record.h"

namespace roundtrip {
namespace {

// On a virtual network a heartbeat costs the coordinator's machine about 0.5 ms, and the first three phases
// wait for the busiest machine. So the interval grows early, as long as failures are still detected quickly.
constexpr double kHeartbeatsPerSecondPreferred = 100;
constexpr double kHeartbeatIntervalSecondsPreferredMax = 0.6;
constexpr double kHeartbeatsPerSecondMax = 500;
// A node is down after this long plus two heartbeat intervals without a heartbeat.
constexpr double kSilenceSeconds = 2;
// On a congested link a heartbeat may be this much later still, while other bytes from its node arrive.
constexpr double kCongestionSecondsMax = 10;
// A longer gap between two checks means that the coordinator itself did not run.
constexpr double kCheckGapSecondsMax = 1;
// When most heartbeats are late, the coordinator or the network is overloaded, and more nodes make that
// likelier. The timeout then grows by a multiple of the median delay, up to a limit per node, and shrinks
// again slowly.
constexpr double kMedianDelayFactor = 8;
constexpr double kExtraSilenceSecondsPerNode = 0.02;
constexpr double kExtraSilenceDecaySeconds = 20;
// Each usable node beyond this many takes the work from one seed, for which every round and every cell would
// wait. Adding a node therefore never reduces the nodes that work.
constexpr size_t kSharedSeedsNodeCountMax = 99;
constexpr double kUnreportedShareMax = 0.1;
constexpr double kExclusionSecondsMax = 30;
// A failure within this time after an exclusion counts as a repetition.
constexpr double kRepeatedFailureSeconds = 15;
constexpr double kRepeatedRestartSeconds = 60;
constexpr double kWarningSeconds = 300;

template <class Members>
void update_failure_domains(Members& members) {
  std::vector<NodeInfo*> nodes;
  for (Member& member : members) nodes.push_back(member.record.mutable_info());
  merge_failure_domains(nodes);
}

// Whether the disk of `info` is known to have joined after the decommissioning in `record`.
bool is_replacement(const NodeRecord& record, const NodeInfo& info, const JoinHistory& join_history) {
  if (info.has_new_disk() && !join_history.has_joined()) return true;
  if (record.decommissioning_id() != 0)
    return join_history.ended_decommissioning_id() == record.decommissioning_id();
  // A record that was made from a manifest has no incarnation, and describes no disk.
  return record.info().incarnation() != 0 && has_replaced_disk(info, record.info().disk_id());
}

}  // namespace

void Membership::load_records(std::span<const KeyValue> entries) {
  for (const KeyValue& entry : entries) {
    const auto record = parse_record<NodeRecord>(entry.key, entry.value);
    Member& member = members_[find_or_add_node(record.info().address())];
    member.record = record;
    member.is_record_stored = true;
  }
  update_failure_domains(members_);
}

void Membership::store_record(NodeIndex node) {
  Member& member = members_[node];
  member.is_record_stored = true;
  environment_.queue_transaction(Transaction().put_value(std::string(kNodeKeyPrefix) + member.get_address(),
                                                         member.record.SerializeAsString()),
                                 "node_record");
}

size_t Membership::get_active_count() const {
  if (const std::pair version(version_, size()); std::exchange(active_count_version_, version) != version) {
    active_count_ = std::ranges::count_if(
        members_, [](const Member& member) { return member.is_up || !member.record.is_decommissioned(); });
  }
  return active_count_;
}

std::optional<NodeIndex> Membership::find_node(const std::string& address) const {
  const auto entry = index_by_address_.find(address);
  return entry == index_by_address_.end() ? std::nullopt : std::optional(entry->second);
}

NodeIndex Membership::find_or_add_node(const std::string& address) {
  const auto [entry, is_new] = index_by_address_.try_emplace(address, members_.size());
  if (is_new) {
    Member& member = members_.emplace_back();
    member.record.mutable_info()->set_address(address);
    member.heartbeat_time = environment_.get_time_seconds();
  }
  return entry->second;
}

bool Membership::is_seed(const Member& member) const {
  return member.get_info().is_metadata_member() && environment_.is_in_seed_list(member.get_address());
}

std::vector<NodeIndex> Membership::list_usable_nodes() const {
  std::map<std::string_view, std::map<std::string_view, NodeIndex>> nodes_by_machine;
  for (NodeIndex node = 0; node < size(); ++node) {
    const Member& member = members_[node];
    if (member.is_usable()) nodes_by_machine[member.get_info().machine()][member.get_address()] = node;
  }
  std::vector<NodeIndex> nodes;
  while (!nodes_by_machine.empty()) {
    for (auto& [machine, local_nodes] : nodes_by_machine) {
      nodes.push_back(local_nodes.extract(local_nodes.begin()).mapped());
    }
    std::erase_if(nodes_by_machine, [](const auto& entry) { return entry.second.empty(); });
  }
  return nodes;
}

std::vector<NodeIndex> Membership::list_work_nodes() const {
  std::vector<NodeIndex> nodes = list_usable_nodes();
  const auto is_small = [this](NodeIndex node) {
    return members_[node].get_info().memory_bytes() < node_memory_bytes_min_;
  };
  if (2 * std::ranges::count_if(nodes, is_small) <= std::ssize(nodes)) std::erase_if(nodes, is_small);
  size_t surplus_count = nodes.size() - std::min(nodes.size(), kSharedSeedsNodeCountMax);
  std::erase_if(nodes, [&](NodeIndex node) {
    if (surplus_count == 0 || !members_[node].get_info().is_metadata_member()) return false;
    --surplus_count;
    return true;
  });
  return nodes;
}

std::vector<std::string> Membership::list_addresses(std::span<const NodeIndex> nodes) const {
  std::vector<std::string> addresses;
  for (const NodeIndex node : nodes) addresses.push_back(members_[node].get_address());
  return addresses;
}

std::vector<std::string> Membership::list_down_addresses() const {
  std::vector<std::string> addresses;
  for (const Member& member : members_) {
    if (!member.is_up && !member.record.is_decommissioned()) addresses.push_back(member.get_address());
  }
  return addresses;
}

bool Membership::are_all_nodes_usable() const {
  return std::ranges::all_of(
      members_, [](const Member& member) { return member.is_usable() || member.record.is_decommissioned(); });
}

bool Membership::have_nodes_reported() const {
  const auto awaited_count = static_cast<double>(std::ranges::count_if(members_, [](const Member& member) {
    return member.is_awaited && !member.record.is_decommissioned();
  }));
  const bool have_arrivals_ended =
      environment_.get_time_seconds() >= last_arrival_time_ + get_heartbeat_interval_seconds();
  return size() > 0 &&
         awaited_count <=
             (have_arrivals_ended ? kUnreportedShareMax * static_cast<double>(get_active_count()) : 0);
}

bool Membership::has_several_machines() const {
  std::string_view first_machine;
  for (const Member& member : members_) {
    const std::string& machine = member.get_info().machine();
    if (member.record.is_decommissioned() || machine.empty()) continue;
    if (first_machine.empty()) first_machine = machine;
    if (machine != first_machine) return true;
  }
  return false;
}

const CopysetTable& Membership::get_copysets() const {
  const std::pair version(version_, size());
  if (std::exchange(copysets_version_, version) != version) copysets_.update_members(*this);
  return copysets_;
}

double Membership::get_heartbeat_interval_seconds() const {
  const auto node_count = static_cast<double>(get_active_count());
  return std::max(std::clamp(node_count / kHeartbeatsPerSecondPreferred, kHeartbeatIntervalSecondsMin,
                             kHeartbeatIntervalSecondsPreferredMax),
                  node_count / kHeartbeatsPerSecondMax);
}

bool Membership::has_recent_heartbeat(NodeIndex node) const {
  return members_[node].session > 0 &&
         environment_.get_time_seconds() <
             members_[node].heartbeat_time + kSilenceSeconds + 2 * get_heartbeat_interval_seconds();
}

void Membership::record_heartbeat(NodeIndex node, const NodeInfo& info, const std::string& disk_fault,
                                  const JoinHistory& join_history) {
  Member& member = members_[node];
  member.has_reported_disk_id = info.disk_id() != 0;
  member.heartbeat_time = environment_.get_time_seconds();
  if (member.get_info().incarnation() != info.incarnation()) {
    mark_down(node, "it restarted");
    // A machine that replaces a decommissioned one may reuse its address.
    if (is_replacement(member.record, info, join_history)) member.record.set_is_decommissioned(false);
    const uint64_t earlier_disk_id = member.get_info().disk_id();
    *member.record.mutable_info() = info;
    // The node may have failed to read its ID.
    if (info.disk_id() == 0) member.record.mutable_info()->set_disk_id(earlier_disk_id);
    if (!info.machine_keys().empty()) update_failure_domains(members_);
    member.load.Clear();
    member.warning.clear();
    if (member.session > 0 &&
        member.heartbeat_time <
            std::exchange(member.restart_time, member.heartbeat_time) + kRepeatedRestartSeconds)
      record_warning(node, "its process keeps restarting; check its log");
    member.unreachable_time.reset();
    member.is_excluded = false;
    member.exclusion_seconds = 0;
  }
  if (member.unreachable_time) return;
  const bool is_healthy = disk_fault.empty();
  if (member.disk_fault.empty()) member.disk_fault_time = member.heartbeat_time;
  if (std::exchange(member.disk_fault, disk_fault) == disk_fault && member.is_up == is_healthy) return;
  member.is_up = is_healthy;
  // A running seed has an etcd member, so its status must not say that it may be turned off.
  if (info.is_metadata_member()) member.record.set_is_decommissioned(false);
  if (std::exchange(member.is_awaited, false)) last_arrival_time_ = member.heartbeat_time;
  ++member.session;
  ++version_;
  if (is_healthy) {
    spdlog::info("node_up node={}", member.get_address());
  } else {
    spdlog::error("node_down node={} cause={:?}", member.get_address(), disk_fault);
  }
}

void Membership::mark_down(NodeIndex node, std::string_view cause) {
  Member& member = members_[node];
  if (!member.is_up) return;
  member.is_up = false;
  ++version_;
  spdlog::warn("node_down node={} cause={:?}", member.get_address(), cause);
}

void Membership::exclude_node(NodeIndex node, double seconds_min, std::string_view cause) {
  Member& member = members_[node];
  const double now = environment_.get_time_seconds();
  if (member.is_excluded && member.exclusion_seconds >= seconds_min) return;
  if (now > member.exclusion_end_time + kRepeatedFailureSeconds) member.exclusion_seconds = 0;
  member.exclusion_seconds = std::clamp(2 * member.exclusion_seconds, seconds_min, kExclusionSecondsMax);
  member.exclusion_end_time = now + member.exclusion_seconds;
  member.is_excluded = true;
  record_warning(node, cause);
  ++version_;
  spdlog::warn("node_excluded node={} seconds={} cause={:?}", member.get_address(), member.exclusion_seconds,
               cause);
}

void Membership::end_exclusion(NodeIndex node) {
  members_[node].is_excluded = false;
  members_[node].exclusion_seconds = 0;
  ++version_;
}

void Membership::record_warning(NodeIndex node, std::string_view cause) {
  members_[node].warning = cause;
  members_[node].warning_end_time = environment_.get_time_seconds() + kWarningSeconds;
}

void Membership::exclude_slow_node(NodeIndex node, std::string_view cause) {
  exclude_node(node, kExclusionSecondsMax, cause);
}

void Membership::decommission_node(NodeIndex node) {
  members_[node].record.set_is_decommissioned(true);
  members_[node].was_decommissioned_in_epoch = true;
  members_[node].record.set_decommissioning_id(members_[node].has_reported_disk_id ? 0
                                                                                   : generate_random_id());
  ++version_;
  spdlog::info("node_decommissioning node={}", members_[node].get_address());
}

double Membership::get_extra_silence_seconds_max() const {
  return kExtraSilenceSecondsPerNode * static_cast<double>(get_active_count());
}

double Membership::find_median_delay_seconds(double now) const {
  std::vector<double> ages;
  for (const Member& member : members_) {
    if (member.is_up) ages.push_back(now - member.heartbeat_time);
  }
  return std::max(find_median(std::move(ages)) - get_heartbeat_interval_seconds(), 0.0);
}

bool Membership::has_timed_out(const Member& member, double now) const {
  const double overdue_seconds =
      now - member.heartbeat_time - kSilenceSeconds - 2 * get_heartbeat_interval_seconds();
  if (overdue_seconds <= 0) return false;
  const LinkStatus link = environment_.get_link_status(member.get_address());
  return link.is_peer_unreachable ||
         overdue_seconds >
             extra_silence_seconds_ + (link.silent_seconds > kSilenceSeconds ? 0 : kCongestionSecondsMax);
}

void Membership::check_timeouts() {
  const double now = environment_.get_time_seconds();
  const double gap_seconds = now - std::exchange(check_time_, now);
  const bool was_paused = gap_seconds > kCheckGapSecondsMax;
  extra_silence_seconds_ =
      std::min(std::max(extra_silence_seconds_ * std::exp(-gap_seconds / kExtraSilenceDecaySeconds),
                        kMedianDelayFactor * find_median_delay_seconds(now)),
               get_extra_silence_seconds_max());
  for (NodeIndex node = 0; node < size(); ++node) {
    Member& member = members_[node];
    // The silence before the gap still counts, or recurring gaps would hide a silent node.
    if (was_paused && member.is_up)
      member.heartbeat_time = std::min(member.heartbeat_time + gap_seconds, now);
    if (member.is_up && has_timed_out(member, now)) mark_down(node, "no heartbeat");
    if (now >= member.warning_end_time) member.warning.clear();
    if (member.is_excluded && now >= member.exclusion_end_time) {
      member.is_excluded = false;
      ++version_;
    }
  }
}

}  // namespace roundtrip
