// Removes the copies that a committed blob has beyond those of the ReplicationPolicy, as after a node has
// returned whose copies repair had replaced. It also returns a blob to its copyset if a write had to leave
// it.
//
// The catalog is no evidence for a deletion. Each of the three holders that remain first confirms that it has
// a synced copy, and then a write confirms the epoch. See tests/model/copy_evidence.pml.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/planning/placement.h"
#include "cluster/coordinator/scan_limiter.h"

namespace roundtrip {

class SurplusRemover {
 public:
  explicit SurplusRemover(CoordinatorContext& context) : context_(context) {}

  void remove_surplus_copies();
  // Whether a loaded job has a blob whose copies are still to change.
  bool has_surplus_copies(const std::string& job_id) const;

 private:
  struct Removal {
    std::map<NodeIndex, uint64_t> session_by_keeper;
    size_t pending_count = 0;  // of the commands of the present step
    bool has_failed = false;
  };

  // The holders that the blob should have, if those are other ones than it has.
  std::optional<std::vector<NodeIndex>> plan_keepers(const std::string& id, const CatalogEntry& entry,
                                                     const Placement& placement) const;
  void scan_catalog();
  void confirm_keepers(const std::string& id, const CatalogEntry& entry,
                       const std::vector<NodeIndex>& keepers);
  void delete_other_copies(const std::string& id);

  CoordinatorContext& context_;
  ScanLimiter scan_limiter_{context_.environment};
  uint64_t membership_version_ = 0;
  double membership_change_time_ = 0;
  std::optional<Placement> placement_;  // of the last scan
  std::deque<std::string> queued_ids_;
  std::map<std::string, Removal> removal_by_id_;
  std::map<std::string, double> retry_time_by_id_;
};

}  // namespace roundtrip
