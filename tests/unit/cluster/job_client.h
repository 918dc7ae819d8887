// One job on a simulated cluster, as a client sees it. Every status is checked against the previous one.
#pragma once

#include <gtest/gtest.h>

#include "base/hash.h"
#include "unit/cluster/simulated_cluster.h"

namespace roundtrip {

class JobClient {
 public:
  explicit JobClient(SimulatedCluster& cluster, const std::string& name = "job") : cluster_(cluster) {
    spec.set_name(name);
    spec.mutable_input()->add_paths("/input.csv");
    spec.set_min_length(1);
    spec.set_max_length(6);
    spec.set_partition_count(4);
  }

  ClientReply call_action(ClientAction action, double wait_seconds = 0) {
    ClientRequest request;
    request.set_action(action);
    request.set_job_name(spec.name());
    request.set_wait_seconds(wait_seconds);
    if (action == ACTION_SUBMIT) *request.mutable_spec() = spec;
    if (action == ACTION_DELETE) request.set_job_id(fetch_status().job_id());
    return cluster_.call_coordinator(request);
  }

  JobStatus fetch_status() {
    JobStatus status = call_action(ACTION_GET_STATUS).status();
    EXPECT_GE(status.finished_range_count(), last_status_.finished_range_count());
    EXPECT_GE(status.committed_cycle_count(), last_status_.committed_cycle_count());
    EXPECT_GE(status.phase(), last_status_.phase());
    return last_status_ = status;
  }

  bool wait_until(const std::function<bool(const JobStatus&)>& condition, double timeout_seconds = 300) {
    return cluster_.run_until([&] { return condition(fetch_status()); }, timeout_seconds);
  }
  bool wait_for_state(JobState state, double timeout_seconds = 300) {
    return wait_until([state](const JobStatus& status) { return status.state() == state; }, timeout_seconds);
  }
  // Until the job is complete, and no blob of it is known to be destroyed.
  bool wait_for_intact_result() {
    return wait_until(
        [](const JobStatus& status) { return status.state() == JOB_COMPLETE && status.reason().empty(); });
  }
  // In the search, also until some ranges are finished.
  bool wait_for_phase(JobPhase phase) {
    return wait_until([phase](const JobStatus& status) {
      return status.phase() == phase && (phase != PHASE_SEARCH || status.finished_range_count() > 3);
    });
  }

  ResultSnapshot fetch_results() {
    ResultSnapshot snapshot = call_action(ACTION_GET_RESULTS).results();
    ClientRequest request;
    request.set_action(ACTION_GET_RANGES);
    request.set_job_id(snapshot.status().job_id());
    for (const FinishedRange& range : snapshot.ranges()) request.add_range_indexes(range.index());
    *snapshot.mutable_ranges() = cluster_.call_coordinator(request).results().ranges();
    return snapshot;
  }

  // Reads every segment from a listed replica, and expects each start vertex of the finished ranges once.
  void expect_exact_results() {
    const ResultSnapshot snapshot = fetch_results();
    std::multiset<uint32_t> starts;
    for (const FinishedRange& range : snapshot.ranges()) {
      for (const RangeSegment& segment : range.segments()) {
        if (segment.has_blob()) read_segment(segment.blob(), starts);
      }
    }
    std::multiset<uint32_t> expected_starts;
    uint64_t expected_digest = 0;
    for (const RankInterval& interval : snapshot.status().finished_ranges()) {
      for (uint32_t start = interval.first(); start < interval.end(); ++start) {
        expected_starts.insert(start);
        expected_digest += mix_bits(start);
      }
    }
    EXPECT_EQ(starts, expected_starts);
    EXPECT_EQ(snapshot.status().totals().digest(), expected_digest);
    EXPECT_TRUE(snapshot.status().state() != JOB_COMPLETE || starts.size() == kSimulatedVertexCount);
  }

  void expect_exact_completion() {
    ASSERT_TRUE(wait_for_state(JOB_COMPLETE)) << last_status_.DebugString();
    expect_exact_results();
  }

  JobSpec spec;

 private:
  void read_segment(const BlobRef& blob, std::multiset<uint32_t>& starts) {
    for (const std::string& address : blob.replicas()) {
      const SimulatedNode& holder = cluster_.get_node(address);
      const auto copy = holder.blobs.find(blob.id());
      if (holder.is_responsive() && copy != holder.blobs.end())
        return starts.insert(copy->second.begin(), copy->second.end());
    }
    ADD_FAILURE() << blob.id() << " has no reachable copy";
  }

  SimulatedCluster& cluster_;
  JobStatus last_status_;
};

// By blob ID: the nodes that answer and have a copy.
inline std::map<std::string, std::set<std::string>> list_copies(SimulatedCluster& cluster) {
  std::map<std::string, std::set<std::string>> nodes_by_blob;
  for (const auto& [address, node] : cluster.get_nodes()) {
    for (const auto& [id, starts] : node.blobs) {
      if (node.is_responsive()) nodes_by_blob[id].insert(address);
    }
  }
  return nodes_by_blob;
}

}  // namespace roundtrip
