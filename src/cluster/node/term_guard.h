// The cluster to which a node belongs and the highest epoch that it has seen, kept in its data directory. The
// node obeys no other cluster and no earlier epoch. Thread-safe.
#pragma once

#include <filesystem>
#include <mutex>

#include "metadata/metadata.pb.h"

namespace roundtrip {

class TermGuard {
 public:
  // A missing or damaged file counts as a new node.
  explicit TermGuard(std::filesystem::path path);

  // Returns true if `term` is later than every term before. Throws kConflict if it is of another cluster or
  // earlier. Does not block.
  bool accept_term(const CoordinatorTerm& term);
  CoordinatorTerm get_highest_term() const;
  // Writes the highest term if it has changed; a failure is logged. For one thread.
  void save_term();

 private:
  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  CoordinatorTerm highest_term_;
  uint64_t saved_epoch_ = 0;
};

}  // namespace roundtrip
