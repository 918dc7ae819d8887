// Presents the subgraph that one partition induces as a graph of its own, for the local phase. That graph has
// one partition, and its vertex i is the vertex that has the index i in the home partition. Ranks keep their
// order, so a cycle keeps its start vertex. Nothing is copied: read_rows drops the other neighbors.
//
// The classes of a slice of the local phase apply to these indexes.
#pragma once

#include "results/cycle_graph.h"
#include "search/search.h"

namespace roundtrip {

class InducedGraph : public PartitionClient {
 public:
  // For a request of the local phase. Throws kUnavailable unless `partitions` has its home in memory.
  InducedGraph(PartitionClient& partitions, const SearchRequest& request);

  const GraphPartition* find_local_partition(uint32_t) override { return &partition_; }
  void query_partitions(std::span<Buffer>, std::span<Buffer>,
                        const std::function<void()>& while_waiting) override {
    while_waiting();
  }

  // The same task, as one of SEARCH_PHASE_ALL in this graph.
  const SearchRequest& get_request() const { return request_; }

  // These convert from this graph to the whole one.
  void restore_ranks(CycleGraph& graph) const;
  void restore_ranks(SearchTask& task) const;

 private:
  Vertex get_rank(Vertex index) const {
    return index * partition_.whole->layout.partition_count() + partition_.whole->index;
  }

  GraphPartition partition_;
  SearchRequest request_;
};

}  // namespace roundtrip
