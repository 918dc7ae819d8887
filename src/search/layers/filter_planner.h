// Chooses the Bloom filters of the other side that accompany the queries for a search's last layer. They
// affect only speed: a replica omits the neighbors that fail its filter.
//
// Every remote partition gets either a filter of the whole side or, because a community's rows mostly lead
// into the same partition, a filter of only its own vertices. One edge that leaves the start vertex's
// community carries all later layers along, so the partitions' shares of a side are very unequal. Each filter
// is therefore sized for its partition's shares of both sides. A partition that has most of the rows, as the
// home of a task that runs elsewhere does, may get a filter of the whole side while the others get their own.
#pragma once

#include "search/layers/layer_store.h"

namespace roundtrip {

class FilterPlanner {
 public:
  FilterPlanner(const GraphReader& reader, LayerStore& store);

  // For the rows of the targets of `frontier`, which have `edges_per_row` neighbors in `target_class`. Builds
  // the filters of `opposite` that minimize the bytes of the queries and answers, which may be none. They
  // are valid until `filter` is overwritten.
  void build_filters(LayerId frontier, LayerId opposite, VertexClass target_class, double edges_per_row,
                     FilterBuilder& filter);
  void clear_filters() { shared_filter_ = nullptr; }
  VertexFilter get_filter(uint32_t partition) const;

 private:
  void estimate_targets(LayerId layer, bool includes_earlier_layers, float total_count,
                        Array<float>& counts) const;

  const GraphReader& reader_;
  LayerStore& store_;
  const uint32_t partition_count_;
  const size_t remote_partition_count_;
  const float cut_edge_share_;
  const float neighbor_bytes_;

  const FilterBuilder* shared_filter_ = nullptr;
  FilterBuilder dominant_filter_;
  std::optional<uint32_t> dominant_partition_;

  // By partition.
  Array<float> row_counts_;
  Array<float> vertex_counts_;
  Array<uint32_t> word_counts_;
};

}  // namespace roundtrip
