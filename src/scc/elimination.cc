#include "scc/elimination.h"

#include "exchange/all_to_all.h"
#include "scc/transpose.h"
#include "scc/traversal.h"

namespace roundtrip {
namespace {

constexpr size_t kHistoryBatchBytes = size_t{1} << 20;
constexpr size_t kHeaderValueCount = 3;
// How often a step that exceeds a worker's edge capacity is halved before it is given up.
constexpr int kHalvingCountMax = 3;
constexpr unsigned kPriorityBits = 20;
constexpr unsigned kRandomPriorityBits = 14;
constexpr uint32_t kNotCandidate = UINT32_MAX;

// A candidate is selected if its priority is smaller than that of every adjacent candidate.
struct SelectionPolicy {
  Array<uint32_t> priorities;
  std::vector<bool> is_blocked;

  uint32_t get_label(Direction, uint32_t index) const { return priorities[index]; }
  bool receive_label(Direction, uint32_t index, uint32_t priority) {
    if (priority <= priorities[index]) is_blocked[index] = true;
    return false;
  }
};

// Fewer shortcuts first, as in minimum-degree ordering, and otherwise at random.
uint32_t compute_priority(uint64_t shortcut_count, Vertex vertex, uint64_t seed) {
  const uint32_t random_bits = mix_bits(seed << 32 | vertex) >> (64 - kRandomPriorityBits);
  const auto magnitude = static_cast<uint32_t>(std::bit_width(shortcut_count / 8));
  return magnitude << kRandomPriorityBits | random_bits;
}

Array<uint32_t> select_independent_set(SccWorker& worker, const ResidualGraph& graph,
                                       uint64_t added_edge_count_max, uint64_t seed) {
  SelectionPolicy policy{Array<uint32_t>(worker.row_count, kNotCandidate),
                         std::vector<bool>(worker.row_count)};
  Traversal traversal(worker, graph.rows, kPriorityBits);
  Array<uint32_t> indexes;
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    const uint64_t out_degree = graph.rows[kForward].get_degree(index);
    const uint64_t in_degree = graph.rows[kBackward].get_degree(index);
    const uint64_t degree = in_degree + out_degree;
    if (degree == 0 || in_degree * out_degree > degree + added_edge_count_max) continue;
    policy.priorities[index] = compute_priority(in_degree * out_degree, worker.get_vertex(index), seed);
    indexes.push_back(index);
    for (const Direction direction : kDirections) traversal.activate_vertex(direction, index);
  }
  traversal.run_round(policy);
  const auto is_blocked = [&](uint32_t index) { return policy.is_blocked[index]; };
  indexes.resize(std::remove_if(indexes.begin(), indexes.end(), is_blocked) - indexes.begin());
  return indexes;
}

struct StepTotals {
  uint64_t vertex_count = 0;
  uint64_t edge_count = 0;
  bool fits_capacity = true;
};

StepTotals measure_step(SccWorker& worker, const ResidualGraph& graph, std::span<const uint32_t> indexes) {
  // Per direction and worker, an upper bound on its edges after the step; then the vertices and their edges.
  const size_t worker_count = worker.exchange.get_worker_count();
  std::vector<uint64_t> counts(2 * worker_count + 2);
  for (const Direction direction : kDirections) {
    const Adjacency& rows = graph.rows[direction];
    const Adjacency& opposite_rows = graph.rows[get_opposite(direction)];
    uint64_t* edge_counts = &counts[direction * worker_count];
    edge_counts[worker.worker_index] += rows.neighbors.size();
    for (const uint32_t index : indexes) {
      // The neighbor exchanges its edge to this vertex for the vertex's row.
      const uint64_t degree = rows.get_degree(index);
      for (const Vertex neighbor : opposite_rows.get_row(index)) {
        edge_counts[worker.numbering.get_shard(neighbor)] += degree - 1;
      }
      edge_counts[worker.worker_index] -= degree;
      counts.back() += degree;
    }
  }
  counts[2 * worker_count] = indexes.size();
  worker.exchange.reduce_all(counts, Reduction::kSum);
  const bool fits_capacity =
      std::max(counts[worker.worker_index], counts[worker_count + worker.worker_index]) <=
      worker.memory.edge_capacity;
  return {counts[2 * worker_count], counts.back(),
          worker.exchange.reduce_all(fits_capacity, Reduction::kMin) > 0};
}

// Replaces every vertex of `rows` by its representative.
void fetch_representatives(SccWorker& worker, std::span<const std::span<Vertex>> rows) {
  const VertexNumbering& numbering = worker.numbering;
  std::vector<Buffer> messages(numbering.get_shard_count());
  for (const std::span<Vertex> row : rows) {
    for (const Vertex vertex : row) {
      append_value(messages[numbering.get_shard(vertex)], numbering.get_local_index(vertex));
    }
  }
  messages = exchange_buffers(worker.exchange, std::move(messages));
  for (Buffer& message : messages) {
    for (uint8_t* entry = message.begin(); entry != message.end(); entry += sizeof(Vertex)) {
      store_unaligned(entry, worker.representatives[load_unaligned<uint32_t>(entry)]);
    }
  }
  messages = exchange_buffers(worker.exchange, std::move(messages));
  std::vector<ByteReader> replies(messages.begin(), messages.end());
  for (const std::span<Vertex> row : rows) {
    for (Vertex& vertex : row) vertex = replies[numbering.get_shard(vertex)].read_value<Vertex>();
  }
}

}  // namespace

bool VertexEliminator::try_eliminate_vertices(ResidualGraph& graph, const EliminationLimits& limits) {
  Array<uint32_t> indexes =
      select_independent_set(worker_, graph, limits.added_edge_count_max, steps_.size());
  for (int halving_count = 0;; ++halving_count) {
    const StepTotals totals = measure_step(worker_, graph, indexes);
    if (totals.edge_count < limits.removed_edge_count_min) return false;
    if (totals.vertex_count < std::max<uint64_t>(limits.removed_vertex_count_min, 1)) return false;
    if (totals.fits_capacity) break;
    if (halving_count == kHalvingCountMax) return false;
    indexes.resize(indexes.size() / 2);
  }
  record_step(graph, indexes);
  Array<EdgeGroup> groups(worker_.row_count, kDefaultGroup);
  for (const uint32_t index : indexes) groups[index] = kRemovedGroup;
  rebuild_graph(worker_, graph, groups, [&](RowBuilder& builder) {
    for (const uint32_t index : indexes) {
      for (const Vertex successor : graph.rows[kForward].get_row(index)) {
        builder.send_edges(graph.rows[kBackward].get_row(index), successor);
      }
    }
  });
  return true;
}

void VertexEliminator::record_step(const ResidualGraph& graph, std::span<const uint32_t> indexes) {
  Step& step = steps_.emplace_back(Step{SpillQueue(worker_.context, free_bytes_)});
  Array<uint32_t> values;
  const auto flush_values = [&] {
    step.batches.push_batch(as_bytes(values));
    ++step.batch_count;
    values.clear();
  };
  for (const uint32_t index : indexes) {
    const std::span<const Vertex> successors = graph.rows[kForward].get_row(index);
    const std::span<const Vertex> predecessors = graph.rows[kBackward].get_row(index);
    if (successors.empty() || predecessors.empty()) continue;
    values.append(std::array<uint32_t, kHeaderValueCount>{index, static_cast<uint32_t>(successors.size()),
                                                          static_cast<uint32_t>(predecessors.size())});
    values.append(successors);
    values.append(predecessors);
    if (values.size_bytes() >= kHistoryBatchBytes) flush_values();
  }
  if (!values.empty()) flush_values();
  free_bytes_ -= std::min(free_bytes_, step.batches.get_size_bytes());
}

void VertexEliminator::restore_vertices() {
  if (steps_.empty()) return;
  std::vector<uint64_t> batch_counts;
  for (const Step& step : steps_) batch_counts.push_back(step.batch_count);
  worker_.exchange.reduce_all(batch_counts, Reduction::kMax);
  for (; !steps_.empty(); steps_.pop_back()) {
    for (uint64_t i = 0; i < batch_counts[steps_.size() - 1]; ++i) {
      worker_.context.throw_if_cancelled();
      Buffer batch;
      steps_.back().batches.try_pop_batch(batch);
      restore_batch({reinterpret_cast<uint32_t*>(batch.data()), batch.size() / sizeof(uint32_t)});
    }
  }
}

void VertexEliminator::restore_batch(std::span<uint32_t> values) {
  std::vector<std::span<Vertex>> rows;
  for (size_t position = 0; position < values.size(); position += kHeaderValueCount + rows.back().size()) {
    rows.push_back(values.subspan(position + kHeaderValueCount, values[position + 1] + values[position + 2]));
  }
  fetch_representatives(worker_, rows);
  for (const std::span<Vertex> row : rows) {
    const uint32_t* header = row.data() - kHeaderValueCount;
    const std::span<Vertex> successors = row.first(header[1]);
    std::ranges::sort(successors);
    for (const Vertex representative : row.subspan(header[1])) {
      if (std::ranges::binary_search(successors, representative)) {
        worker_.representatives[header[0]] = representative;
      }
    }
  }
}

}  // namespace roundtrip
