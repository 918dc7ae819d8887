// Exclusions that only make a job faster: of slow nodes, and of nodes that keep restarting. They end when the
// job cannot continue without the nodes.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/coordinator/membership/membership.h"

namespace roundtrip {

class OptionalExclusions {
 public:
  enum class Duration : uint8_t {
    kOnce,        // one Membership::exclude_slow_node
    kWholeJob,    // or until the node goes down
    kUntilStable  // until the node has been up for a minute
  };

  OptionalExclusions(const CoordinatorEnvironment& environment, Membership& membership)
      : environment_(environment), membership_(membership) {}

  // Returns false, and only records the node's warning, if the running job has needed the node before.
  bool try_exclude_node(NodeIndex node, Duration duration,
                        std::string_view cause = "it is much slower than the other nodes");
  // Call it before any work is assigned.
  void renew_exclusions();
  // Makes the nodes usable for the rest of the job. Returns false if none of them is up and excluded.
  bool try_lift_exclusions();
  // The exclusions are not renewed for the next job, which can lift them.
  void end_job();

  size_t count_whole_job_exclusions() const;
  bool empty() const { return entries_.empty(); }
  bool contains(NodeIndex node) const { return entries_.contains(node); }

 private:
  struct Entry {
    Duration duration;
    std::string cause;
    uint64_t session;
    double outage_time;  // when the node was last down or had another session
  };

  const CoordinatorEnvironment& environment_;
  Membership& membership_;
  std::map<NodeIndex, Entry> entries_;
  std::set<NodeIndex> required_nodes_;
};

}  // namespace roundtrip
