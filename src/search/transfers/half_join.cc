// The halves that end at a meeting vertex are traced from there back to the start vertex, as paths of
// accounts with the states of their transfers. Every state of a layer has a predecessor, so a trace rarely
// dies. A trace runs against the direction of its side, so the origin of its states is the time at the
// meeting vertex. The backward halves are stored, and each forward half is joined with those that its first
// hop can follow.
#include "search/transfers/half_join.h"

#include <algorithm>
#include <ranges>

namespace roundtrip {
namespace {

// The limits, for each state of the layers' limit. They keep one search's time near that of its layers.
constexpr double kStepsPerState = 16;
constexpr double kCandidateHopsPerState = 1;
constexpr double kHalfBytesPerState = 32;
constexpr uint64_t kStepsPerCheck = 256;

}  // namespace

HalfJoin::HalfJoin(const SearchRequest& request, const TransferRule& rule, const TransferSlice& slice,
                   const TransferLayers& layers, size_t state_count_max, const WorkBudget& budget)
    : rule_(rule),
      layers_(layers),
      budget_(budget),
      min_length_(request.min_length()),
      max_length_(request.max_length()),
      min_depths_{slice.get_min_depth(kForward), slice.get_min_depth(kBackward)},
      state_count_max_(state_count_max) {
  for (unsigned depth = 0; depth <= max_length_; ++depth) levels_.push_back({{}, StateSet(rule)});
  for (unsigned length = 2; length <= max_length_; ++length)
    max_spans_[length] = std::min(max_spans_[length - 1] + rule.get_max_gap(), rule.get_max_span());
}

bool HalfJoin::try_list_candidates(bool is_limited) {
  is_limited_ = is_limited;
  is_stopped_ = false;
  step_counts_ = {};
  probe_step_count_ = next_check_step_count_ = 0;
  peak_half_bytes_ = 0;
  candidates_.clear();
  const std::span<const TransferLayers::Endpoint> endpoints = layers_.get_endpoints();
  for (uint32_t endpoint = 0; endpoint < endpoints.size() && !is_stopped_; ++endpoint) {
    const auto [forward_depth, backward_depth] = endpoints[endpoint].min_depths;
    if (forward_depth == 0) {
      close_cycles(endpoint);
    } else if (forward_depth + backward_depth <= max_length_) {
      join_halves(endpoint);
    }
  }
  return !is_stopped_;
}

void HalfJoin::release_memory() {
  candidates_ = {};
  for (Level& level : levels_) level = {{}, StateSet(rule_)};
  halves_ = {};
  half_vertices_ = {};
  half_states_ = {};
}

double HalfJoin::get_load() const {
  return std::max({static_cast<double>(step_counts_[kForward] + step_counts_[kBackward] + probe_step_count_) /
                       kStepsPerState,
                   static_cast<double>(candidates_.get_hop_count()) / kCandidateHopsPerState,
                   static_cast<double>(peak_half_bytes_) / kHalfBytesPerState}) /
         static_cast<double>(state_count_max_);
}

bool HalfJoin::should_stop() {
  const uint64_t step_count = step_counts_[kForward] + step_counts_[kBackward] + probe_step_count_;
  if (step_count >= next_check_step_count_) [[unlikely]] {
    next_check_step_count_ = step_count + kStepsPerCheck;
    budget_.poll_node();
    is_stopped_ = is_limited_ && get_load() > 1;
  }
  return is_stopped_;
}

bool HalfJoin::has_length(unsigned forward_depth, unsigned backward_depth) const {
  return forward_depth >= min_depths_[kForward] && backward_depth >= min_depths_[kBackward] &&
         forward_depth + backward_depth >= min_length_ && forward_depth + backward_depth <= max_length_;
}

// Lists the cycles whose earliest transfer leaves the start vertex: their forward half is the whole cycle.
void HalfJoin::close_cycles(uint32_t endpoint) {
  path_[0] = layers_.get_start(endpoint);
  for (uint32_t index = layers_.get_endpoints()[endpoint].last_groups[kForward];
       index != TransferLayers::kNoGroup; index = layers_.get_group(index).previous_group) {
    const TransferLayers::Group& group = layers_.get_group(index);
    if (!has_length(group.depth, 0)) continue;
    trace_group(
        kForward, group, [](const ChainState&) { return true; },
        [&](unsigned length, std::span<const ChainState>) {
          candidates_.add_candidate({std::span(path_).first(length), 0});
        });
  }
}

void HalfJoin::join_halves(uint32_t endpoint) {
  path_[0] = layers_.get_start(endpoint);
  const auto trace_side = [&](Direction side, auto visit_half) {
    for (uint32_t index = layers_.get_endpoints()[endpoint].last_groups[side];
         index != TransferLayers::kNoGroup; index = layers_.get_group(index).previous_group) {
      const TransferLayers::Group& group = layers_.get_group(index);
      trace_group(
          side, group, [&](const ChainState& state) { return may_meet(side, group, state); }, visit_half);
    }
  };
  trace_side(kBackward, std::bind_front(&HalfJoin::store_half, this));
  if (halves_.empty()) return;
  for (Array<ChainState>& states : half_states_) std::ranges::sort(states, {}, &ChainState::time);
  trace_side(kForward, std::bind_front(&HalfJoin::probe_half, this));
  halves_.clear();
  half_vertices_.clear();
  for (Array<ChainState>& states : half_states_) {
    // The limit is on the sum, so one length must not keep memory that another may need.
    if (states.size() * max_length_ > state_count_max_) states = {};
    states.clear();
  }
  half_bytes_ = 0;
}

// A necessary condition for `state`, which is at a meeting vertex, to be in a cycle: the other side has a
// state there whose paths need not repeat a vertex, and whose time is beyond the first forward hop and within
// the span.
bool HalfJoin::may_meet(Direction side, const TransferLayers::Group& group, const ChainState& state) const {
  const unsigned depth = group.depth;
  for (uint32_t index = layers_.get_endpoints()[group.endpoint].last_groups[get_opposite(side)];
       index != TransferLayers::kNoGroup; index = layers_.get_group(index).previous_group) {
    const TransferLayers::Group& other = layers_.get_group(index);
    if (!(side == kForward ? has_length(depth, other.depth) : has_length(other.depth, depth))) continue;
    if (other.is_dominated_by(group.dominators[0]) || other.is_dominated_by(group.dominators[1])) continue;
    const int64_t span = max_spans_[depth + other.depth];
    if (!select_states(layers_.get_states(other), {-state.origin, span - state.time}).empty()) return true;
  }
  return false;
}

// Calls `visit_half(length, first_hops)` for each simple path from the start vertex to the group's vertex on
// which a chain leads to an admitted state. The path is then in `path_`, and `first_hops` are its states at
// depth 1.
void HalfJoin::trace_group(Direction side, const TransferLayers::Group& group, auto admits_state,
                           auto visit_half) {
  Array<ChainState>& states = levels_[group.depth].states;
  states.clear();
  step_counts_[side] += group.state_count;
  for (const ChainState& state : std::views::reverse(layers_.get_states(group))) {
    if (admits_state(state)) states.push_back({-state.time, state.amount, -state.time, state.tag});
  }
  path_[group.depth] = layers_.get_vertex(group.endpoint);
  trace_states(side, group.depth, group.depth, visit_half);
}

// Continues with the states of levels_[depth], which ascend by time. The recursion is at most max_length_
// deep.
void HalfJoin::trace_states(Direction side, unsigned depth, unsigned length, auto visit_half) {
  auto& [states, set] = levels_[depth];
  if (states.empty() || should_stop()) return;
  if (depth == 1) return visit_half(length, states);
  std::ranges::sort(states, {}, [](const ChainState& state) { return std::pair(state.tag, state.time); });
  const std::span<const Vertex> later_vertices = std::span(path_).first(length + 1).subspan(depth);
  Array<ChainState>& earlier_states = levels_[depth - 1].states;
  for (const ChainState *first = states.begin(), *end = first; first != states.end() && !should_stop();
       first = end) {
    while (end != states.end() && end->tag == first->tag) ++end;
    const TransferLayers::Group& group = layers_.get_group(first->tag);
    path_[depth - 1] = layers_.get_vertex(group.endpoint);
    if (std::ranges::find(later_vertices, path_[depth - 1]) != later_vertices.end()) continue;
    set.assign_states(get_opposite(side), {first, end});
    const auto [first_time, last_time] = set.get_next_times();
    const std::span<const ChainState> window =
        select_states(layers_.get_states(group), {-last_time, -first_time});
    step_counts_[side] += 1 + window.size();
    earlier_states.clear();
    for (const ChainState& state : std::views::reverse(window)) {
      const int64_t origin = set.find_origin(-state.time, state.amount);
      if (origin != StateSet::kInfeasible && -origin - state.origin <= rule_.get_max_span())
        earlier_states.push_back({-state.time, state.amount, origin, state.tag});
    }
    trace_states(side, depth - 1, length, visit_half);
  }
}

// The states are forward in time, and their origin is the cycle's earliest time.
void HalfJoin::store_half(unsigned length, std::span<const ChainState> first_hops) {
  for (ChainState state : first_hops) {
    state.tag = halves_.size();
    half_states_[length].push_back(state);
  }
  halves_.push_back({static_cast<uint32_t>(half_vertices_.size()), 0});
  half_vertices_.append(std::span(path_).subspan(1, length - 1));
  half_bytes_ += sizeof(StoredHalf) + (length - 1) * sizeof(Vertex) + first_hops.size_bytes();
  peak_half_bytes_ = std::max(peak_half_bytes_, half_bytes_);
}

// The states are backward in time, and their origin is the cycle's last time.
void HalfJoin::probe_half(unsigned length, std::span<const ChainState> first_hops) {
  StateSet& set = levels_[1].set;
  set.assign_states(kBackward, first_hops);
  const auto [first_time, last_time] = set.get_next_times();
  const std::span<const Vertex> inner_vertices = std::span(path_).subspan(1, length - 1);
  std::array<Vertex, kCycleLengthMax + 1> cycle = path_;
  ++probe_count_;
  for (unsigned stored_length = 1; stored_length + length <= max_length_; ++stored_length) {
    if (!has_length(length, stored_length)) continue;
    for (const ChainState& state : select_states(half_states_[stored_length], {-last_time, -first_time})) {
      ++probe_step_count_;
      if (should_stop()) return;
      StoredHalf& half = halves_[state.tag];
      if (half.last_probe == probe_count_) continue;
      const int64_t origin = set.find_origin(-state.time, state.amount);
      if (origin == StateSet::kInfeasible || -origin - state.origin > rule_.get_max_span()) continue;
      half.last_probe = probe_count_;
      const std::span<const Vertex> stored_vertices =
          std::span(half_vertices_).subspan(half.first_vertex, stored_length - 1);
      if (std::ranges::find_first_of(stored_vertices, inner_vertices) != stored_vertices.end()) continue;
      std::ranges::reverse_copy(stored_vertices, &cycle[length + 1]);
      candidates_.add_candidate({std::span(cycle).first(length + stored_length), length});
    }
  }
}

}  // namespace roundtrip
