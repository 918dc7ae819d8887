// The coordinator's side of the phase.
#include <algorithm>

#include "base/divider.h"
#include "graph/vertex.h"
#include "partition/partition.h"
#include "scc/scc.h"

namespace roundtrip {
namespace {

// Below this size, a piece's blob costs more than building it in parallel saves.
constexpr uint64_t kPieceBytesMin = uint64_t{1} << 20;
// Keeps the edges of a piece well below 2^32.
constexpr uint64_t kPieceBytesMax = uint64_t{2} << 30;
// The share of a worker's memory that one piece may take, next to the shard's edges.
constexpr uint64_t kMemoryToPieceRatio = 3;
// How much more than the mean the busiest worker may build.
constexpr double kImbalanceMax = 1.2;
// Two row offsets and an account key.
constexpr uint64_t kPieceBytesPerVertex = 16;

uint32_t select_piece_count(uint64_t graph_bytes, uint64_t worker_count, const PartitionOptions& options) {
  const uint64_t piece_bytes_max =
      std::clamp(options.worker_memory_bytes / kMemoryToPieceRatio, kPieceBytesMin, kPieceBytesMax);
  const uint64_t step = options.partition_count;
  uint64_t piece_count =
      std::max<uint64_t>(divide_rounding_up(graph_bytes, piece_bytes_max * step), 1) * step;
  // Smaller pieces are better while they only fill the last, partial row of one piece per worker.
  const auto should_grow = [&] {
    const uint64_t slot_count = divide_rounding_up(piece_count, worker_count) * worker_count;
    return piece_count + step <= slot_count ||
           static_cast<double>(slot_count) > kImbalanceMax * static_cast<double>(piece_count);
  };
  while (should_grow() && graph_bytes / (piece_count + step) >= kPieceBytesMin) piece_count += step;
  return static_cast<uint32_t>(piece_count);
}

uint64_t estimate_total_vertex_bytes(std::span<const GraphShard> shards, const ComponentTotals& totals) {
  if (totals.cyclic_vertex_count() == 0) return 0;
  uint64_t account_bytes = 0;
  for (const GraphShard& shard : shards) account_bytes += shard.accounts().size();
  return totals.cyclic_vertex_count() *
         (kPieceBytesPerVertex + divide_rounding_up(account_bytes, totals.account_count()));
}

}  // namespace

uint64_t estimate_ranked_graph_bytes(std::span<const GraphShard> shards, const ComponentTotals& totals) {
  return estimate_total_vertex_bytes(shards, totals) +
         2 * totals.cyclic_edge_count() * VertexCodec(totals.cyclic_vertex_count()).get_width();
}

std::vector<PartitionRequest> plan_partition_requests(std::span<const GraphShard> shards,
                                                      std::span<const SccResult> components,
                                                      const PartitionOptions& options) {
  check_invariant(!shards.empty() && shards.size() == components.size(), "every shard has an SCC result");
  check_invariant(options.partition_count > 0, "there is at least one partition");
  const auto get_largest_size = [](const SccResult& result) {
    return result.totals().largest_component_size();
  };
  PartitionRequest common;
  common.set_partition_count(options.partition_count);
  // A PieceBuilder holds each vertex twice while it puts the accounts in rank order.
  const ComponentTotals totals = merge_scc_results(components);
  const uint64_t build_bytes =
      estimate_ranked_graph_bytes(shards, totals) + estimate_total_vertex_bytes(shards, totals);
  common.set_piece_count(options.piece_count > 0 ? options.piece_count
                                                 : select_piece_count(build_bytes, shards.size(), options));
  common.set_estimated_edge_count(totals.cyclic_edge_count());
  common.set_groups_degrees(options.groups_degrees);
  common.set_range_count(options.range_count);
  common.set_max_length(options.max_length);
  common.set_largest_component_id(
      std::ranges::max_element(components, {}, get_largest_size)->largest_component_id());

  std::vector<PartitionRequest> requests(shards.size(), common);
  for (size_t worker = 0; worker < shards.size(); ++worker) {
    *requests[worker].mutable_shard() = shards[worker];
    *requests[worker].mutable_component_ids() = components[worker].component_ids();
  }
  for (uint32_t piece = 0; piece < common.piece_count() && options.place_piece; ++piece) {
    const std::vector<std::string> nodes = options.place_piece(piece, common.piece_count());
    (*requests[piece % shards.size()].mutable_preferred_nodes())[piece].mutable_addresses()->Assign(
        nodes.begin(), nodes.end());
  }
  return requests;
}

PartitionResult merge_partition_results(std::span<const PartitionResult> results) {
  // Only worker 0 returns ranges and estimates, so merging concatenates nothing twice.
  PartitionResult merged;
  for (const PartitionResult& result : results) merged.MergeFrom(result);
  std::ranges::sort(*merged.mutable_pieces(), {}, &PieceRecord::index);
  std::ranges::sort(*merged.mutable_plan()->mutable_heavy_accounts(), {}, &HeavyAccount::vertex);
  check_invariant(static_cast<uint32_t>(merged.pieces_size()) == merged.layout().piece_count(),
                  "the results have every piece once");
  return merged;
}

}  // namespace roundtrip
