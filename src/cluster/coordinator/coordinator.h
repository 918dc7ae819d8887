// The coordinator of one epoch: a single-threaded state machine, rebuilt from the metadata store and the
// nodes' heartbeats. See docs/cluster.md.
#pragma once

#include <set>
#include <span>

#include "cluster/coordinator/client_request_handler.h"
#include "cluster/coordinator/maintenance/garbage_collector.h"
#include "cluster/coordinator/maintenance/job_archiver.h"
#include "cluster/coordinator/maintenance/manifest_keeper.h"
#include "cluster/coordinator/maintenance/name_releaser.h"
#include "cluster/coordinator/maintenance/repair.h"
#include "cluster/coordinator/maintenance/restore_guard.h"
#include "cluster/coordinator/steps/job_runner.h"

namespace roundtrip {

// The longest time between two calls of Coordinator::advance_state.
inline constexpr double kCoordinatorTickSeconds = 0.05;

class Coordinator {
 public:
  // For `failed_predecessor`, see FencedStore. The entries are those under kNodeKeyPrefix and kJobKeyPrefix.
  // Throws kCorrupt.
  Coordinator(CoordinatorEnvironment& environment, CoordinatorTerm term,
              const std::string& failed_predecessor, unsigned copy_count,
              std::span<const KeyValue> node_entries, std::span<const KeyValue> job_entries,
              const HistoryLimits& limits = {});

  // Throws kConflict if the node belongs to another cluster or has seen a later epoch.
  HeartbeatReply handle_heartbeat(const Heartbeat& heartbeat);
  // See ClientRequestHandler.
  void handle_request(ClientRequest request, ClientCallback on_reply);
  // Call it after handle_request, after callbacks of the environment, and every kCoordinatorTickSeconds.
  void advance_state();

 private:
  void check_node_term(const Heartbeat& heartbeat);
  void ping_down_nodes();

  CoordinatorContext context_;
  JobRunner runner_{context_};
  Repairer repairer_{context_};
  JobLoader loader_{context_, runner_};
  JobArchiver archiver_{context_, repairer_};
  ArchiveAuditor auditor_{context_, loader_, repairer_};
  ManifestImporter importer_{context_, runner_};
  CompletionRegistry completions_{context_};
  RestoreGuard restore_guard_{context_, importer_, completions_};
  GarbageCollector collector_{context_, importer_, completions_};
  ManifestKeeper manifests_{context_};
  NameReleaser names_{context_};
  ClientRequestHandler requests_{context_, runner_,  repairer_,    importer_,
                                 loader_,  auditor_, completions_, restore_guard_};
  double warm_up_end_time_;
  bool has_warm_up_ended_ = false;
  // Set when the metadata is older than what a node has seen. The coordinator then changes nothing.
  std::optional<Error> halt_error_;
  double tick_time_ = 0;
  double ping_time_ = 0;
  std::set<NodeIndex> pinged_nodes_;
};

}  // namespace roundtrip
