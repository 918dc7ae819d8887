#include "search/light/round_planner.h"

namespace roundtrip {
namespace {

// The share of the free memory that a chunk is expected to take, by the number of later rounds.
constexpr std::array kChunkShares = {0.7, 0.38, 0.2, 0.1, 0.08, 0.04};
// A chunk grows by up to this factor if that saves a round for the remainder.
constexpr double kChunkGrowthMax = 1.35;
// The reserve for completing a search is this many times its expected need.
constexpr double kReserveMargin = 3;

}  // namespace

RoundPlanner::RoundPlanner(const GraphLayout& layout, const SearchLimits& limits)
    : layout_(layout),
      limits_(limits),
      encoder_(VertexCodec(layout.vertex_count()), layout.partition_count()),
      neighbors_per_row_(static_cast<double>(layout.edge_count()) /
                         static_cast<double>(layout.vertex_count())) {}

double RoundPlanner::estimate_inner_row_bytes() const {
  return kInnerRowBytes + neighbors_per_row_ * encoder_.get_plain_encoding().bytes_per_edge;
}

size_t RoundPlanner::estimate_completion_bytes(std::span<const LightSearch> searches,
                                               unsigned round_count) const {
  double edge_count_max = 0;
  for (const LightSearch& search : searches) {
    std::array edge_counts = {static_cast<double>(search.sides[kForward].neighbor_count),
                              static_cast<double>(search.sides[kBackward].neighbor_count)};
    for (unsigned round = 0; round < round_count; ++round)
      edge_counts[edge_counts[1] < edge_counts[0] ? 1 : 0] *= std::max(neighbors_per_row_, 1.0);
    edge_count_max = std::max(edge_count_max, edge_counts[0] + edge_counts[1]);
  }
  return static_cast<size_t>(std::min(kReserveMargin * kCompletionBytesPerEdge * edge_count_max,
                                      static_cast<double>(limits_.completion_bytes_max)));
}

// For the round before the last: whether the last round is expected to extend the other side.
bool RoundPlanner::is_final_extension(const LightSearch& search) const {
  const Direction direction = search.select_side();
  return search.sides[direction].walk_count * neighbors_per_row_ >
         search.sides[get_opposite(direction)].walk_count;
}

// Of the next layer, if the other side gets `later_round_count` more, which is at most 1.
LayerSizes RoundPlanner::estimate_layer_sizes(const LightSearch& search, unsigned later_round_count) const {
  const Direction direction = search.select_side();
  const LightSearch::Side& other = search.sides[get_opposite(direction)];
  return {static_cast<double>(search.sides[direction].frontier_neighbor_count) * neighbors_per_row_,
          static_cast<double>(other.neighbor_count) +
              static_cast<double>(later_round_count * other.frontier_neighbor_count) * neighbors_per_row_};
}

// Both sides of a search have the same bit count, so it must suit the layers of the last round.
void RoundPlanner::tune_fingerprints(std::span<const LightSearch> searches, unsigned later_round_count) {
  Array<LayerSizes> last_layers;
  for (const LightSearch& search : searches) {
    if (later_round_count == 0) {
      last_layers.push_back(estimate_layer_sizes(search, 0));
    } else if (is_final_extension(search)) {
      const LayerSizes sizes = estimate_layer_sizes(search, 1);
      last_layers.push_back({sizes.other_edge_count, sizes.edge_count});
    } else {
      const LayerSizes sizes = estimate_layer_sizes(search, 0);
      last_layers.push_back({sizes.edge_count * neighbors_per_row_, sizes.other_edge_count});
    }
  }
  encoder_.tune_fingerprints(last_layers,
                             static_cast<double>(meeting_edge_count_) / static_cast<double>(edge_count_ + 1));
}

LayerEncoding RoundPlanner::select_encoding(const LightSearch& search, unsigned later_round_count) const {
  if (later_round_count == 0) {
    return encoder_.select_last_encoding(estimate_layer_sizes(search, 0),
                                         search.sides[get_opposite(search.select_side())].has_fingerprints);
  }
  if (later_round_count == 1 && is_final_extension(search))
    return encoder_.select_unfiltered_encoding(estimate_layer_sizes(search, 1));
  return encoder_.get_plain_encoding();
}

Array<LightSearch> RoundPlanner::plan_chunk(std::span<const LightSearch> searches, unsigned later_round_count,
                                            size_t free_bytes) const {
  const auto row_bytes = static_cast<double>(later_round_count == 0 ? kLastRowBytes : kInnerRowBytes);
  const double share = kChunkShares[std::min<size_t>(later_round_count, kChunkShares.size() - 1)];
  const double bytes_target =
      std::min(share * static_cast<double>(free_bytes), static_cast<double>(limits_.round_bytes_target));
  Array<LightSearch> chunk;
  size_t count_at_target = 0;
  double row_count = 0;
  double bytes = 0;
  for (LightSearch search : searches) {
    const LayerEncoding encoding = select_encoding(search, later_round_count);
    search.extended_side = search.select_side();
    search.filter_shape = encoding.filter_shape;
    LightSearch::Side& side = search.sides[search.extended_side];
    side.has_fingerprints = encoding.has_fingerprints;
    row_count += static_cast<double>(side.frontier_neighbor_count);
    bytes += static_cast<double>(side.frontier_neighbor_count) *
                 (row_bytes + neighbors_per_row_ * encoding.bytes_per_edge) +
             static_cast<double>(encoding.filter_shape.size_bytes * layout_.partition_count());
    if (row_count * row_bytes > static_cast<double>(free_bytes) / 2 ||
        (!chunk.empty() && bytes > kChunkGrowthMax * bytes_target)) {
      chunk.resize(count_at_target);
      break;
    }
    chunk.push_back(search);
    if (chunk.size() == 1 || bytes <= bytes_target) count_at_target = chunk.size();
  }
  return chunk;
}

}  // namespace roundtrip
