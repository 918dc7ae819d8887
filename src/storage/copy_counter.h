// Counts the copies of one blob by the rules of its BlobPlacement.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "storage/blob_access.h"
#include "storage/blob_placement.pb.h"

namespace roundtrip {

class CopyCounter {
 public:
  CopyCounter(const BlobPlacement& placement, BlobLifetime lifetime);

  size_t get_full_count() const { return full_count_; }
  size_t get_count_min() const { return count_min_; }
  bool is_seed(std::string_view node) const { return get_candidate(node).is_seed(); }

  // The failure domains of `nodes`. If `expects_worker`, seeds alone stay one short of the full count.
  size_t count_copies(std::span<const std::string_view> nodes, bool expects_worker = false) const;

 private:
  const BlobPlacement::Candidate& get_candidate(std::string_view node) const {
    return candidates_.find(node)->second;
  }

  size_t count_min_;
  size_t full_count_;
  bool needs_worker_;
  std::map<std::string, BlobPlacement::Candidate, std::less<>> candidates_;
};

}  // namespace roundtrip
