#include "results/segment_writer.h"

#include "base/compute_pool.h"

namespace roundtrip {
namespace {

constexpr size_t kHeaviestStartCount = 4;
constexpr size_t kPrefetchDistance = 16;

}  // namespace

void SegmentWriter::replace_vertices_with_indexes(CycleGraph& graph) {
  vertex_index_.reset(graph.nodes.size() + graph.groups.size());
  vertices_.clear();
  const auto replace_vertex = [this](Vertex& vertex) {
    const uint32_t index = vertex_index_.find_or_insert(vertex, static_cast<uint32_t>(vertices_.size()));
    if (index == vertices_.size()) vertices_.push_back(vertex);
    vertex = index;
  };
  for (size_t i = 0; i < graph.nodes.size(); ++i) {
    if (i + kPrefetchDistance < graph.nodes.size()) {
      vertex_index_.prefetch_slot(graph.nodes[i + kPrefetchDistance].vertex);
    }
    replace_vertex(graph.nodes[i].vertex);
  }
  for (CycleGraph::Group& group : graph.groups) {
    replace_vertex(group.start);
    replace_vertex(group.meeting);
  }
}

void SegmentWriter::record_start(Vertex start, uint64_t cycle_count) {
  if (cycle_count == 0) return;
  heaviest_starts_[start] += cycle_count;
  if (heaviest_starts_.size() <= kHeaviestStartCount) return;
  heaviest_starts_.erase(
      std::ranges::min_element(heaviest_starts_, {}, [](const auto& entry) { return entry.second; }));
}

uint64_t SegmentWriter::write_block(CycleGraph& graph) {
  if (graph.groups.empty()) return 0;
  replace_vertices_with_indexes(graph);
  resolve_accounts_(vertices_, accounts_);
  enumerator_.load_graph(graph, accounts_);
  encoder_.start_block(graph, accounts_);

  uint64_t block_cycle_count = 0;
  uint64_t start_cycle_count = 0;
  for (const CycleGraph::Group& group : graph.groups) {
    const auto [cycle_count, digest] = enumerator_.count_cycles(group);
    if (cycle_count > 0) {
      add_cycles(totals_, graph.get_cycle_length(group), cycle_count, digest);
      if (consume_block_) encoder_.add_group(group);
      block_cycle_count += cycle_count;
      start_cycle_count += cycle_count;
    }
    if (&group == &graph.groups.back() || (&group + 1)->start != group.start) {
      record_start(vertices_[group.start], std::exchange(start_cycle_count, 0));
    }
    ComputePool::run_pending_jobs();
  }
  if (const ByteSpan block = encoder_.finish_block(); !block.empty()) consume_block_(block);
  return block_cycle_count;
}

}  // namespace roundtrip
