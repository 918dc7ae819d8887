// The nodes that the coordinator knows, and its failure detector. A wrong suspicion costs only time.
#pragma once

#include <cmath>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "cluster/control.pb.h"
#include "cluster/coordinator/environment.h"
#include "cluster/coordinator/membership/copyset_table.h"
#include "cluster/records.pb.h"

namespace roundtrip {

inline constexpr std::string_view kNodeKeyPrefix = "nodes/";
inline constexpr double kHeartbeatIntervalSecondsMin = 0.2;

// Whether the node has started with an empty data directory since it reported `earlier_disk_id`. Only such a
// start draws an ID, so `earlier_disk_id` may be 0.
inline bool has_replaced_disk(const NodeInfo& info, uint64_t earlier_disk_id) {
  return info.disk_id() != 0 && info.disk_id() != earlier_disk_id;
}

struct Member {
  NodeRecord record;
  // False for a node that is known only as a holder of a blob. The next coordinator may not list it.
  bool is_record_stored = false;
  // The last heartbeat to this coordinator had a disk ID. The ID in a loaded record may be outdated.
  bool has_reported_disk_id = false;
  bool was_decommissioned_in_epoch = false;
  NodeLoad load;
  LinkLoad link_load;
  ServingState serving;
  std::vector<std::string> jobs_of_dropped_copies;
  std::vector<ChunkWait> chunk_waits;
  // From the last heartbeat. A node with a disk fault is down: it gets no work, and its copies do not count.
  std::string disk_fault;
  double disk_fault_time = 0;  // of the first heartbeat that reported `disk_fault`
  std::string metadata_fault;  // see Heartbeat
  // When a call to it failed. Its heartbeats do not bring it up before it answers a ping or restarts.
  std::optional<double> unreachable_time;
  bool is_up = false;
  // The node may be up, but has not found this coordinator yet.
  bool is_awaited = true;
  // Advances whenever the node comes up, so that holders of an older value know that it was down meanwhile.
  // 0 until its first heartbeat.
  uint64_t session = 0;
  uint64_t inventory_sequence = 0;
  double heartbeat_time = 0;
  // When this coordinator last gave it a lease on a job's name.
  double lease_time = -INFINITY;
  double restart_time = -INFINITY;
  // An excluded node is up and serves its data, but gets no work.
  bool is_excluded = false;
  double exclusion_end_time = 0;
  double exclusion_seconds = 0;
  // Its process has received SIGTERM. It gets no work and no copies, but still serves its data.
  bool is_draining = false;
  // Why the node was recently slow or failed work, for operators.
  std::string warning;
  double warning_end_time = 0;

  const NodeInfo& get_info() const { return record.info(); }
  const std::string& get_address() const { return record.info().address(); }
  bool is_leaving() const { return is_draining || record.is_decommissioned(); }
  bool is_usable() const { return is_up && !is_excluded && !is_leaving(); }
};

class Membership {
 public:
  explicit Membership(CoordinatorEnvironment& environment) : environment_(environment) {}

  // `entries` has every key under kNodeKeyPrefix. Throws kCorrupt.
  void load_records(std::span<const KeyValue> entries);
  // Queues the transaction that stores Member::record.
  void store_record(NodeIndex node);

  size_t size() const { return members_.size(); }
  // Without the retired nodes, which are decommissioned and down. Intervals and timeouts grow with this
  // count.
  size_t get_active_count() const;
  const Member& operator[](NodeIndex node) const { return members_[node]; }
  Member& operator[](NodeIndex node) { return members_[node]; }
  std::optional<NodeIndex> find_node(const std::string& address) const;
  // A new node is down.
  NodeIndex find_or_add_node(const std::string& address);
  // False for a former seed, although its record says `is_metadata_member` until it reports again.
  bool is_seed(const Member& member) const;

  // Changes whenever a node comes up, goes down, or becomes usable or unusable.
  uint64_t get_version() const { return version_; }
  // Whether a write of the running job has failed for lack of disk space. Each failure changes the version,
  // so that placements are made again from the nodes' present disk space.
  bool has_disk_shortage() const { return has_disk_shortage_; }
  void set_disk_shortage(bool has_shortage) {
    has_disk_shortage_ = has_shortage;
    version_ += has_shortage;
  }
  // Ordered so that neighbors are on different machines where possible.
  std::vector<NodeIndex> list_usable_nodes() const;
  // The same, but in a large cluster without the seeds, whose cores the coordinator and etcd need.
  std::vector<NodeIndex> list_work_nodes() const;
  // It also omits the nodes with less memory than this, unless they are most.
  void set_node_memory_bytes_min(uint64_t bytes) {
    version_ += std::exchange(node_memory_bytes_min_, bytes) != bytes;
  }
  std::vector<std::string> list_addresses(std::span<const NodeIndex> nodes) const;
  std::vector<std::string> list_down_addresses() const;
  // Whether every node that is not decommissioned is usable.
  bool are_all_nodes_usable() const;
  // Whether a new coordinator need not wait for more nodes: all have reported, or nearly all have and no
  // other has followed for a heartbeat interval.
  bool have_nodes_reported() const;
  // Whether the nodes that are not decommissioned are on more than one machine.
  bool has_several_machines() const;
  // Follows the members only when it is asked for, so the nodes of a starting cluster enter it together.
  const CopysetTable& get_copysets() const;
  double get_heartbeat_interval_seconds() const;
  // Also true of a node that is down for its disk, or unreachable, as long as its process reports.
  bool has_recent_heartbeat(NodeIndex node) const;

  void record_heartbeat(NodeIndex node, const NodeInfo& info, const std::string& disk_fault = {},
                        const JoinHistory& join_history = {});
  // Until its next heartbeat.
  void mark_down(NodeIndex node, std::string_view cause);
  // For at least `seconds_min`, and twice as long as the last time if that ended recently.
  void exclude_node(NodeIndex node, double seconds_min, std::string_view cause);
  void exclude_slow_node(NodeIndex node, std::string_view cause = "it is much slower than the other nodes");
  void end_exclusion(NodeIndex node);
  // Sets Member::warning for some minutes. An exclusion does so too.
  void record_warning(NodeIndex node, std::string_view cause);
  void decommission_node(NodeIndex node);
  void set_draining(NodeIndex node, bool is_draining) {
    version_ += std::exchange(members_[node].is_draining, is_draining) != is_draining;
  }
  // Raises the silence timeout to its limit, from which it falls again. For work that one wrong suspicion
  // would restart on all nodes.
  void extend_timeout() { extra_silence_seconds_ = get_extra_silence_seconds_max(); }
  // Marks silent nodes down and ends exclusions. Call it several times a second.
  void check_timeouts();

 private:
  double get_extra_silence_seconds_max() const;
  double find_median_delay_seconds(double now) const;
  bool has_timed_out(const Member& member, double now) const;

  CoordinatorEnvironment& environment_;
  std::deque<Member> members_;
  std::unordered_map<std::string, NodeIndex> index_by_address_;
  uint64_t version_ = 1;
  uint64_t node_memory_bytes_min_ = 0;
  bool has_disk_shortage_ = false;
  double last_arrival_time_ = 0;  // of an awaited node
  double check_time_ = 0;
  double extra_silence_seconds_ = 0;
  // These caches are valid for one value of `version_` and size().
  mutable CopysetTable copysets_;
  mutable std::pair<uint64_t, size_t> copysets_version_;
  mutable size_t active_count_ = 0;
  mutable std::pair<uint64_t, size_t> active_count_version_;
};

}  // namespace roundtrip
