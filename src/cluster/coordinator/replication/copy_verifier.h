// Has the other holders of a leaving node's blobs read their copies while that node still runs. An
// inventory lists a copy that was damaged since the last scrub, so the node may have the only intact one.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/context.h"

namespace roundtrip {

class CopyVerifier {
 public:
  // Selects the nodes whose blobs are verified.
  enum class LeaveReason { kDecommissioning, kDrain };

  explicit CopyVerifier(CoordinatorContext& context, LeaveReason reason = LeaveReason::kDecommissioning)
      : context_(context), reason_(reason) {}

  // Forgets the verifications so far, which may be older than a damage.
  void reset_verifications();
  // Precedes the calls of check_blob for all committed blobs.
  void start_scan();
  // Returns the leaving holders that must keep running for this blob, and queues what they wait for.
  std::vector<NodeIndex> check_blob(const std::string& id, const CatalogEntry& entry);
  void start_verifications();

 private:
  // By blob ID.
  struct NodeVerifications {
    std::deque<std::string> queued_ids;
    std::map<std::string, double> start_time_by_id;  // of the commands without a reply
    std::map<std::string, double> retry_time_by_id;
    std::set<std::string> verified_ids;
  };

  bool is_being_removed(const Member& member) const;
  bool can_start_verification(const NodeVerifications& verifications) const;
  void start_verification(NodeIndex node, const std::string& id);

  CoordinatorContext& context_;
  const LeaveReason reason_;
  std::map<NodeIndex, NodeVerifications> verifications_by_node_;
  bool has_leaving_node_ = false;
};

}  // namespace roundtrip
