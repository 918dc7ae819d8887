// A node whose programs do no work. Start vertex v has exactly one cycle, of length 1 and with digest
// mix_bits(v).
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/control.pb.h"

namespace roundtrip {

inline constexpr uint32_t kSimulatedVertexCount = 2000;
inline constexpr uint64_t kSimulatedEdgeCount = 20'000'000;
inline constexpr double kSimulatedSecondsPerStart = 0.02;
inline constexpr double kSimulatedPhaseSeconds = 3;

struct SimulatedNode {
  // Faults.
  bool is_dead = false;    // refuses connections
  bool is_silent = false;  // paused, or cut off from everyone
  bool is_disk_full = false;
  bool dies_before_loading = false;
  std::optional<ErrorCode> worker_error_code;  // every worker on it fails
  double slowdown = 1;
  std::set<std::string> cut_peers;

  NodeInfo info;
  NodeLoad load;
  // By blob ID: for a segment, the start vertices whose cycles it holds.
  std::map<std::string, std::vector<uint32_t>> blobs;
  std::map<std::string, std::string> manifest_contents;
  ServingState serving;
  uint64_t inventory_sequence = 0;
  std::set<std::string> reported_ids;
  bool needs_full_inventory = true;

  bool is_responsive() const { return !is_dead && !is_silent; }
  bool can_reach(const SimulatedNode& peer) const {
    return peer.is_responsive() && !cut_peers.contains(peer.info.address()) &&
           !peer.cut_peers.contains(info.address());
  }
};

class SimulatedNodes {
 public:
  SimulatedNode& add_node(const std::string& machine);
  SimulatedNode& get_node(const std::string& address) { return nodes_.at(address); }
  std::map<std::string, SimulatedNode>& get_nodes() { return nodes_; }
  // With an empty disk if `is_wiped`.
  void restart_node(const std::string& address, bool is_wiped = false);

  Heartbeat make_heartbeat(SimulatedNode& node) const;
  double get_command_seconds(const NodeCommand& command);
  // Applies the command's effects. Throws the error of its action.
  CommandReply execute_command(SimulatedNode& node, const NodeCommand& command);

  // Planted behavior.
  std::optional<Error> ingest_error;
  // A worker for which it returns false fails with kOutOfMemory.
  std::function<bool(const RunWorkersCommand&, const WorkerRequest&)> fits_memory;
  // Changing these changes the component digest and the pieces' checksums.
  uint64_t component_digest = 1;
  uint64_t edge_digest = 1;
  size_t synced_copy_count = 2;
  double ping_delay_seconds = 0;
  double load_delay_seconds = 0;
  uint64_t segment_bytes_per_cycle = 10;
  double planned_cycle_count = kSimulatedVertexCount;
  uint64_t available_disk_bytes = uint64_t{1} << 40;

 private:
  WorkerResult run_worker(SimulatedNode& node, const RunWorkersCommand& command,
                          const WorkerRequest& request);
  PartitionResult build_pieces(SimulatedNode& node, const RunWorkersCommand& command,
                               const WorkerRequest& request);
  SearchResult search_starts(SimulatedNode& node, const RunWorkersCommand& command,
                             const WorkerRequest& request);
  BlobRef write_blob(SimulatedNode& writer, const std::string& id, const std::vector<std::string>& candidates,
                     const std::vector<uint32_t>& starts = {});
  const SimulatedNode& find_source(const SimulatedNode& reader, const BlobRef& blob);

  std::map<std::string, SimulatedNode> nodes_;
  uint32_t partition_count_ = 1;
};

}  // namespace roundtrip
