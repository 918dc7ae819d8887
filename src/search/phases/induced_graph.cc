#include "search/phases/induced_graph.h"

#include "search/start_range.h"

namespace roundtrip {
namespace {

// The indexes of the partition's vertices that have an edge to its first vertex, in ascending order.
Array<uint32_t> list_sources_of_first_vertex(const GraphPartition& partition) {
  Array<Vertex> neighbors;
  append_loaded_row(partition, /*piece_index=*/0, kBackward, /*row=*/0, neighbors);
  const Divider partitions(partition.layout.partition_count());
  Array<uint32_t> indexes;
  for (const Vertex neighbor : neighbors) {
    if (partitions.get_remainder(neighbor) == partition.index)
      indexes.push_back(partitions.get_quotient(neighbor));
  }
  std::ranges::reverse(indexes);
  return indexes;
}

}  // namespace

InducedGraph::InducedGraph(PartitionClient& partitions, const SearchRequest& request) : request_(request) {
  const GraphLayout& whole_layout = request.layout();
  const uint32_t partition_count = whole_layout.partition_count();
  const uint32_t home = request.task().first_start() % partition_count;
  partition_.whole = partitions.find_local_partition(home);
  if (partition_.whole == nullptr)
    throw Error(ErrorCode::kUnavailable, "the local phase needs partition {}, which is not in memory", home);

  GraphLayout& layout = partition_.layout;
  layout.set_vertex_count(divide_rounding_up(whole_layout.vertex_count() - home, partition_count));
  layout.set_edge_count(static_cast<uint64_t>(static_cast<double>(whole_layout.edge_count()) *
                                              (1 - get_cut_edge_share(whole_layout)) / partition_count));
  layout.set_partition_count(1);
  layout.set_piece_count(1);
  layout.set_groups_degrees(whole_layout.groups_degrees());
  *request_.mutable_layout() = layout;
  request_.set_concurrent_task_count(divide_rounding_up(request.concurrent_task_count(), partition_count));

  SearchTask& task = *request_.mutable_task();
  const StartRange starts{task.first_start(), task.end_start(), partition_count};
  task.set_first_start(starts.first / partition_count);
  task.set_end_start(task.first_start() + starts.get_count());
  task.clear_start_stride();
  task.clear_phase();
  partition_.pieces.resize(1);
  if (task.first_start() == 0)
    partition_.pieces[0].rows_with_vertex_zero[kForward] = list_sources_of_first_vertex(*partition_.whole);
}

void InducedGraph::restore_ranks(CycleGraph& graph) const {
  const auto restore_column = [this](Array<Vertex>& vertices) {
    for (Vertex& vertex : vertices) vertex = get_rank(vertex);
  };
  restore_column(graph.starts);
  for (auto& layers : graph.layers) {
    for (CycleGraph::Layer& layer : layers) restore_column(layer.vertices);
  }
  for (CycleGraph::PairingSet& set : graph.pairing_sets) restore_column(set.meetings);
}

void InducedGraph::restore_ranks(SearchTask& task) const {
  task.set_first_start(get_rank(task.first_start()));
  task.set_end_start(get_rank(task.end_start() - 1) + 1);
  if (!task.has_slice()) task.set_start_stride(partition_.whole->layout.partition_count());
}

}  // namespace roundtrip
