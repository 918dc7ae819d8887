#include "search/light/layer_encoding.h"

#include <cmath>

namespace roundtrip {
namespace {

// Costs are in bytes on the wire. CPU time counts as a byte per 7 ns.
constexpr double kEdgeReadCost = 16;
constexpr double kFingerprintLayerCost = 16;
constexpr double kFilterRunCost = 5;
constexpr double kFilterCostPerFetchedByte = 0.08;
// The cost is lowest if there are about this many fingerprint values per edge of the other side.
constexpr double kFingerprintValuesPerEdge = 128;

struct FilterDensity {
  double bits_per_vertex;
  unsigned probe_count;
  double false_positive_rate;
};
constexpr std::array<FilterDensity, 8> kFilterDensities = {{{1.5, 1, 0.49},
                                                            {2, 1, 0.39},
                                                            {3, 2, 0.25},
                                                            {4, 2, 0.17},
                                                            {5, 3, 0.12},
                                                            {6.5, 3, 0.07},
                                                            {9, 3, 0.036},
                                                            {14, 3, 0.014}}};

}  // namespace

void LayerEncoder::tune_fingerprints(std::span<const LayerSizes> layers, double meeting_share) {
  double bit_count_sum = 0;
  double edge_count = 1;
  for (const LayerSizes& sizes : layers) {
    bit_count_sum += sizes.edge_count * std::log2(kFingerprintValuesPerEdge * sizes.other_edge_count + 1);
    edge_count += sizes.edge_count;
  }
  const auto bit_count = std::clamp(2 * static_cast<unsigned>(std::lround(bit_count_sum / edge_count / 2)),
                                    kFingerprintBitCountMin, kFingerprintBitCountMax);
  const bool saves_bytes = partition_count_ > 1 && bit_count < 8 * vertex_bytes_;
  fingerprint_bit_count_ = saves_bytes ? bit_count : 0;
  collision_rate_ = std::exp2(-static_cast<double>(bit_count));
  meeting_share_ = meeting_share;
}

double LayerEncoder::estimate_fingerprint_cost(LayerSizes sizes) const {
  const double read_share = meeting_share_ + sizes.other_edge_count * collision_rate_;
  return kFingerprintLayerCost +
         sizes.edge_count * (fingerprint_bit_count_ / 8.0 + read_share * kEdgeReadCost);
}

LayerEncoding LayerEncoder::select_unfiltered_encoding(LayerSizes sizes) const {
  if (fingerprint_bit_count_ == 0 || estimate_fingerprint_cost(sizes) >= sizes.edge_count * vertex_bytes_)
    return get_plain_encoding();
  return {.has_fingerprints = true, .bytes_per_edge = fingerprint_bit_count_ / 8.0};
}

LayerEncoding LayerEncoder::select_last_encoding(LayerSizes sizes, bool other_has_fingerprints) const {
  LayerEncoding best = select_unfiltered_encoding(sizes);
  if (partition_count_ == 1) return best;
  const double plain_bytes = sizes.edge_count * vertex_bytes_;
  double best_cost = best.has_fingerprints ? estimate_fingerprint_cost(sizes) : plain_bytes;
  const double collision_share = other_has_fingerprints ? sizes.other_edge_count * collision_rate_ : 0;
  for (const FilterDensity& density : kFilterDensities) {
    const size_t size_bytes =
        VertexFilter::get_size_bytes(static_cast<size_t>(sizes.other_edge_count), density.bits_per_vertex);
    const double filter_cost = partition_count_ * (static_cast<double>(size_bytes) + kFilterRunCost);
    if (filter_cost >= best_cost) break;
    const double passed_share = std::min(1.0, density.false_positive_rate + collision_share + meeting_share_);
    const double cost = filter_cost + (passed_share + kFilterCostPerFetchedByte) * plain_bytes;
    if (cost >= best_cost) continue;
    best = {.filter_shape = {size_bytes, density.probe_count},
            .bytes_per_edge = passed_share * vertex_bytes_};
    best_cost = cost;
  }
  return best;
}

}  // namespace roundtrip
