// On a seed: runs a Coordinator during each epoch that the seed wins, on one thread, and connects it to the
// transport and the metadata store.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "base/event_queue.h"
#include "cluster/control.pb.h"
#include "cluster/node/identity/incarnation_guard.h"
#include "cluster/node/identity/rollback_guard.h"
#include "cluster/node/seed/backup_service.h"
#include "cluster/node/seed/term_watchdog.h"
#include "metadata/metadata_service.h"
#include "net/transport.h"

namespace roundtrip {

class Coordinator;

class CoordinatorHost {
 public:
  // Registers its handlers. The transport must be stopped before the host is destroyed.
  CoordinatorHost(Transport& transport, const MetadataOptions& options, unsigned copy_count,
                  std::chrono::seconds dead_timeout);
  ~CoordinatorHost();

  // Resigns, and stops the metadata members.
  void stop();
  bool is_coordinator() const;
  // Why a metadata member of this seed is not part of the quorum; empty if all are. Does not block.
  std::string get_metadata_fault() const;

 private:
  // Returns whether the coordinator has to advance its state before its next tick.
  using Event = std::function<bool(Coordinator&)>;
  class Environment;

  void handle_heartbeat(Heartbeat heartbeat, const Responder& responder);
  void run_watchdog(const std::stop_token& stop_token);
  void run_terms(const std::stop_token& stop_token);
  void refuse_until_deposed(const FencedStore& store, const std::string& reason);
  void run_term(FencedStore& store);
  // Throws kUnavailable, with the reason, unless this node is the coordinator.
  std::pair<CoordinatorTerm, std::shared_ptr<EventQueue<Event>>> get_current_term() const;

  Transport& transport_;
  const unsigned copy_count_;
  const std::chrono::seconds dead_timeout_;
  const std::vector<std::string> seeds_;
  const bool has_external_metadata_;
  mutable std::mutex mutex_;
  TermWatchdog watchdog_;
  std::unique_ptr<MetadataService> metadata_;
  FencedStore* store_ = nullptr;  // of the running term, for its events
  RollbackGuard rollback_guard_;
  IncarnationGuard incarnation_guard_{transport_};
  std::string rollback_reason_;  // set while this seed is elected and refuses to serve
  std::string stall_reason_;     // set while the coordinator's writes cannot be secured
  CoordinatorTerm term_;
  std::shared_ptr<EventQueue<Event>> events_;  // null between terms
  BackupService backup_service_{transport_, metadata_->get_election(), [this] { get_current_term(); }};
  std::jthread watchdog_thread_;
  std::jthread thread_;
};

}  // namespace roundtrip
