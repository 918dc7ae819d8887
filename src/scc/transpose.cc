#include "scc/transpose.h"

#include <numeric>

#include "base/sort.h"

namespace roundtrip {
namespace {

constexpr size_t kQueueBatchBytes = size_t{256} << 10;

}  // namespace

RowBuilder::RowBuilder(SccWorker& worker, RowSelector select_row)
    : worker_(worker),
      select_row_(std::move(select_row)),
      index_codec_(worker.row_count_max),
      vertex_codec_(uint64_t{worker.row_count_max} * worker.numbering.get_shard_count()),
      degrees_(worker.row_count + 1, 0),
      queue_(worker.context, worker.memory.queue_bytes),
      round_(worker.exchange, {[this](uint32_t, ByteSpan batch) { receive_edges(batch); }}) {
  worker.context.throw_if_cancelled();
}

// A record is the row's local index, the neighbor and the group.
void RowBuilder::send_edges(std::span<const Vertex> vertices, Vertex neighbor, EdgeGroup group) {
  const VertexNumbering numbering = worker_.numbering;
  const VertexCodec index_codec = index_codec_;
  const uint64_t suffix = neighbor | uint64_t{group} << 8 * vertex_codec_.get_width();
  const size_t record_bytes = index_codec.get_width() + vertex_codec_.get_width() + sizeof(group);
  for (const Vertex vertex : vertices) {
    if (vertex == neighbor) continue;
    const uint32_t shard = numbering.get_shard(vertex);
    uint8_t* record = round_.reserve(shard, record_bytes);
    round_.commit(shard, record + record_bytes);
    store_unaligned(index_codec.store_vertex(record, numbering.get_local_index(vertex)), suffix);
    ++sent_count_;
  }
}

void RowBuilder::receive_edges(ByteSpan batch) {
  const VertexCodec index_codec = index_codec_;
  const VertexCodec vertex_codec = vertex_codec_;
  const size_t group_offset = index_codec.get_width() + vertex_codec.get_width();
  const size_t record_bytes = group_offset + sizeof(EdgeGroup);
  uint32_t* const first_pair = pairs_.extend(batch.size() / record_bytes * 2);
  uint32_t* pair = first_pair;
  for (const uint8_t* record = batch.data(); record < batch.data() + batch.size(); record += record_bytes) {
    const uint32_t index = index_codec.load_vertex(record);
    pair[0] = select_row_ ? select_row_(index, record[group_offset]) : index;
    pair[1] = vertex_codec.load_vertex(record + index_codec.get_width());
    pair += pair[0] == kNoRow ? 0 : 2;
  }
  pairs_.resize(pair - pairs_.data());
  stored_count_ += (pair - first_pair) / 2;
  for (const uint32_t* row = first_pair; row != pair; row += 2) ++degrees_[*row];
  if (pairs_.size_bytes() < kQueueBatchBytes) return;
  queue_.push_batch(as_bytes(pairs_));
  pairs_.clear();
}

Adjacency RowBuilder::finish() {
  sent_count_ = round_.finish(sent_count_);
  check_edge_capacity(worker_.memory, stored_count_, worker_.context.memory_bytes);
  // Each offset starts at the end of its row and moves back as the row fills.
  Adjacency rows{.offsets = std::move(degrees_), .neighbors = Array<Vertex>(stored_count_)};
  std::inclusive_scan(rows.offsets.begin(), rows.offsets.end(), rows.offsets.begin());
  const auto store_pairs = [&](ByteSpan pairs) {
    for (size_t offset = 0; offset < pairs.size(); offset += 2 * sizeof(uint32_t)) {
      const auto [row, neighbor] = load_unaligned<std::array<uint32_t, 2>>(&pairs[offset]);
      rows.neighbors[--rows.offsets[row]] = neighbor;
    }
  };
  store_pairs(as_bytes(pairs_));
  for (Buffer batch; queue_.try_pop_batch(batch);) {
    worker_.context.throw_if_cancelled();
    store_pairs(batch);
  }
  return rows;
}

ResidualGraph make_residual_graph(SccWorker& worker, Adjacency out_edges) {
  out_edges.compact_rows([&](uint32_t index, std::span<Vertex> row) {
    if (row.size() > 1) sort_keys(row);
    const auto distinct_end = std::unique(row.begin(), row.end());
    return std::remove(row.begin(), distinct_end, worker.get_vertex(index)) - row.begin();
  });
  RowBuilder builder(worker);
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (out_edges.get_degree(index) > 0)
      builder.send_edges(out_edges.get_row(index), worker.get_vertex(index));
  }
  ResidualGraph graph{.rows = {std::move(out_edges), builder.finish()}};
  graph.edge_count = builder.get_sent_count();
  return graph;
}

bool is_worth_rebuilding(SccWorker& worker, const ResidualGraph& graph, const Array<EdgeGroup>& groups) {
  constexpr uint64_t kEdgeCountPerRemovedEdgeMax = 16;
  uint64_t removed_count = 0;
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (groups[index] == kRemovedGroup) removed_count += graph.get_degree(index);
  }
  removed_count = worker.exchange.reduce_all(removed_count, Reduction::kSum);
  return removed_count * kEdgeCountPerRemovedEdgeMax >= graph.edge_count;
}

void rebuild_graph(SccWorker& worker, ResidualGraph& graph, const Array<EdgeGroup>& groups,
                   const std::function<void(RowBuilder&)>& send_more_edges) {
  RowBuilder builder(worker, [&](uint32_t index, EdgeGroup group) {
    return groups[index] == group ? index : RowBuilder::kNoRow;
  });
  const Adjacency& in_edges = graph.rows[kBackward];
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (in_edges.get_degree(index) == 0 || groups[index] == kRemovedGroup) continue;
    builder.send_edges(in_edges.get_row(index), worker.get_vertex(index), groups[index]);
  }
  if (send_more_edges) send_more_edges(builder);
  graph = {};
  graph = make_residual_graph(worker, builder.finish());
}

}  // namespace roundtrip
