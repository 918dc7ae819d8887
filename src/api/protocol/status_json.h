// The JobStatus and Cluster documents of docs/openapi.yaml, and the parts that other documents share.
#pragma once

#include "api/protocol/json.h"
#include "cluster/status.pb.h"

namespace roundtrip {

Json describe_job(const JobStatus& status);
Json describe_cluster(const ClusterStatus& status);
Json describe_node(const NodeStatus& node, std::string_view coordinator);

// The counts and digests of the graph, its components and the cycles in `totals`.
Json describe_answer(const JobStatus& status, const CycleTotals& totals);
// `cycle_count_by_length` has at least `max_length` elements.
Json describe_totals(const CycleTotals& totals, unsigned max_length);
Json describe_rows(const RowCounts& rows);
// Null for 0.
Json describe_time(int64_t unix_ms);

template <class Intervals>
Json describe_intervals(const Intervals& intervals) {
  Json list = Json::array();
  for (const RankInterval& interval : intervals) list.push_back({interval.first(), interval.end()});
  return list;
}

const char* get_node_state_name(NodeState state);

}  // namespace roundtrip
