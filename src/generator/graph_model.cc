#include "generator/graph_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/error.h"
#include "base/hash.h"

namespace roundtrip {
namespace {

// Keeps rank * multiplier + offset within 64 bits.
constexpr uint64_t kVertexCountMax = uint64_t{1} << 32;
// Keeps the sum of the three edge counts, times the number of random streams, within 64 bits.
constexpr uint64_t kEdgeCountMax = uint64_t{1} << 48;
constexpr uint64_t kGoldenRatioBits = 0x9E3779B97F4A7C15;

void check_fraction(const char* name, double value) {
  if (!(value >= 0 && value <= 1)) {
    throw Error(ErrorCode::kInvalidInput, "{} must be between 0 and 1, got {}", name, value);
  }
}

const GraphModelOptions& check_options(const GraphModelOptions& options) {
  if (options.vertex_count == 0 || options.vertex_count > kVertexCountMax) {
    throw Error(ErrorCode::kInvalidInput, "vertex count must be between 1 and {}, got {}", kVertexCountMax,
                options.vertex_count);
  }
  const uint64_t largest = std::max({options.edge_count, options.hub_out_degree, options.hub_in_degree});
  if (largest > kEdgeCountMax) {
    throw Error(ErrorCode::kInvalidInput, "edge count and hub degrees must be at most {}, got {}",
                kEdgeCountMax, largest);
  }
  if (!(options.exponent > 2) || std::isinf(options.exponent)) {
    throw Error(ErrorCode::kInvalidInput, "exponent must be finite and greater than 2, got {}",
                options.exponent);
  }
  check_fraction("correlation", options.correlation);
  check_fraction("reciprocity", options.reciprocity);
  return options;
}

}  // namespace

// The vertex of rank r has the weight (r + 1)^(-1 / (exponent - 1)). The weight of the ranks below r is
// then proportional to (r + 1)^weight_power_ - 1, which draw_vertex inverts.
GraphModel::GraphModel(const GraphModelOptions& options)
    : options_(check_options(options)),
      weight_power_(1 - 1 / (options.exponent - 1)),
      weight_total_(std::pow(static_cast<double>(options.vertex_count) + 1, weight_power_) - 1),
      source_ranking_(draw_ranking(0)),
      target_ranking_(draw_ranking(1)) {}

uint64_t GraphModel::get_edge_count() const {
  return options_.edge_count + options_.hub_out_degree + options_.hub_in_degree;
}

GeneratedEdge GraphModel::draw_edge(uint64_t index) const {
  if (index >= options_.edge_count) {
    const uint64_t hub = options_.vertex_count;
    const uint64_t neighbor = select_bucket(draw_bits(Stream::kHub, index), options_.vertex_count);
    return index - options_.edge_count < options_.hub_out_degree ? GeneratedEdge{hub, neighbor}
                                                                 : GeneratedEdge{neighbor, hub};
  }
  if (index % 2 == 1 && draw_fraction(Stream::kReciprocity, index) < options_.reciprocity) {
    const GeneratedEdge previous = draw_power_law_edge(index - 1);
    return {previous.target, previous.source};
  }
  return draw_power_law_edge(index);
}

uint64_t GraphModel::draw_bits(Stream stream, uint64_t index) const {
  const uint64_t counter = index * static_cast<uint64_t>(Stream::kCount) + static_cast<uint64_t>(stream);
  return mix_bits(mix_bits(options_.seed) + (counter + 1) * kGoldenRatioBits);
}

double GraphModel::draw_fraction(Stream stream, uint64_t index) const {
  return static_cast<double>(draw_bits(stream, index) >> 11) * 0x1p-53;
}

GraphModel::Ranking GraphModel::draw_ranking(uint64_t index) const {
  uint64_t multiplier = select_bucket(draw_bits(Stream::kRanking, 2 * index), options_.vertex_count);
  // Ends at vertex_count - 1 at the latest.
  while (std::gcd(multiplier, options_.vertex_count) != 1) ++multiplier;
  return {multiplier, select_bucket(draw_bits(Stream::kRanking, 2 * index + 1), options_.vertex_count)};
}

uint64_t GraphModel::draw_vertex(const Ranking& ranking, Stream stream, uint64_t index) const {
  const double position = std::pow(1 + draw_fraction(stream, index) * weight_total_, 1 / weight_power_);
  const uint64_t rank = std::min(static_cast<uint64_t>(position) - 1, options_.vertex_count - 1);
  return (rank * ranking.multiplier + ranking.offset) % options_.vertex_count;
}

GeneratedEdge GraphModel::draw_power_law_edge(uint64_t index) const {
  const bool is_correlated = draw_fraction(Stream::kCorrelation, index) < options_.correlation;
  return {draw_vertex(source_ranking_, Stream::kSource, index),
          draw_vertex(is_correlated ? source_ranking_ : target_ranking_, Stream::kTarget, index)};
}

}  // namespace roundtrip
