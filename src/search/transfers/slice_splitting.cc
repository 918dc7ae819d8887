#include "search/transfers/slice_splitting.h"

#include <algorithm>
#include <cmath>
#include <optional>

namespace roundtrip {
namespace {

// The divided layer should take this share of a part's limit. The rest is for the other layers.
constexpr double kLayerShare = 0.2;
constexpr double kPartCountMax = 32;
constexpr double kPathPartCount = 8;
// A key divides a layer well if no value of it has more than this share of the weight.
constexpr double kEvenShareMax = 0.5;
constexpr double kIndependentPartCountMin = 16;
constexpr size_t kSampleSizeMax = 4096;
constexpr KeyPosition kStartTime{kForward, 1, kHopTime};
constexpr KeyPosition kStartAmount{kForward, 1, kHopAmount};

using Sample = std::vector<WeightedKey>;

Sample sort_sample(Sample sample) {
  std::ranges::sort(sample, {}, &WeightedKey::key);
  return sample;
}

Sample collect_keys(const TransferLayers::LayerSample& layer, auto get_key) {
  Sample sample;
  for (const TransferLayers::SampledHop& hop : layer.hops)
    sample.push_back({static_cast<uint64_t>(get_key(hop)), hop.weight});
  return sort_sample(std::move(sample));
}

Sample collect_start_times(const TransferLayers::LayerSample& layer) {
  return collect_keys(layer, [](const TransferLayers::SampledHop& hop) { return hop.start_time; });
}

// The weight of the most frequent key.
double find_max_weight(const Sample& sample) {
  double max_weight = 0;
  double weight = 0;
  for (size_t index = 0; index < sample.size(); ++index) {
    if (index > 0 && sample[index].key != sample[index - 1].key) weight = 0;
    max_weight = std::max(max_weight, weight += sample[index].weight);
  }
  return max_weight;
}

// How many of the rule's gaps the sampled times cover. The first forward hop confines both sides to the times
// around its own, so intervals that are longer than a gap repeat little of each other's work.
double count_gaps(const TransferRule& rule, const Sample& start_times) {
  if (start_times.empty()) return 0;
  return static_cast<double>(start_times.back().key - start_times.front().key) /
         static_cast<double>(rule.get_max_gap() + 1);
}

// The hops' own amounts stand for those of their first forward hops, which narrow ratios keep near them.
Sample collect_start_amounts(const TransferSlice& slice, const TransferLayers::LayerSample& layer) {
  const HopBounds& bounds = slice.get_bounds(kForward, 1);
  return collect_keys(layer, [&](const TransferLayers::SampledHop& hop) {
    return std::clamp(hop.keys[kHopAmount], bounds.first[kHopAmount], bounds.last[kHopAmount]);
  });
}

// As count_gaps, for amounts: how many times they cover the factor by which a cycle's amounts can differ.
double count_amount_spreads(const TransferRule& rule, unsigned max_length, const Sample& amounts) {
  if (!rule.compares_amounts()) return 0;
  const auto get_logarithm = [](const WeightedKey& amount) {
    return std::log(std::bit_cast<double>(amount.key));
  };
  return (get_logarithm(amounts.back()) - get_logarithm(amounts.front())) /
         (std::max(max_length - 1, 1U) * std::log(rule.get_amount_factor_max()));
}

// The neighbors of a layer's groups, which are distinct.
Sample sample_neighbors(const TransferLayers& layers, const TransferLayers::Layer& layer) {
  Sample sample;
  const uint32_t stride = divide_rounding_up(layer.end_group - layer.first_group, kSampleSizeMax);
  for (uint32_t index = layer.first_group; index < layer.end_group; index += stride)
    sample.push_back({layers.get_vertex(layers.get_group(index).endpoint), 1});
  return sort_sample(std::move(sample));
}

// The first time of each group of the first forward layer.
Sample sample_start_times(const TransferLayers& layers) {
  Sample sample;
  const TransferLayers::Layer& layer = layers.get_layers(kForward)[1];
  const uint32_t stride = divide_rounding_up(layer.end_group - layer.first_group, kSampleSizeMax);
  for (uint32_t index = layer.first_group; index < layer.end_group; index += stride)
    sample.push_back({static_cast<uint64_t>(layers.get_states(layers.get_group(index))[0].time), 1});
  return sort_sample(std::move(sample));
}

}  // namespace

bool is_divisible_by_time(const TransferRule& rule, const TransferLayers::LayerSample& sample) {
  return count_gaps(rule, collect_start_times(sample)) >= kIndependentPartCountMin;
}

bool is_divisible_by_amount(const TransferSlice& slice, const TransferRule& rule, unsigned max_length,
                            const TransferLayers::LayerSample& sample) {
  return count_amount_spreads(rule, max_length, collect_start_amounts(slice, sample)) >=
         kIndependentPartCountMin;
}

std::vector<TransferSlice> split_largest_layer(const TransferSlice& slice, const TransferRule& rule,
                                               unsigned max_length, const TransferLayers::LayerSample& layer,
                                               size_t state_count_max) {
  using Hop = TransferLayers::SampledHop;
  const double part_count = std::min(
      std::ceil(layer.total_weight / (kLayerShare * static_cast<double>(state_count_max))), kPartCountMax);
  const Sample start_times = collect_start_times(layer);
  const Sample start_amounts = collect_start_amounts(slice, layer);
  const double gap_count = count_gaps(rule, start_times);
  const double spread_count = count_amount_spreads(rule, max_length, start_amounts);
  // Intervals that are much shorter than a gap or a spread do not make the other layers smaller.
  if (spread_count >= 2 && spread_count > gap_count)
    return slice.split_interval(kStartAmount, start_amounts, std::min(part_count, 2 * spread_count));
  if (gap_count >= 1) {
    return slice.split_interval(kStartTime, start_times,
                                layer.side == kForward ? part_count : std::min(part_count, 2 * gap_count));
  }

  // In the order of preference. Dividing the vertices from which the layer's hops lead also divides the
  // requests, and dividing the times also divides what the owners scan.
  std::vector<std::pair<KeyPosition, Sample>> options;
  if (layer.depth > 1) {
    options.emplace_back(KeyPosition{layer.side, layer.depth - 1, kHopNeighbor},
                         collect_keys(layer, [](const Hop& hop) { return hop.vertex; }));
  }
  for (const HopField field : {kHopTime, kHopNeighbor, kHopAmount}) {
    options.emplace_back(KeyPosition{layer.side, layer.depth, field},
                         collect_keys(layer, [&](const Hop& hop) { return hop.keys[field]; }));
  }
  // The hops of a layer differ in at least one of these keys.
  std::erase_if(options,
                [](const auto& option) { return option.second.front().key == option.second.back().key; });
  check_invariant(!options.empty(), "the hops of a layer are distinct");
  const auto& [position, sample] = *std::ranges::min_element(options, {}, [&](const auto& option) {
    return std::max(find_max_weight(option.second), kEvenShareMax * layer.total_weight);
  });
  return slice.split_interval(position, sample, part_count);
}

std::vector<TransferSlice> split_paths(const TransferSlice& slice, const TransferRule& rule,
                                       const TransferLayers& layers, Direction heavier_side) {
  const Sample start_times = sample_start_times(layers);
  if (const double gap_count = count_gaps(rule, start_times); gap_count >= 2)
    return slice.split_interval(kStartTime, start_times, std::min(kPathPartCount, gap_count));
  // A division by time would list a cycle with repeated transfers in several parts, and one by neighbor does
  // not.
  for (const Direction side : {heavier_side, get_opposite(heavier_side)}) {
    for (unsigned depth = 1; depth < layers.get_layers(side).size(); ++depth) {
      const Sample neighbors = sample_neighbors(layers, layers.get_layers(side)[depth]);
      if (neighbors.size() > 1)
        return slice.split_interval({side, depth, kHopNeighbor}, neighbors, kPathPartCount);
    }
  }
  return {};
}

}  // namespace roundtrip
