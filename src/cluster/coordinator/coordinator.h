// The coordinator of one epoch: a single-threaded state machine, rebuilt from the metadata store and the
// nodes' heartbeats. See docs/internals/cluster.md.
#pragma once

#include <set>
#include <span>

#include "cluster/coordinator/client_request_handler.h"
#include "cluster/coordinator/history/job_archiver.h"
#include "cluster/coordinator/history/manifest_writer.h"
#include "cluster/coordinator/history/name_releaser.h"
#include "cluster/coordinator/index/index_keeper.h"
#include "cluster/coordinator/replication/drain_tracker.h"
#include "cluster/coordinator/replication/garbage_collector.h"
#include "cluster/coordinator/replication/repair.h"
#include "cluster/coordinator/replication/surplus_remover.h"
#include "cluster/coordinator/restore/restore_guard.h"
#include "cluster/coordinator/runner/job_runner.h"
#include "cluster/coordinator/tokens/token_registry.h"

namespace roundtrip {

// The longest time between two calls of Coordinator::advance_state.
inline constexpr double kCoordinatorTickSeconds = 0.05;

class Coordinator {
 public:
  // For `failed_predecessor`, see FencedStore. The entries are those under kNodeKeyPrefix, kJobKeyPrefix and
  // kWitnessKeyPrefix. A job with `indexed_bytes_min` of segments gets an account index. Throws kCorrupt.
  Coordinator(CoordinatorEnvironment& environment, CoordinatorTerm term,
              const std::string& failed_predecessor, unsigned copy_count,
              std::span<const KeyValue> node_entries, std::span<const KeyValue> job_entries,
              std::span<const KeyValue> witness_entries, const HistoryLimits& limits = {},
              uint64_t indexed_bytes_min = UINT64_MAX);

  // Throws kConflict if the node belongs to another cluster or has seen a later epoch.
  HeartbeatReply handle_heartbeat(const Heartbeat& heartbeat);
  // See ClientRequestHandler.
  void handle_request(ClientRequest request, ClientCallback on_reply);
  // Call it after handle_request, after callbacks of the environment, and every kCoordinatorTickSeconds.
  void advance_state();
  // For PositionLogger::set_witnesses. Nothing while this coordinator does not know the list yet.
  std::optional<std::vector<std::string>> find_position_witnesses() const;

 private:
  void check_node_term(const Heartbeat& heartbeat);
  void ping_down_nodes();

  CoordinatorContext context_;
  JobRunner runner_{context_};
  Repairer repairer_{context_};
  JobLoader loader_{context_, runner_};
  JobArchiver archiver_{context_, repairer_};
  SurplusRemover surplus_{context_};
  ArchiveAuditor auditor_{context_, loader_, repairer_, surplus_};
  DrainTracker drains_{context_, loader_, auditor_};
  ManifestImporter importer_{context_, runner_};
  WitnessQuorum witnesses_{context_, importer_};
  CompletionRegistry completions_{context_, witnesses_.get_log()};
  RestoreGuard restore_guard_{context_, importer_, completions_, witnesses_};
  GarbageCollector collector_{context_, importer_, completions_};
  ManifestWriter manifests_{context_, witnesses_};
  NameReleaser names_{context_, witnesses_};
  ClientRequestHandler requests_{context_, runner_,      repairer_,      importer_, loader_,
                                 auditor_, completions_, restore_guard_, witnesses_};
  IndexKeeper indexes_;
  TokenRegistry tokens_{context_.environment};
  double warm_up_end_time_;
  bool has_warm_up_ended_ = false;
  // Set when the metadata is older than what a node has seen. The coordinator then changes nothing.
  std::optional<Error> halt_error_;
  double tick_time_ = 0;
  double ping_time_ = 0;
  std::set<NodeIndex> pinged_nodes_;
};

}  // namespace roundtrip
