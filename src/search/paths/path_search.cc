// The kernel's layers hold walks. Around hubs whose customers lead back to them, nearly all walks repeat a
// hub, so every depth is wide although few cycles exist, and the slices of those depths multiply. This search
// follows only simple paths, forward from the start vertex s over higher vertices, so it finds each cycle of
// s exactly once. It selects those of a slice by the slice's definition, and can therefore replace the kernel
// for any part of a start vertex.
//
// Reduced rows. A hub is reached by many paths and from many start vertices, and most of its neighbors fail
// each time: no path through them reaches s. The search below a failed neighbor ends, on each branch, at
//
//  - a vertex below s, which is also below every later start vertex;
//  - a vertex of the branch itself, the hub included, which no simple path can enter again;
//  - a blocker: a vertex of the path between s and the hub; or
//  - the maximum length.
//
// A reduced row omits such neighbors. It records their blockers, the hub's depth if the length mattered, and
// the lowest vertex m that their branches have reached. It is used only if all blockers are again on the path
// after its start vertex, the hub is at least as deep, and the start vertex is below m. Each branch then ends
// no later than before, and none of its vertices is the start vertex, so no cycle is omitted. A branch that
// has used a reduced row adds that row's conditions to its own.
//
// One neighbor with an unusual route would make those conditions rare. So a long row is reduced twice: by all
// failed neighbors, and by all but the few with the most blockers and paths.
//
// Limits. On ordinary graphs this search is far slower than the kernel, and it stores each cycle by itself.
// Its first pass therefore writes nothing, and is abandoned as soon as many paths end at the maximum length,
// or its steps or cycles far exceed the edges that it has read. The limits affect only speed.
#include "search/paths/path_search.h"

#include "base/hash.h"
#include "search/phases/crossing_filter.h"

namespace roundtrip {
namespace {

constexpr size_t kMemoryBytesMin = 4 << 10;
constexpr size_t kOwnListBytesMin = 512;
// Of an entry or a pairing, besides BlockLimits::entry_bytes: its references and its longest path.
constexpr double kBytesPerEntry = 60;

constexpr uint64_t kSavedStepsMin = 16;
constexpr size_t kRareCountMin = 8;
constexpr size_t kFailuresPerRareFailure = 32;

// A cut is a path that ends at the maximum length. Only a vertex whose paths have no cut earns credit.
constexpr size_t kInitialCutCreditMax = 4096;
constexpr size_t kMemoryBytesPerCutCredit = 512;
constexpr int64_t kCutCreditPerVertex = 2;
constexpr unsigned kCutsPerRowMax = 8;

constexpr uint64_t kStepsPerCheck = 1024;
constexpr uint64_t kStepsPerEdgeMax = 32;
constexpr uint64_t kProbeStepsWithoutRepeatMax = 1 << 16;
constexpr uint64_t kStepsPerFetch = 16;
// Both bound the cycles, apart from kCyclesPerEdgeMin for each edge.
constexpr uint64_t kCyclesPerEdgeMax = 64;
constexpr uint64_t kCycleCountMax = uint64_t{1} << 24;
constexpr uint64_t kCyclesPerEdgeMin = 4;
// With fewer repeats, the kernel's blocks are preferred if they could be smaller.
constexpr uint64_t kEdgesPerRepeatMax = 8;
// A shorter row is sampled with a probability in proportion to its size.
constexpr uint32_t kSampledRowSize = 256;

}  // namespace

// The memory is a quarter each for the rows and the frames, and the rest for reduced rows and the sample. Few
// vertices of a path are hubs, so the frames share most of their quarter: half for the parts of long rows,
// and a quarter for the lists from which reduced rows are made.
PathSearch::PathSearch(const SearchRequest& request, GraphReader& reader, const BlockLimits& block_limits,
                       const WorkBudget& budget, BlockBuilder& blocks, size_t memory_bytes)
    : request_(request),
      block_limits_(block_limits),
      budget_(budget),
      blocks_(blocks),
      memory_bytes_(std::max(memory_bytes, kMemoryBytesMin)),
      part_size_min_(std::max(memory_bytes_ / 32 / kCycleLengthMax / sizeof(Vertex), 4 * kRareCountMin)),
      own_list_bytes_(std::max(part_size_min_ * sizeof(Vertex), kOwnListBytesMin)),
      rows_(reader, memory_bytes_ / 4),
      reduced_rows_(memory_bytes_ / 16 * 7),
      free_part_size_(memory_bytes_ / 8 / sizeof(Vertex)) {}

std::optional<PathSearch::Totals> PathSearch::try_write_cycles(StartRange starts,
                                                               std::span<const Slice> slices, bool is_probe) {
  check_invariant(starts.first >= starts_.first, "the start vertices of a path search ascend");
  starts_ = starts;
  slices_ = slices;
  is_probe_ = is_probe;
  rows_.set_min_vertex(starts.first);
  run_pass(Mode::kBuffering);
  if (mode_ == Mode::kAbandoned || (cycle_count_ > kSampledRowSize + distinct_edge_count_ &&
                                    repeat_count_ * kEdgesPerRepeatMax < distinct_edge_count_))
    return std::nullopt;
  if (mode_ == Mode::kCounting) run_pass(Mode::kWriting);
  flush_graph();
  const Outcome& total = frames_[0].total;
  return Totals{cycle_count_, step_count_, total.path_count, total.repeat_count,
                (total.blocker_bits & Outcome::kLengthBit) != 0};
}

void PathSearch::run_pass(Mode mode) {
  mode_ = mode;
  step_count_ = cycle_count_ = 0;
  cut_credit_ =
      static_cast<int64_t>(std::min(memory_bytes_ / kMemoryBytesPerCutCredit, kInitialCutCreditMax));
  graph_.clear();
  graph_bytes_ = entry_depth_ = 0;
  path_.clear();
  visit_vertex(starts_.first);
}

// ---- The search ----

void PathSearch::Outcome::add_outcome(const Outcome& other) {
  blocker_bits |= other.blocker_bits;
  min_vertex = std::min(min_vertex, other.min_vertex);
  path_count += other.path_count;
  repeat_count += other.repeat_count;
  reaches_start |= other.reaches_start;
  step_count += other.step_count;
}

// The result has no bit for `vertex` or a deeper one.
PathSearch::Outcome PathSearch::visit_vertex(Vertex vertex) {
  const auto depth = static_cast<unsigned>(path_.size());
  const uint64_t initial_step_count = step_count_;
  path_.push_back(vertex);
  Frame& frame = frames_[depth];
  reset_frame(depth);
  const ReducedRow* const row = depth > 0 ? reduced_rows_.find_row(vertex, path_, depth) : nullptr;
  if (row != nullptr && row->neighbors.size() <= part_size_min_ + frame.shared_list_bytes / sizeof(Vertex)) {
    frame.copied_row_bytes =
        (std::max(row->neighbors.size(), part_size_min_) - part_size_min_) * sizeof(Vertex);
    frame.common_failures = {row->depth_min > 0 ? Outcome::kLengthBit : 0, row->min_vertex, row->path_count,
                             row->repeat_count};
    for (const Vertex blocker : row->blockers)
      frame.common_failures.blocker_bits |= 1U << find_depth(path_, blocker);
    frame.total = frame.common_failures;
    frame.neighbors.clear();
    frame.neighbors.append({row->neighbors.data(), row->neighbors.size()});
    visit_neighbors(frame, depth);
  } else {
    frame.total = {};
    visit_row(frame, depth);
  }
  if (frame.is_reducible && mode_ != Mode::kAbandoned && step_count_ - initial_step_count >= kSavedStepsMin)
    add_reduced_rows(frame, depth);
  release_lists(frame);
  if (frame.copied_row_bytes > 0) frame.neighbors = {};
  path_.pop_back();
  if (depth > 0) entry_depth_ = std::min(entry_depth_, depth - 1);

  Outcome outcome = frame.total;
  if ((outcome.blocker_bits & Outcome::kLengthBit) == 0) cut_credit_ += kCutCreditPerVertex;
  outcome.blocker_bits &= (1U << depth) - 1;
  outcome.min_vertex = std::min(outcome.min_vertex, vertex);
  outcome.path_count += 1;
  outcome.step_count = 1 + step_count_ - initial_step_count;
  return outcome;
}

void PathSearch::visit_row(Frame& frame, unsigned depth) {
  const RowCache::Row row = load_row(depth);
  record_row(path_[depth], row.size);
  if (!row.is_long()) {
    frame.neighbors.clear();
    frame.neighbors.append(rows_.get_neighbors(row));
    return visit_neighbors(frame, depth);
  }
  const size_t reserved_size = std::min<size_t>(free_part_size_ / 2, row.size);
  free_part_size_ -= reserved_size;
  for (RowCache::Cursor cursor; !cursor.is_at_end() && mode_ != Mode::kAbandoned;) {
    rows_.fetch_part(path_[depth], row.size, reserved_size + part_size_min_, cursor, frame.neighbors);
    visit_neighbors(frame, depth);
  }
  frame.neighbors = {};
  free_part_size_ += reserved_size;
}

void PathSearch::visit_neighbors(Frame& frame, unsigned depth) {
  for (frame.next_index = 0; frame.next_index < frame.neighbors.size() && mode_ != Mode::kAbandoned;) {
    const Vertex neighbor = frame.neighbors[frame.next_index++];
    if (++step_count_ % kStepsPerCheck == 0) check_limits();
    if (neighbor < path_[0]) continue;
    Outcome outcome{.path_count = 1, .step_count = 1};
    const unsigned blocker_depth = find_depth(path_, neighbor);
    if (neighbor == path_[0]) {
      outcome.reaches_start = true;
      add_cycle();
    } else if (blocker_depth > 0) {
      outcome.blocker_bits = 1U << blocker_depth;
      outcome.repeat_count = 1;
      ++repeat_count_;
    } else if (depth + 1 == request_.max_length()) {
      outcome.blocker_bits = Outcome::kLengthBit;
      outcome.min_vertex = neighbor;
      record_cut(frame, neighbor);
    } else {
      outcome = visit_vertex(neighbor);
    }
    frame.total.add_outcome(outcome);
    if (!frame.is_reducible) continue;
    if (!outcome.reaches_start && blocker_depth == 0) {
      outcome.blocker_bits &= (1U << depth) - 1;
      add_failure(frame, neighbor, outcome);
    } else {
      frame.kept_neighbors.push_back(neighbor);
    }
    if (frame.get_list_bytes() > own_list_bytes_) enforce_list_limit(frame);
  }
}

// The row of the path's last vertex. A miss also fetches those that the search is likely to need next at this
// depth: of the vertex's later siblings, and of the neighbors of its parent's later siblings.
RowCache::Row PathSearch::load_row(unsigned depth) {
  const Vertex vertex = path_[depth];
  if (const RowCache::Row* row = rows_.find_row(vertex)) return *row;
  const size_t batch_size = rows_.get_batch_size(depth);
  batch_.assign(1, vertex);
  const auto add_vertices = [&](std::span<const Vertex> vertices) {
    for (const Vertex other : vertices.first(std::min(vertices.size(), 4 * batch_size))) {
      if (batch_.size() == batch_size) break;
      if (other > path_[0] && find_depth(path_, other) == 0 && rows_.find_row(other) == nullptr &&
          reduced_rows_.find_row(other, path_, depth) == nullptr)
        batch_.push_back(other);
    }
  };
  if (depth == 0) {
    for (uint32_t i = 1; i < std::min<size_t>(starts_.get_count(), batch_size); ++i)
      batch_.push_back(starts_.first + i * starts_.stride);
  } else {
    add_vertices(std::span(frames_[depth - 1].neighbors).subspan(frames_[depth - 1].next_index));
    add_vertices(rows_.get_later_neighbors(path_[depth - 1]));
  }
  rows_.fetch_rows(batch_, depth);
  step_count_ += kStepsPerFetch;
  check_limits();
  return *rows_.find_row(vertex);
}

// ---- Reduced rows ----

// The lists of the frames before `depth` do not change until the search returns to them.
void PathSearch::reset_frame(unsigned depth) {
  Frame& frame = frames_[depth];
  frame.kept_neighbors.clear();
  frame.rare_failures.clear();
  frame.rare_groups.clear();
  frame.common_failures = {};
  frame.failure_count = frame.copied_row_bytes = frame.cut_count = frame.common_weight_max = 0;
  frame.is_reducible = depth > 0;
  frame.shared_list_bytes = memory_bytes_ / 16;
  if (depth == 0) return;
  const Frame& parent = frames_[depth - 1];
  frame.shared_list_bytes = std::min(parent.shared_list_bytes,
                                     parent.shared_list_bytes + own_list_bytes_ - parent.get_list_bytes());
}

// Empties the lists, and frees them unless they are within the frame's own memory.
void PathSearch::release_lists(Frame& frame) const {
  frame.kept_neighbors.clear();
  frame.rare_failures.clear();
  frame.rare_groups.clear();
  if (frame.kept_neighbors.capacity() * sizeof(Vertex) +
          frame.rare_failures.capacity() * sizeof(RareFailure) +
          frame.rare_groups.capacity() * sizeof(FailureGroup) <=
      own_list_bytes_)
    return;
  frame.kept_neighbors = {};
  frame.rare_failures = {};
  frame.rare_groups = {};
}

// Leaves a quarter of the shared memory to the deeper frames. Rare failures are given up first.
void PathSearch::enforce_list_limit(Frame& frame) const {
  const size_t bytes_max =
      own_list_bytes_ + std::max(frame.shared_list_bytes / 4 * 3, frame.copied_row_bytes);
  while (frame.get_list_bytes() > bytes_max && !frame.rare_failures.empty()) {
    merge_failures(frame, frame.rare_failures.size() / 2);
    frame.rare_failures.shrink_to_fit();
    frame.rare_groups.shrink_to_fit();
  }
  if (frame.get_list_bytes() <= bytes_max) return;
  frame.is_reducible = false;
  release_lists(frame);
}

void PathSearch::add_failure(Frame& frame, Vertex neighbor, const Outcome& outcome) {
  ++frame.failure_count;
  const uint32_t weight = outcome.get_weight();
  if (weight <= frame.common_weight_max) return frame.common_failures.add_outcome(outcome);
  frame.rare_failures.push_back({neighbor, weight});
  Array<FailureGroup>& groups = frame.rare_groups;
  const auto index = static_cast<size_t>(
      std::ranges::lower_bound(groups, weight, std::greater(), &FailureGroup::weight) - groups.begin());
  if (index == groups.size() || groups[index].weight != weight) {
    groups.extend(1);
    std::copy_backward(groups.begin() + index, groups.end() - 1, groups.end());
    groups[index] = {weight, 0, {}};
  }
  ++groups[index].failure_count;
  groups[index].outcome.add_outcome(outcome);
  const size_t rare_count_max = kRareCountMin + frame.failure_count / kFailuresPerRareFailure;
  if (frame.rare_failures.size() >= 2 * rare_count_max) merge_failures(frame, rare_count_max);
}

// Moves the lightest groups of rare failures to the common ones, until at most `rare_count_max` failures are
// left.
void PathSearch::merge_failures(Frame& frame, size_t rare_count_max) {
  size_t rare_count = frame.rare_failures.size();
  for (; rare_count > rare_count_max; frame.rare_groups.pop_back()) {
    const FailureGroup& group = frame.rare_groups.back();
    frame.common_failures.add_outcome(group.outcome);
    frame.common_weight_max = group.weight;
    rare_count -= group.failure_count;
  }
  const auto merged = std::ranges::remove_if(
      frame.rare_failures, [&](RareFailure failure) { return failure.weight <= frame.common_weight_max; });
  check_invariant(frame.rare_failures.size() - merged.size() == rare_count,
                  "each rare failure is in one group");
  frame.rare_failures.resize(rare_count);
}

void PathSearch::add_reduced_rows(Frame& frame, unsigned depth) {
  const size_t kept_count = frame.kept_neighbors.size();
  Outcome all_failures = frame.common_failures;
  if (all_failures.step_count >= kSavedStepsMin) all_failures.step_count = 0;  // The first row saves those.
  for (const RareFailure failure : frame.rare_failures) frame.kept_neighbors.push_back(failure.neighbor);
  for (const FailureGroup& group : frame.rare_groups) all_failures.add_outcome(group.outcome);
  add_reduced_row(frame, depth, frame.common_failures);
  frame.kept_neighbors.resize(kept_count);
  add_reduced_row(frame, depth, all_failures);
}

void PathSearch::add_reduced_row(const Frame& frame, unsigned depth, const Outcome& omitted) {
  if (omitted.step_count < kSavedStepsMin) return;
  ReducedRow row{.neighbors = {frame.kept_neighbors.begin(), frame.kept_neighbors.end()},
                 .depth_min = (omitted.blocker_bits & Outcome::kLengthBit) != 0 ? depth : 0,
                 .min_vertex = omitted.min_vertex,
                 .path_count = omitted.path_count,
                 .repeat_count = omitted.repeat_count,
                 .saved_steps = omitted.step_count};
  for (unsigned blocker_depth = 1; blocker_depth < depth; ++blocker_depth) {
    if ((omitted.blocker_bits >> blocker_depth & 1) != 0) row.blockers.push_back(path_[blocker_depth]);
  }
  reduced_rows_.add_row(path_[depth], path_[0], std::move(row));
}

// ---- Limits ----

void PathSearch::record_row(Vertex vertex, uint32_t size) {
  constexpr size_t kMemoryBytesPerSample = 128;
  if (mix_bits(vertex) % kSampledRowSize <= size &&
      sampled_vertices_.size() < memory_bytes_ / kMemoryBytesPerSample &&
      sampled_vertices_.insert(vertex).second)
    distinct_edge_count_ += std::max(size, kSampledRowSize);
}

// The customers of a hub at the maximum length, or their common payee, are charged like one ordinary row.
void PathSearch::record_cut(Frame& frame, Vertex neighbor) {
  if (frame.cut_count == kCutsPerRowMax ||
      std::exchange(recent_cuts_[neighbor % recent_cuts_.size()], neighbor) == neighbor)
    return;
  ++frame.cut_count;
  if (--cut_credit_ < 0) check_limits();
}

void PathSearch::check_limits() {
  budget_.poll_node();
  const uint64_t edge_count = kSampledRowSize + distinct_edge_count_;
  const uint64_t cycle_count_max =
      kCyclesPerEdgeMin * edge_count + std::min(kCyclesPerEdgeMax * edge_count, kCycleCountMax);
  if (mode_ != Mode::kWriting &&
      (cut_credit_ < 0 || cycle_count_ > cycle_count_max ||
       step_count_ > kStepsPerEdgeMax * edge_count + kCycleLengthMax * cycle_count_))
    mode_ = Mode::kAbandoned;
  if (mode_ != Mode::kWriting && is_probe_ && repeat_count_ == 0 &&
      step_count_ > kProbeStepsWithoutRepeatMax + kCycleLengthMax * cycle_count_)
    mode_ = Mode::kAbandoned;
}

// ---- Output ----

// The path's last vertex is the meeting vertex, and the vertices before it are the entries of its head.
void PathSearch::add_cycle() {
  const auto length = static_cast<unsigned>(path_.size());
  ++cycle_count_;
  if ((mode_ != Mode::kBuffering && mode_ != Mode::kWriting) || length < request_.min_length() ||
      std::ranges::none_of(
          slices_, [&](const Slice& slice) { return has_cycle(request_, slice, {path_.data(), length}); }))
    return;
  const double entry_bytes = block_limits_.entry_bytes + kBytesPerEntry;
  if (graph_bytes_ + length * entry_bytes > block_limits_.size_max) {
    if (mode_ == Mode::kBuffering) {
      mode_ = Mode::kCounting;
      return;
    }
    flush_graph();
  }
  const uint32_t start_index = graph_.add_start(path_[0]);
  const auto get_last_entry = [&](unsigned depth) {
    return std::array{static_cast<uint32_t>(graph_.get_vertices(kForward, depth).size() - 1)};
  };
  graph_bytes_ += entry_bytes;
  if (length == 1) return graph_.add_self_loop(path_[0]);
  for (; entry_depth_ + 2 < length; ++entry_depth_, graph_bytes_ += entry_bytes)
    graph_.add_entry(path_[entry_depth_ + 1], kForward, entry_depth_ + 1, get_last_entry(entry_depth_));
  graph_.add_pairing(start_index, path_.back(), {length - 2, 0}, get_last_entry(length - 2),
                     std::array{start_index});
}

void PathSearch::flush_graph() {
  if (!graph_.starts.empty())
    blocks_.add_graph(graph_, graph_bytes_ / block_limits_.size_max,
                      static_cast<double>(graph_.count_pairings()));
  graph_.clear();
  graph_bytes_ = entry_depth_ = 0;
}

}  // namespace roundtrip
