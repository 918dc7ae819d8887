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
constexpr uint64_t kCommunityCountMax = 1'000'000;
constexpr double kCommunitySkewMax = 10;
constexpr double kDensityRatioMax = 1000;
constexpr uint64_t kGoldenRatioBits = 0x9E3779B97F4A7C15;

void check_range(const char* name, double value, double minimum = 0, double maximum = 1) {
  if (!(value >= minimum && value <= maximum)) {
    throw Error(ErrorCode::kInvalidInput, "{} must be between {} and {}, got {}", name, minimum, maximum,
                value);
  }
}

void check_community_options(const GraphModelOptions& options) {
  check_range("community count", static_cast<double>(options.community_count), 1,
              static_cast<double>(std::min(options.vertex_count, kCommunityCountMax)));
  check_range("mixing", options.mixing);
  check_range("community skew", options.community_skew, 0, kCommunitySkewMax);
  check_range("largest community share", options.largest_community_share);
  check_range("density ratio", options.density_ratio, 1, kDensityRatioMax);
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
  check_range("correlation", options.correlation);
  check_range("reciprocity", options.reciprocity);
  check_community_options(options);
  return options;
}

double convert_to_fraction(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

// Every community has one vertex, and its share of the others.
std::vector<uint64_t> list_community_ends(const GraphModelOptions& options) {
  std::vector<double> weights(options.community_count);
  for (size_t i = 0; i < weights.size(); ++i)
    weights[i] = std::pow(static_cast<double>(i + 1), -options.community_skew);
  if (options.largest_community_share > 0 && weights.size() > 1) {
    const double other_weight = std::accumulate(weights.begin() + 1, weights.end(), 0.0);
    for (double& weight : weights) weight *= (1 - options.largest_community_share) / other_weight;
    weights[0] = options.largest_community_share;
  }
  std::partial_sum(weights.begin(), weights.end(), weights.begin());
  const auto shared_count = static_cast<double>(options.vertex_count - options.community_count);
  std::vector<uint64_t> ends(weights.size());
  for (size_t i = 0; i < ends.size(); ++i)
    ends[i] = i + 1 + static_cast<uint64_t>(weights[i] / weights.back() * shared_count);
  return ends;
}

}  // namespace

// The vertex of rank r has the weight (r + 1)^(-1 / (exponent - 1)). The weight of the ranks below r is
// then proportional to (r + 1)^weight_power_ - 1, which draw_vertex inverts.
GraphModel::GraphModel(const GraphModelOptions& options)
    : options_(check_options(options)), weight_power_(1 - 1 / (options.exponent - 1)) {
  uint64_t first_vertex = 0;
  double edge_weight = 0;
  for (const uint64_t end : list_community_ends(options)) {
    const uint64_t index = communities_.size();
    const uint64_t vertex_count = end - first_vertex;
    // The multiples of the golden ratio spread any number of densities evenly. The first is the median.
    const double density =
        std::pow(options.density_ratio, convert_to_fraction(index * kGoldenRatioBits + (uint64_t{1} << 63)));
    edge_weight += density * static_cast<double>(vertex_count);
    communities_.push_back(
        {first_vertex, vertex_count, std::pow(static_cast<double>(vertex_count) + 1, weight_power_) - 1,
         edge_weight, draw_ranking(2 * index, vertex_count), draw_ranking(2 * index + 1, vertex_count)});
    first_vertex = end;
  }
}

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
  return convert_to_fraction(draw_bits(stream, index));
}

GraphModel::Ranking GraphModel::draw_ranking(uint64_t index, uint64_t vertex_count) const {
  uint64_t multiplier = select_bucket(draw_bits(Stream::kRanking, 2 * index), vertex_count);
  // Ends at vertex_count - 1 at the latest.
  while (std::gcd(multiplier, vertex_count) != 1) ++multiplier;
  return {multiplier, select_bucket(draw_bits(Stream::kRanking, 2 * index + 1), vertex_count)};
}

// Mixing a stream's bits again gives independent ones. A further stream would change the graph of every seed.
const GraphModel::Community& GraphModel::draw_community(Stream stream, uint64_t index) const {
  const double weight =
      convert_to_fraction(mix_bits(draw_bits(stream, index))) * communities_.back().edge_weight_end;
  return *std::ranges::lower_bound(communities_, weight, {}, &Community::edge_weight_end);
}

uint64_t GraphModel::draw_vertex(const Community& community, const Ranking& ranking, Stream stream,
                                 uint64_t index) const {
  const double position =
      std::pow(1 + draw_fraction(stream, index) * community.weight_total, 1 / weight_power_);
  const uint64_t rank = std::min(static_cast<uint64_t>(position) - 1, community.vertex_count - 1);
  return community.first_vertex + (rank * ranking.multiplier + ranking.offset) % community.vertex_count;
}

GeneratedEdge GraphModel::draw_power_law_edge(uint64_t index) const {
  const bool is_correlated = draw_fraction(Stream::kCorrelation, index) < options_.correlation;
  const bool is_mixed =
      convert_to_fraction(mix_bits(draw_bits(Stream::kCorrelation, index))) < options_.mixing;
  const Community& source = draw_community(Stream::kSource, index);
  const Community& target = is_mixed ? draw_community(Stream::kTarget, index) : source;
  return {draw_vertex(source, source.source_ranking, Stream::kSource, index),
          draw_vertex(target, is_correlated ? target.source_ranking : target.target_ranking, Stream::kTarget,
                      index)};
}

}  // namespace roundtrip
