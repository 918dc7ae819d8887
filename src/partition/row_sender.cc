#include "partition/row_sender.h"

#include "base/scatter_loop.h"
#include "base/sort.h"
#include "graph/adjacency.h"
#include "partition/links.h"
#include "partition/pair_groups.h"
#include "partition/row_sort.h"

namespace roundtrip {
namespace {

constexpr size_t kSelectedEdgeCountMax = 512;
constexpr size_t kPrefetchRowCount = 6;
constexpr size_t kVerticesPerCacheLine = 16;

// Row i has the ranks of the sources of the vertex keys[i].
Adjacency receive_in_edges(const PartitionTask& task, const Array<uint64_t>& keys) {
  Array<uint32_t> row_ends = task.load_array(PartitionChannel::kInDegrees);  // by local index
  Adjacency edges{.offsets = Array<uint32_t>(keys.size() + 1, 0)};
  for (size_t i = 0; i < keys.size(); ++i) {
    edges.offsets[i + 1] =
        edges.offsets[i] + std::exchange(row_ends[get_low_half(keys[i])], edges.offsets[i]);
  }
  edges.neighbors.reserve_for_random_access(edges.offsets.back());
  Vertex* const neighbors = edges.neighbors.extend(edges.offsets.back());
  // The groups come roughly in the order of their targets.
  size_t prefetched_count = 0;
  receive_link_values(
      task, kAllLinks, kForward,
      [&, neighbors](uint32_t, const ValueGroup& targets, const ValueGroup& ranks) {
        for (const size_t end = std::min(targets[targets.size() - 1] + kPrefetchRowCount, row_ends.size());
             prefetched_count < end; ++prefetched_count) {
          __builtin_prefetch(neighbors + row_ends[prefetched_count], 1);
          __builtin_prefetch(neighbors + row_ends[prefetched_count] + kVerticesPerCacheLine, 1);
        }
        run_scatter_loop(
            targets.size(), 1, [&targets, ends = row_ends.data()](size_t i) { return ends + targets[i]; },
            [&ranks, neighbors](size_t i, uint32_t end) { neighbors[end] = ranks[i]; });
      });
  return edges;
}

// Returns packed keys (rank, local index), ascending.
Array<uint64_t> sort_by_rank(const Array<Vertex>& ranks) {
  Array<uint64_t> keys;
  keys.reserve(ranks.size());
  for (uint32_t index = 0; index < ranks.size(); ++index) {
    if (ranks[index] != kNoVertex) keys.push_back(pack_key(ranks[index], index));
  }
  sort_keys(keys);
  return keys;
}

void send_vertices(const PartitionTask& task, const Array<uint64_t>& keys) {
  const AccountList accounts = task.load_shard_accounts();
  const Array<uint32_t> out_degrees = task.load_array(PartitionChannel::kOutDegrees);
  const Array<uint32_t> in_degrees = task.load_array(PartitionChannel::kInDegrees);
  const Divider pieces(task.get_parameters().layout().piece_count());
  ChunkWriter writer = task.open_writer(PartitionChannel::kVertices, pieces.get_divisor());
  for (size_t i = 0; i < keys.size(); ++i) {
    if (i + 2 * kPrefetchRowCount < keys.size()) {
      accounts.prefetch_account(get_low_half(keys[i + 2 * kPrefetchRowCount]));
      accounts.prefetch_text(get_low_half(keys[i + kPrefetchRowCount]));
    }
    const Vertex rank = get_high_half(keys[i]);
    const uint32_t index = get_low_half(keys[i]);
    const uint32_t piece = pieces.get_remainder(rank);
    uint8_t* record = writer.reserve(piece, 3 * kVarintBytesMax + accounts[index].get_encoded_size_max());
    for (const uint32_t value : {pieces.get_quotient(rank), out_degrees[index], in_degrees[index]}) {
      record = write_varint(record, value);
    }
    writer.commit(piece, accounts[index].write_encoded(record));
  }
  writer.finish();
}

// Returns the number of edges that are cut.
uint64_t send_out_edges(const PartitionTask& task, const Array<uint64_t>& keys, const Adjacency& edges) {
  const GraphLayout& layout = task.get_parameters().layout();
  if (layout.omits_local_out_edges() && layout.partition_count() == 1) return 0;
  ChunkWriter writer = task.open_writer(PartitionChannel::kOutEdges, layout.piece_count());
  const auto write_edges = [&](uint32_t piece, ValueGroup& source_rows, ValueGroup& targets) {
    uint8_t* record = writer.reserve(piece, 2 * targets.get_encoded_bytes_max());
    writer.commit(piece, targets.write_ascending(source_rows.write_values(record)));
  };
  PairGroups pending_edges(layout.piece_count());
  // Selecting the edges of many rows first leaves one loop that ends with each row, and no other branch.
  std::array<uint64_t, kSelectedEdgeCountMax> selected_edges;  // (source, target)
  size_t selected_count = 0;
  const auto flush_selected_edges = [&](size_t count) {
    task.get_context().throw_if_cancelled();
    const auto get_edge = [&, pieces = Divider(layout.piece_count())](size_t i) {
      const Vertex source = get_high_half(selected_edges[i]);
      return PairGroups::Pair{pieces.get_remainder(source), pieces.get_quotient(source),
                              get_low_half(selected_edges[i])};
    };
    pending_edges.add_pairs(count, get_edge, write_edges);
  };
  const Divider partitions(layout.partition_count());
  const size_t local_edge_step = layout.omits_local_out_edges() ? 0 : 1;
  uint64_t cut_edge_count = 0;
  for (size_t i = 0; i < keys.size(); ++i) {
    const Vertex target = get_high_half(keys[i]);
    const uint32_t partition = partitions.get_remainder(target);
    for (const Vertex source : edges.get_row(i)) {
      const size_t cut_edge_step = partitions.get_remainder(source) != partition;
      cut_edge_count += cut_edge_step;
      selected_edges[selected_count] = pack_key(source, target);
      selected_count += cut_edge_step | local_edge_step;
      if (selected_count == selected_edges.size()) [[unlikely]]
        flush_selected_edges(std::exchange(selected_count, 0));
    }
  }
  flush_selected_edges(selected_count);
  pending_edges.flush_all(write_edges);
  writer.finish();
  return cut_edge_count;
}

// Serves one piece after another, so that its open group stays in the cache.
void send_in_edges(const PartitionTask& task, const Array<uint64_t>& keys, const Adjacency& edges) {
  const GraphLayout& layout = task.get_parameters().layout();
  const Divider pieces(layout.piece_count());
  Array<uint64_t> rows(keys.size());  // (piece, index in `keys`)
  for (uint32_t i = 0; i < keys.size(); ++i)
    rows[i] = pack_key(pieces.get_remainder(get_high_half(keys[i])), i);
  sort_keys(rows);

  ChunkWriter writer = task.open_writer(PartitionChannel::kInEdges, layout.piece_count());
  Array<Vertex> sources;
  ValueGroup group;
  for (size_t i = 0; i < rows.size();) {
    task.get_context().throw_if_cancelled();
    const uint32_t piece = get_high_half(rows[i]);
    for (sources.clear(); i < rows.size() && get_high_half(rows[i]) == piece; ++i) {
      const Vertex* later_row =
          edges.get_row(get_low_half(rows[std::min(i + kPrefetchRowCount, rows.size() - 1)])).data();
      __builtin_prefetch(later_row);
      __builtin_prefetch(later_row + kVerticesPerCacheLine);
      const std::span<const Vertex> row = edges.get_row(get_low_half(rows[i]));
      sort_row(row, sources.extend(row.size()));
    }
    Vertex last_source = 0;
    for (std::span<const Vertex> rest = sources; !rest.empty();) {
      rest = group.append_prefix(rest);
      uint8_t* record = writer.reserve(piece, group.get_encoded_bytes_max());
      writer.commit(piece, group.write_rows(record, layout.vertex_count(), last_source));
    }
  }
  writer.finish();
}

}  // namespace

void send_ranked_vertices(const PartitionTask& task, const Array<Vertex>& ranks) {
  send_vertices(task, sort_by_rank(ranks));
}

EdgeCounts send_rows(const PartitionTask& task) {
  const Array<uint64_t> keys = sort_by_rank(task.load_array(PartitionChannel::kRanks));
  send_vertices(task, keys);
  const Adjacency edges = receive_in_edges(task, keys);
  send_in_edges(task, keys, edges);
  EdgeCounts counts;
  counts.set_edge_count(edges.neighbors.size());
  counts.set_cut_edge_count(send_out_edges(task, keys, edges));
  return counts;
}

}  // namespace roundtrip
