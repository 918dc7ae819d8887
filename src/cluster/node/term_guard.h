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
  // Call it when a coordinator has accepted a heartbeat. Writes the highest term unless it is saved already;
  // a failure is logged. For one thread.
  void save_term();

 private:
  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  CoordinatorTerm highest_term_;
  std::atomic<bool> is_cluster_unknown_ = false;
  uint64_t disk_id_ = 0;
  uint64_t saved_epoch_ = 0;
  uint64_t failed_epoch_ = 0;  // of the last logged failure
};

}  // namespace roundtrip
