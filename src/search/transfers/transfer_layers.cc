#include "search/transfers/transfer_layers.h"

#include <algorithm>

namespace roundtrip {
namespace {

// A dropped hop takes no memory. It counts as this much of a state, so that one search's time is bounded too.
constexpr double kDroppedHopWeight = 1.0 / 8;
constexpr size_t kSampleSizeMax = 4096;
constexpr size_t kRoundSizeDivisor = 2;
constexpr uint8_t kUnreachedDepth = kCycleLengthMax + 1;

}  // namespace

TransferLayers::TransferLayers(PartitionClient& client, const SearchRequest& request,
                               const TransferSlice& slice, size_t state_count_max, const WorkBudget& budget)
    : slice_(slice),
      max_length_(request.max_length()),
      max_depths_{max_length_ - std::min(slice.get_min_depth(kBackward), max_length_),
                  max_length_ - std::min(slice.get_min_depth(kForward), max_length_)},
      state_count_max_(state_count_max),
      budget_(budget),
      reader_(client, request.layout(), state_count_max / kRoundSizeDivisor) {}

bool TransferLayers::try_expand_starts(StartRange starts) {
  layers_ = {};
  endpoint_keys_.clear();
  endpoints_.clear();
  groups_.clear();
  states_.clear();
  new_states_.clear();
  new_state_groups_.clear();
  first_new_group_ = 0;
  peak_state_count_ = starts.get_count();
  while (!starts.is_empty()) {
    const Vertex start = starts.take_prefix(1).first;
    groups_[insert_group(kForward, insert_endpoint(start, start))].is_extensible = true;
  }
  finish_layer(kForward);
  if (!is_finished(kForward) && !try_add_layer(kForward)) return false;
  add_backward_roots();
  while (!is_finished(kForward) || !is_finished(kBackward)) {
    for (const Direction side : kDirections) {
      // The last layer of a finished side may be empty. If the slice needs a hop there, it has no cycle.
      const unsigned reached_depth =
          get_depth(side) - (layers_[side].back().state_count == 0 && get_depth(side) > 0);
      if (is_finished(side) && reached_depth < slice_.get_min_depth(side)) return true;
    }
    if (!try_add_layer(select_side())) return false;
  }
  return true;
}

double TransferLayers::get_load() const { return peak_state_count_ / static_cast<double>(state_count_max_); }

bool TransferLayers::is_finished(Direction side) const {
  return get_depth(side) >= max_depths_[side] || layers_[side].back().extensible_group_count == 0;
}

// The side with less work goes first, so that it can filter the other's larger layers.
Direction TransferLayers::select_side() const {
  if (is_finished(kForward)) return kBackward;
  if (is_finished(kBackward)) return kForward;
  const auto estimate_work = [&](Direction side) {
    const Layer& layer = layers_[side].back();
    return get_depth(side) == 0 ? layer.state_count : layer.extensible_group_count;
  };
  if (get_depth(kBackward) == 0 && get_depth(kForward) + 2 >= max_length_) return kBackward;
  return estimate_work(kForward) <= estimate_work(kBackward) ? kForward : kBackward;
}

bool TransferLayers::try_add_layer(Direction side) {
  new_side_ = side;
  list_requests(side);
  // The backward roots will repeat the first forward layer.
  const double kept_weight = side == kForward && get_depth(side) == 0 ? 2 : 1;
  auto state_count = static_cast<double>(states_.size() + layers_[kForward][0].end_group);
  const bool fits = reader_.read_hops(make_options(side), requests_, [&](std::span<const ExtensionHop> hops) {
    budget_.poll_node();
    for (const ExtensionHop& hop : hops) endpoint_keys_.prefetch_slot(pack_key(hop.start, hop.neighbor));
    for (ExtensionHop hop : hops) {
      const bool is_kept = try_keep_hop(side, hop);
      if (is_kept) add_state(side, insert_endpoint(hop.start, hop.neighbor), hop.state);
      state_count += is_kept ? kept_weight : kDroppedHopWeight;
    }
    return state_count <= static_cast<double>(state_count_max_);
  });
  peak_state_count_ = std::max(peak_state_count_, state_count);
  if (fits) finish_layer(side);
  return fits;
}

void TransferLayers::add_backward_roots() {
  const Layer& first_hops = layers_[kForward].back();
  for (uint32_t index = first_hops.first_group; index < first_hops.end_group; ++index) {
    const Group group = groups_[index];
    if (get_vertex(group.endpoint) == get_start(group.endpoint)) continue;
    for (const ChainState& state : get_states(group))
      add_state(kBackward, groups_[state.tag].endpoint, {-state.time, state.amount, -state.time});
  }
  finish_layer(kBackward);
}

void TransferLayers::list_requests(Direction side) {
  requests_.clear();
  const Layer& layer = layers_[side].back();
  for (uint32_t index = layer.first_group; index < layer.end_group; ++index) {
    const Group& group = groups_[index];
    if (!group.is_extensible) continue;
    requests_.push_back({get_vertex(group.endpoint), get_start(group.endpoint), group.dominators[0], index,
                         get_states(group)});
  }
}

ExtensionOptions TransferLayers::make_options(Direction side) const {
  const unsigned depth = get_depth(side) + 1;
  return {.bounds = slice_.get_bounds(side, depth), .direction = side, .only_closes = depth == max_length_};
}

// A hop that cannot be extended is useful only if it closes a cycle, or if the other side reaches its
// neighbor within the remaining length. That is known once the other side is deep enough. May clear
// is_extensible.
bool TransferLayers::try_keep_hop(Direction side, ExtensionHop& hop) const {
  const unsigned depth = get_depth(side) + 1;
  if (groups_[hop.state.tag].is_dominated_by(hop.neighbor)) return false;
  const bool closes_cycle = hop.neighbor == hop.start;
  if (closes_cycle || depth == max_depths_[side]) hop.state.is_extensible = false;
  if (closes_cycle || hop.state.is_extensible) return true;
  const Direction other_side = get_opposite(side);
  if (layers_[other_side].empty() ||
      (!is_finished(other_side) && get_depth(other_side) + depth < max_length_))
    return true;
  const uint32_t endpoint = endpoint_keys_.find_number(pack_key(hop.start, hop.neighbor));
  return endpoint != KeyNumbering::kAbsent &&
         endpoints_[endpoint].min_depths[other_side] + depth <= max_length_;
}

uint32_t TransferLayers::insert_endpoint(Vertex start, Vertex vertex) {
  const uint32_t endpoint = endpoint_keys_.insert_key(pack_key(start, vertex));
  if (endpoint == endpoints_.size())
    endpoints_.push_back({{kNoGroup, kNoGroup}, {kUnreachedDepth, kUnreachedDepth}});
  return endpoint;
}

uint32_t TransferLayers::insert_group(Direction side, uint32_t endpoint_index) {
  Endpoint& endpoint = endpoints_[endpoint_index];
  uint32_t& last_group = endpoint.last_groups[side];
  if (last_group == kNoGroup || last_group < first_new_group_) {
    const auto depth = static_cast<uint8_t>(layers_[side].size());
    endpoint.min_depths[side] = std::min(endpoint.min_depths[side], depth);
    groups_.push_back({endpoint_index, std::exchange(last_group, groups_.size()), 0, 0, depth, false});
  }
  return last_group;
}

void TransferLayers::add_state(Direction side, uint32_t endpoint, const ChainState& state) {
  const uint32_t index = insert_group(side, endpoint);
  ++groups_[index].state_count;
  groups_[index].is_extensible |= state.is_extensible;
  new_states_.push_back(state);
  new_state_groups_.push_back(index);
}

void TransferLayers::finish_layer(Direction side) {
  const std::span<Group> groups = std::span(groups_).subspan(first_new_group_);
  // Each group is filled from its end, which leaves first_state at its beginning.
  uint32_t end_state = states_.size();
  for (Group& group : groups) group.first_state = end_state += group.state_count;
  states_.resize(end_state);
  for (size_t index = new_states_.size(); index-- > 0;)
    states_[--groups_[new_state_groups_[index]].first_state] = new_states_[index];
  for (Group& group : groups) {
    if (group.depth > 1) set_dominators(group);
    const std::span<ChainState> states = std::span(states_).subspan(group.first_state, group.state_count);
    if (!std::ranges::is_sorted(states, {}, &ChainState::time))
      std::ranges::sort(states, {}, &ChainState::time);
  }
  layers_[side].push_back({std::exchange(first_new_group_, groups_.size()),
                           static_cast<uint32_t>(groups_.size()), new_states_.size(),
                           static_cast<size_t>(std::ranges::count(groups, true, &Group::is_extensible))});
  new_states_.clear();
  new_state_groups_.clear();
}

void TransferLayers::set_dominators(Group& group) const {
  const std::span<const ChainState> states = get_states(group);
  const Group& first = groups_[states[0].tag];
  std::array<Vertex, 3> common = {get_vertex(first.endpoint), first.dominators[0], first.dominators[1]};
  group.dominators[0] = common[0];
  for (size_t index = 1; index < states.size(); ++index) {
    if (states[index].tag == states[index - 1].tag) continue;
    group.dominators[0] = kNoVertex;
    const Group& previous = groups_[states[index].tag];
    for (Vertex& vertex : common) {
      if (vertex != get_vertex(previous.endpoint) && !previous.is_dominated_by(vertex)) vertex = kNoVertex;
    }
    if (std::ranges::min(common) == kNoVertex) return;
  }
  group.dominators[1] = std::ranges::min(common);
}

std::optional<Vertex> TransferLayers::find_heaviest_start() const {
  // The endpoint of each start vertex itself was inserted first.
  Array<uint32_t> state_counts(layers_[kForward][0].end_group, 0);
  for (const Group& group : groups_) {
    const Vertex start = get_start(group.endpoint);
    state_counts[endpoint_keys_.find_number(pack_key(start, start))] += group.state_count;
  }
  const uint32_t* largest = std::ranges::max_element(state_counts);
  if (size_t{*largest} * 3 <= states_.size() + new_states_.size()) return std::nullopt;
  return get_start(largest - state_counts.begin());
}

TransferLayers::LayerSample TransferLayers::sample_largest_layer() {
  LayerSample sample = sample_next_layer(new_side_);
  if (sample.hops.size() < 2) sample.total_weight = 0;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth < layers_[side].size(); ++depth) {
      if (static_cast<double>(layers_[side][depth].state_count) > std::max(sample.total_weight, 1.0))
        sample = sample_stored_layer(side, depth);
    }
  }
  check_invariant(sample.hops.size() >= 2, "layers that overflow have one with two hops");
  return sample;
}

TransferLayers::SampledHop TransferLayers::make_sampled_hop(Direction side, const ChainState& state,
                                                            Vertex neighbor, double weight) const {
  return {get_hop_keys({orient_time(side, state.time), state.amount}, neighbor),
          get_vertex(groups_[state.tag].endpoint), orient_time(side, state.origin), weight};
}

// Halves the sampling rate whenever the sample is full. The owners apply the rate, so a long row does not
// move.
TransferLayers::LayerSample TransferLayers::sample_next_layer(Direction side) {
  LayerSample sample{side, get_depth(side) + 1};
  ExtensionOptions options = make_options(side);
  const auto is_skipped = [&](const SampledHop& hop) {
    return (compute_sample_hash(hop.vertex, hop.keys) & options.sample_mask) != 0;
  };
  // The layer is known to have at least the hops that were kept.
  options.sample_mask = std::bit_floor(new_states_.size() / kSampleSizeMax + 1) - 1;
  reader_.read_hops(options, requests_, [&](std::span<const ExtensionHop> hops) {
    budget_.poll_node();
    for (ExtensionHop hop : hops) {
      const double weight = try_keep_hop(side, hop) ? 1 : kDroppedHopWeight;
      const SampledHop sampled_hop = make_sampled_hop(side, hop.state, hop.neighbor, weight);
      if (!is_skipped(sampled_hop)) sample.hops.push_back(sampled_hop);
    }
    if (sample.hops.size() > kSampleSizeMax) {
      options.sample_mask = 2 * options.sample_mask + 1;
      std::erase_if(sample.hops, is_skipped);
    }
    return true;
  });
  for (SampledHop& hop : sample.hops) sample.total_weight += hop.weight *= options.sample_mask + 1.0;
  return sample;
}

TransferLayers::LayerSample TransferLayers::sample_stored_layer(Direction side, unsigned depth) const {
  const Layer& layer = layers_[side][depth];
  LayerSample sample{side, depth, {}, static_cast<double>(layer.state_count)};
  const size_t stride = divide_rounding_up(layer.state_count, kSampleSizeMax);
  size_t position = 0;
  for (uint32_t index = layer.first_group; index < layer.end_group; ++index) {
    for (const ChainState& state : get_states(groups_[index])) {
      if (position++ % stride != 0) continue;
      sample.hops.push_back(
          make_sampled_hop(side, state, get_vertex(groups_[index].endpoint), static_cast<double>(stride)));
    }
  }
  return sample;
}

}  // namespace roundtrip
