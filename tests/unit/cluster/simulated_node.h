// A node whose programs do no work. Start vertex v has exactly one cycle, of length 1 and with digest
// mix_bits(v). In a search of two phases, the crossing phase finds it if v is a multiple of 5.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/control.pb.h"
#include "cluster/node/execution/common_part_cache.h"
#include "cluster/node/inventory_reporter.h"
#include "cluster/witness/job_log.h"

namespace roundtrip {

inline constexpr uint32_t kSimulatedVertexCount = 2000;
inline constexpr uint64_t kSimulatedEdgeCount = 20'000'000;
inline constexpr double kSimulatedSecondsPerStart = 0.02;
inline constexpr double kSimulatedPhaseSeconds = 3;
inline constexpr double kSimulatedTaskSeconds = 0.3;

inline JobPhase get_task_phase(const RunTaskCommand& command) {
  return command.program().starts_with("ingest.") ? PHASE_INGEST : PHASE_PARTITION;
}

struct SimulatedNode {
  // Faults.
  bool is_dead = false;    // refuses connections
  bool is_silent = false;  // paused, or cut off from everyone
  bool are_heartbeats_delayed = false;
  bool is_draining = false;       // it dies when the coordinator lets it exit
  bool refuses_commands = false;  // but sends heartbeats
  std::string disk_fault;         // no copy can be read from it
  bool is_disk_full = false;
  bool is_disk_reserve_full = false;             // its job log cannot be written
  std::optional<uint64_t> available_disk_bytes;  // what it reports, also if `is_disk_full`
  std::optional<int64_t> metadata_spare_bytes;
  bool dies_before_loading = false;
  std::optional<ErrorCode> worker_error_code;  // every worker on it fails
  bool lacks_descriptors = false;
  double slowdown = 1;
  double cpu_share = 0.1;   // of the time
  double stolen_share = 0;  // of the machine's busy time
  double task_delay_seconds = 0;
  // Each task holds a compute slot for its duration, and its reply reports that.
  bool reports_task_seconds = false;
  double copy_delay_seconds = 0;
  double write_reply_delay_seconds = 0;  // after its workers or a write_blob command have stored their blobs
  std::vector<ChunkWait> chunk_waits;
  std::set<std::string> cut_peers;

  NodeInfo info;
  NodeLoad load;
  LinkLoad link_load;
  // By blob ID: for a segment, the start vertices whose cycles it holds.
  std::map<std::string, std::vector<uint32_t>> blobs;
  std::map<std::string, std::string> manifest_contents;
  // Copies that the inventory omits, but that serve a repair.
  std::map<std::string, std::vector<uint32_t>> dropped_blobs;
  // Copies that the inventory lists, but that fail when they are read.
  std::set<std::string> damaged_ids;
  double damaged_read_seconds = 0;  // until a repair from one of them fails, as for a hung file
  std::map<std::string, std::string> upload_by_prefix;
  // By run ID, and then by stage ID and task index.
  std::map<std::string, std::map<std::pair<uint64_t, uint32_t>, TaskOutcome>> outcomes_by_run;
  std::map<std::string, double> cpu_seconds_by_attempt;       // of the running search attempts
  std::map<std::string, RunWorkersCommand> syncing_attempts;  // by ID; their blobs do not exist yet
  JobLog job_log;
  WitnessConfiguration witness_configuration;
  std::shared_ptr<CommonPartCache> common_parts = std::make_shared<CommonPartCache>();
  ServingState serving;
  InventoryReporter inventory_reporter;
  uint64_t coordinator_epoch = 0;
  bool needs_full_inventory = true;

  void clear_job_log() {
    job_log = {};
    witness_configuration.Clear();
  }
  bool is_responsive() const { return !is_dead && !is_silent; }
  bool can_reach(const SimulatedNode& peer) const {
    return peer.is_responsive() && !cut_peers.contains(peer.info.address()) &&
           !peer.cut_peers.contains(info.address());
  }
};

class SimulatedNodes {
 public:
  // Without a `host`, the node's address has one of its own.
  SimulatedNode& add_node(const std::string& machine, const std::string& host = {});
  SimulatedNode& get_node(const std::string& address) { return nodes_.at(address); }
  std::map<std::string, SimulatedNode>& get_nodes() { return nodes_; }
  // With an empty disk if `is_wiped`.
  void restart_node(const std::string& address, bool is_wiped = false);

  Heartbeat make_heartbeat(SimulatedNode& node) const;
  double get_command_seconds(const SimulatedNode& node, const NodeCommand& command);
  // Applies the command's effects. Throws the error of its action.
  CommandReply execute_command(SimulatedNode& node, const NodeCommand& command);

  // Planted behavior.
  std::optional<Error> ingest_error;
  // Work fails with kOutOfMemory if it returns false. The parts are the workers of the SCC phase, and
  // otherwise shards.
  std::function<bool(JobPhase phase, uint32_t part_count)> fits_memory;
  // Changing these changes the component digest and the pieces' checksums.
  uint64_t component_digest = 1;
  uint64_t edge_digest = 1;
  uint64_t cycle_digest_offset = 0;  // added to the digest of each cycle that a search finds
  uint64_t input_bytes = 500'000'000;
  uint32_t small_input_file_count = 0;  // further files, of 100 bytes each
  size_t synced_copy_count_max = SIZE_MAX;
  bool follows_communities = false;
  std::optional<double> cut_edge_share;
  double first_start_seconds = 0;  // indivisible extra work of start vertex 0, or of each of its slices
  uint32_t first_start_slice_count = 0;
  double segment_sync_seconds = 0;  // if above 0, search workers are released before that time
  double ping_delay_seconds = 0;
  double load_delay_seconds = 0;
  uint64_t segment_bytes_per_cycle = 10;
  uint64_t first_start_segment_bytes = 0;  // added to the segment that has start vertex 0
  uint64_t graph_bytes = 100'000'000;      // of all pieces in memory
  uint64_t hub_bytes = 0;                  // added to piece 0
  // A command for which it returns true is never answered.
  std::function<bool(const NodeCommand& command)> is_command_hung;
  size_t result_padding_bytes = 0;  // added to each search result, as an unknown field
  double planned_cycle_count = kSimulatedVertexCount;
  uint64_t available_disk_bytes = uint64_t{1} << 40;

 private:
  using BlobFactory = std::function<BlobRef(std::string_view name)>;

  static double get_task_seconds(const RunTaskCommand& command);
  void run_task(SimulatedNode& node, const RunTaskCommand& command, uint64_t epoch, CommandReply& reply);
  std::optional<std::string> find_failed_source(const SimulatedNode& reader, const RunTaskCommand& command);
  std::string run_ingest_task(const RunTaskCommand& command, const BlobFactory& create_blob);
  std::string run_partition_task(const RunTaskCommand& command, const BlobFactory& create_blob);

  WorkerResult run_worker(SimulatedNode& node, const RunWorkersCommand& command,
                          const WorkerRequest& request);
  double get_search_seconds(const SearchRequest& request) const;
  void check_memory(JobPhase phase, uint32_t part_count) const;
  SearchResult search_starts(SimulatedNode& node, const RunWorkersCommand& command,
                             const WorkerRequest& request);
  BlobRef write_blob(SimulatedNode& writer, const std::string& id, const BlobPlacement& placement,
                     const std::vector<uint32_t>& starts = {});
  const SimulatedNode& find_source(const SimulatedNode& reader, const BlobRef& blob);

  std::map<std::string, SimulatedNode> nodes_;
  uint32_t partition_count_ = 1;
};

}  // namespace roundtrip
