// The cluster to which a node belongs and the highest epoch that it has seen, kept in its data directory. The
// node obeys no other cluster and no earlier epoch. Thread-safe.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "metadata/metadata.pb.h"

namespace roundtrip {

class TermGuard {
 public:
  // Only a missing file counts as a new node.
  explicit TermGuard(std::filesystem::path path);

  // Returns true if `term` is later than every term before. Throws kConflict if it is of another cluster or
  // earlier. Does not block.
  bool accept_term(const CoordinatorTerm& term);
  CoordinatorTerm get_highest_term() const;
  // True from finding the file unreadable until save_term. Only a cluster that lists the node may admit it.
  bool is_cluster_unknown() const { return is_cluster_unknown_; }
  // Drawn when the file is missing, and kept by restarts and copies of the data directory. 0 if the file was
  // damaged, or written by a release without this ID.
  uint64_t get_disk_id() const { return disk_id_; }
  // Whether the file was missing at the construction.
  bool has_new_disk() const { return has_new_disk_; }
  // Writes the ID of a new disk, without a term, unless it is saved already. Throws if that fails. Call it
  // before each heartbeat: a disk that has joined must not count as new after a restart. For one thread.
  void save_disk_id();
  // See JoinHistory. save_term writes it.
  uint64_t get_ended_decommissioning_id() const { return ended_decommissioning_id_; }
  void set_ended_decommissioning_id(uint64_t id) { ended_decommissioning_id_ = id; }
  // Call it when a coordinator has accepted a heartbeat. Writes the highest term unless it is saved already;
  // a failure is logged. For one thread.
  void save_term();

 private:
  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  CoordinatorTerm highest_term_;
  std::atomic<bool> is_cluster_unknown_ = false;
  uint64_t disk_id_ = 0;
  bool has_new_disk_ = false;
  bool is_disk_id_unsaved_ = false;
  std::atomic<uint64_t> ended_decommissioning_id_ = 0;
  uint64_t saved_decommissioning_id_ = 0;
  uint64_t saved_epoch_ = 0;
  uint64_t failed_epoch_ = 0;  // of the last logged failure
};

}  // namespace roundtrip
