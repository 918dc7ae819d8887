// Chooses the replica for each partition query of a node, from the routes and from how replicas have
// answered. A node prefers its own cell: the replica at the same position in every partition's list, where
// each replica occupies an interval as wide as its weight. With few
// partitions it spreads concurrent queries over further replicas, because one peer cannot fill its link. A
// replica that fails, or that loses against a hedged query, is avoided for a time that doubles while this
// repeats. One that keeps answering much later than the other partitions do yields to the next for a while.
// Thread-safe, with times passed in.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/control.pb.h"

namespace roundtrip {

class ReplicaRouter {
 public:
  explicit ReplicaRouter(std::string own_address) : own_address_(std::move(own_address)) {}

  void set_routes(const PartitionRoutes& routes);

  // The best replica that is not in `tried_nodes`. An avoided one is the last resort if `accepts_avoided`.
  // With `uses_all_replicas`, equally loaded replicas take turns, whatever their cell.
  std::optional<std::string> select_replica(uint32_t partition_index,
                                            std::span<const std::string> tried_nodes, bool accepts_avoided,
                                            double now, bool uses_all_replicas = false);
  // `byte_count` is negative once the query has ended.
  void add_outstanding_bytes(const std::string& node, ptrdiff_t byte_count);
  void record_answer(uint32_t partition_index, const std::string& node, double latency_seconds, double now);
  // `latency_ratio` compares an answer with those of the other partitions to the same fan-out.
  void record_latency_ratio(const std::string& node, double latency_ratio, double now);
  // When `node` last answered any query.
  double get_answer_time(const std::string& node);
  void avoid_replica(const std::string& node, double now);

  // The latency beyond which a query is unusually slow for this node.
  double get_hedge_delay_seconds() const;
  // Answers earn the budget for hedges, so that they add little load when every replica is slow. Each
  // partition also has a budget of its own, or the replicas of an overloaded one would get all the hedges.
  bool try_spend_hedge(uint32_t partition_index);

 private:
  struct Health {
    double avoid_end_time = 0;
    double avoid_seconds = 0;
    ptrdiff_t outstanding_bytes = 0;
    double answer_time = 0;
    double mean_latency_ratio = 1;
    double slow_end_time = 0;
  };
  using Replica = std::map<std::string, Health>::value_type*;

  const std::string own_address_;
  mutable std::mutex mutex_;
  std::map<std::string, Health> health_by_node_;
  std::vector<std::vector<Replica>> replicas_by_partition_;  // in order of preference
  double mean_latency_seconds_ = 0;
  double latency_deviation_seconds_ = 0;
  double hedge_debt_ = 0;
  std::map<uint32_t, double> hedge_debt_by_partition_;
};

}  // namespace roundtrip
