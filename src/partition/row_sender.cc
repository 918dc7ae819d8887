#include "partition/row_sender.h"

#include "base/sort.h"
#include "graph/adjacency.h"
#include "partition/links.h"
#include "partition/row_sort.h"

namespace roundtrip {
namespace {

// The rows between two checks for cancellation.
constexpr uint32_t kCancellationRowCount = 1 << 12;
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
        const Vertex* rank = ranks.begin();
        for (const uint32_t target : targets) neighbors[row_ends[target]++] = *rank++;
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
  GraphShard shard = task.get_shard();
  *shard.mutable_accounts() = task.get_context().input_blobs.front();
  const AccountList accounts = load_accounts(task.get_context().blobs, shard);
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

class EdgeSender {
 public:
  explicit EdgeSender(const PartitionTask& task)
      : layout_(task.get_parameters().layout()),
        pieces_(layout_.piece_count()),
        out_edges_(task.open_writer(PartitionChannel::kOutEdges, layout_.piece_count())),
        in_edges_(task.open_writer(PartitionChannel::kInEdges, layout_.piece_count())),
        pending_edges_(layout_.piece_count()) {
    for (uint32_t piece = 0; piece < pending_edges_.size(); ++piece)
      pending_edges_[piece].partition = piece % layout_.partition_count();
  }

  // `target` rises from call to call. Returns the number of sources in other partitions.
  uint32_t send_out_edges(Vertex target, std::span<const Vertex> sources) {
    const Divider pieces = pieces_;
    const uint32_t partition = pending_edges_[pieces.get_remainder(target)].partition;
    PendingEdges* const pending_edges = pending_edges_.data();
    const bool sends_local_edges = !layout_.omits_local_out_edges();
    uint32_t cut_edge_count = 0;
    for (const Vertex source : sources) {
      const uint32_t piece = pieces.get_remainder(source);
      PendingEdges& edges = pending_edges[piece];
      const bool is_cut = edges.partition != partition;
      cut_edge_count += is_cut;
      const size_t position = edges.source_rows.size();
      edges.targets[position] = target;
      edges.source_rows[position] = pieces.get_quotient(source);
      edges.source_rows.resize(position + (is_cut | sends_local_edges));
      if (edges.source_rows.is_full()) [[unlikely]]
        flush_out_edges(piece);
    }
    return cut_edge_count;
  }

  void send_in_edges(Vertex target, std::span<const Vertex> sources) {
    sorted_row_.resize(sources.size());
    sort_row(sources, sorted_row_.data());
    const uint32_t piece = pieces_.get_remainder(target);
    ValueGroup& group = pending_edges_[piece].sources;
    for (std::span<const Vertex> rest = sorted_row_; !rest.empty();) {
      rest = group.append_prefix(rest);
      if (group.is_full()) flush_in_edges(piece);
    }
  }

  void finish() {
    for (uint32_t piece = 0; piece < pending_edges_.size(); ++piece) {
      PendingEdges& edges = pending_edges_[piece];
      if (!edges.source_rows.empty()) flush_out_edges(piece);
      if (!edges.sources.empty()) flush_in_edges(piece);
    }
    out_edges_.finish();
    in_edges_.finish();
  }

 private:
  struct PendingEdges {
    uint32_t partition = 0;
    ValueGroup source_rows;
    ValueGroup targets;
    ValueGroup sources;
    Vertex last_source = 0;
  };

  void flush_out_edges(uint32_t piece) {
    PendingEdges& edges = pending_edges_[piece];
    edges.targets.resize(edges.source_rows.size());
    uint8_t* record = out_edges_.reserve(piece, 2 * edges.targets.get_encoded_bytes_max());
    out_edges_.commit(piece, edges.targets.write_ascending(edges.source_rows.write_values(record)));
  }

  void flush_in_edges(uint32_t piece) {
    PendingEdges& edges = pending_edges_[piece];
    uint8_t* record = in_edges_.reserve(piece, edges.sources.get_encoded_bytes_max());
    in_edges_.commit(piece, edges.sources.write_rows(record, layout_.vertex_count(), edges.last_source));
  }

  const GraphLayout& layout_;
  Divider pieces_;
  ChunkWriter out_edges_;
  ChunkWriter in_edges_;
  std::vector<PendingEdges> pending_edges_;  // by piece
  Array<Vertex> sorted_row_;
};

}  // namespace

EdgeCounts send_rows(const PartitionTask& task) {
  const Array<uint64_t> keys = sort_by_rank(task.load_array(PartitionChannel::kRanks));
  send_vertices(task, keys);
  const Adjacency edges = receive_in_edges(task, keys);
  EdgeSender sender(task);
  uint64_t cut_edge_count = 0;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (i % kCancellationRowCount == 0) task.get_context().throw_if_cancelled();
    cut_edge_count += sender.send_out_edges(get_high_half(keys[i]), edges.get_row(i));
    sender.send_in_edges(get_high_half(keys[i]), edges.get_row(i));
  }
  sender.finish();
  EdgeCounts counts;
  counts.set_edge_count(edges.neighbors.size());
  counts.set_cut_edge_count(cut_edge_count);
  return counts;
}

}  // namespace roundtrip
