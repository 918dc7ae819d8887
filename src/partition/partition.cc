#include "partition/partition.h"

#include "partition/component_edges.h"
#include "partition/piece_builder.h"
#include "partition/piece_pass.h"
#include "partition/ranking.h"
#include "partition/search_plan.h"
#include "storage/content_checksum.h"

namespace roundtrip {
namespace {

constexpr uint32_t kHeavyAccountCount = 20;
// Stream buffers, and the rounding of large arrays to huge pages.
constexpr uint64_t kFixedBytes = uint64_t{8} << 20;
// Until the sources are ranked: the source, its rank as received, and a rejection; a vertex has a row offset,
// a component ID, an out-degree, a rank, a sort key and a run.
constexpr uint64_t kRankingBytesPerEdge = 9;
constexpr uint64_t kRankingBytesPerVertex = 40;
constexpr double kProgressAfterFilter = 0.25;
constexpr double kProgressAfterRanking = 0.4;

void check_memory(const WorkerContext& context, uint64_t needed_bytes) {
  if (needed_bytes <= context.memory_bytes) return;
  throw Error(ErrorCode::kOutOfMemory, "the partition phase needs {} bytes for one worker, which has {}",
              needed_bytes, context.memory_bytes);
}

// Collective. Returns how many pieces every worker can build at a time.
uint32_t select_pieces_per_pass(WorkerContext& context, const RankedShard& shard, const GraphLayout& layout) {
  const uint64_t account_bytes = shard.shard.accounts().size() / std::max<uint64_t>(shard.ranks.size(), 1);
  const VertexCodec codec(layout.vertex_count());
  std::vector<uint64_t> totals(size_t{2} * layout.piece_count());
  const std::span<uint64_t> piece_bytes = std::span(totals).first(layout.piece_count());
  const std::span<uint64_t> neighbor_counts = std::span(totals).last(layout.piece_count());
  const Divider piece_divider(layout.piece_count());
  for (uint32_t index = 0; index < shard.ranks.size(); ++index) {
    if (shard.ranks[index] == kNoVertex) continue;
    const uint32_t piece = piece_divider.get_remainder(shard.ranks[index]);
    const uint64_t in_degree = shard.in_edges.get_degree(index);
    neighbor_counts[piece] += shard.out_degrees[index] + in_degree;
    piece_bytes[piece] +=
        PieceBuilder::estimate_vertex_bytes(shard.out_degrees[index], in_degree, codec) + 2 * account_bytes;
  }
  context.exchange.reduce_all(totals, Reduction::kSum);
  if (const uint64_t neighbor_count = std::ranges::max(neighbor_counts); neighbor_count > UINT32_MAX) {
    throw Error(ErrorCode::kOutOfMemory, "a piece has {} edges and the limit is {}; use more partitions",
                neighbor_count, UINT32_MAX);
  }

  uint64_t piece_bytes_max = 1;
  for (size_t piece = context.exchange.get_worker_index(); piece < piece_bytes.size();
       piece += context.exchange.get_worker_count()) {
    piece_bytes_max = std::max(piece_bytes_max, piece_bytes[piece]);
  }
  // A pass also orders the vertices by rank, with a 64-bit key each.
  const uint64_t used_bytes = kFixedBytes + shard.ranks.size() * sizeof(uint64_t) + shard.ranks.size_bytes() +
                              shard.out_degrees.size_bytes() + shard.in_edges.offsets.size_bytes() +
                              shard.in_edges.neighbors.size_bytes();
  check_memory(context, used_bytes + piece_bytes_max);
  return static_cast<uint32_t>(context.exchange.reduce_all(
      std::min<uint64_t>((context.memory_bytes - used_bytes) / piece_bytes_max, layout.piece_count()),
      Reduction::kMin));
}

uint64_t get_memory_bytes(const GraphPiece& piece) {
  uint64_t bytes = piece.accounts.get_memory_bytes();
  for (const PackedRows& rows : piece.rows) bytes += rows.offsets.size_bytes() + rows.neighbors.size_bytes();
  return bytes;
}

void store_piece(WorkerContext& context, const PartitionRequest& request, uint32_t index, GraphPiece piece,
                 PartitionResult& result) {
  const uint32_t piece_count = request.piece_count();
  for (uint64_t row = 0; row < piece.accounts.size() && row * piece_count + index < kHeavyAccountCount;
       ++row) {
    HeavyAccount& heavy = *result.mutable_plan()->add_heavy_accounts();
    heavy.set_vertex(static_cast<Vertex>(row * piece_count + index));
    heavy.set_account(piece.accounts[row].to_string());
    heavy.set_out_degree(piece.rows[kForward].offsets[row + 1] - piece.rows[kForward].offsets[row]);
    heavy.set_in_degree(piece.rows[kBackward].offsets[row + 1] - piece.rows[kBackward].offsets[row]);
  }
  std::vector<std::string> nodes;
  if (const auto entry = request.preferred_nodes().find(index); entry != request.preferred_nodes().end()) {
    nodes.assign(entry->second.addresses().begin(), entry->second.addresses().end());
  }
  ContentChecksumWriter writer(context.blobs.create_blob(fmt::format("piece-{}", index), nodes));
  write_graph_piece(piece, writer);
  PieceRecord& record = *result.add_pieces();
  record.set_index(index);
  record.set_memory_bytes(get_memory_bytes(piece));
  record.set_content_checksum(writer.get_checksum());
  *record.mutable_blob() = writer.finish();
}

void write_pieces(WorkerContext& context, const PartitionRequest& request, const RankedShard& shard,
                  PartitionResult& result) {
  const GraphLayout& layout = result.layout();
  const uint64_t worker_count = context.exchange.get_worker_count();
  const uint64_t pass_piece_count = worker_count * select_pieces_per_pass(context, shard, layout);
  for (uint32_t first = 0, end = 0; first < layout.piece_count(); first = end) {
    end = static_cast<uint32_t>(std::min<uint64_t>(first + pass_piece_count, layout.piece_count()));
    uint32_t index = first + context.exchange.get_worker_index();
    for (GraphPiece& piece : build_pieces(context, shard, layout, first, end)) {
      store_piece(context, request, index, std::move(piece), result);
      index += worker_count;
    }
    context.counters.progress =
        std::lerp(kProgressAfterRanking, 1.0, static_cast<double>(end) / layout.piece_count());
  }
}

}  // namespace

uint64_t estimate_partition_memory_bytes(const GraphShard& shard) {
  // The second fixed amount is for the smallest piece, with its share of the hubs.
  return 2 * kFixedBytes + kRankingBytesPerEdge * shard.edge_count() +
         kRankingBytesPerVertex * shard.account_count();
}

PartitionResult run_partition(WorkerContext& context, const PartitionRequest& request) {
  const uint64_t needed_bytes = estimate_partition_memory_bytes(request.shard());
  check_memory(context, needed_bytes);
  context.exchange.select_routes(request.estimated_edge_count());
  ComponentEdges edges(context, request, context.memory_bytes - needed_bytes);
  context.counters.progress = kProgressAfterFilter;
  const Ranking ranking = rank_vertices(context.exchange, edges.get_in_edges(), edges.get_out_degrees(),
                                        request.groups_degrees());
  edges.rank_sources(ranking.ranks, ranking.vertex_count);
  context.counters.progress = kProgressAfterRanking;

  PartitionResult result;
  GraphLayout& layout = *result.mutable_layout();
  layout.set_vertex_count(ranking.vertex_count);
  layout.set_edge_count(context.exchange.reduce_all(edges.get_in_edges().neighbors.size(), Reduction::kSum));
  layout.set_partition_count(request.partition_count());
  layout.set_piece_count(request.piece_count());
  layout.set_groups_degrees(request.groups_degrees());
  if (context.exchange.get_worker_index() == 0) {
    *result.mutable_plan() =
        plan_search(ranking.buckets, layout.edge_count(), request.range_count(), request.max_length());
  }
  write_pieces(context, request,
               {request.shard(), ranking.ranks, edges.get_in_edges(), edges.get_out_degrees()}, result);
  return result;
}

}  // namespace roundtrip
