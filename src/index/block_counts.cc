#include "index/block_counts.h"

#include "base/compute_pool.h"
#include "results/cycle_enumerator.h"

namespace roundtrip {
namespace {

// Some cycles, and the greatest score of their accounts. The score is 0 if there are none.
struct Tally {
  uint64_t count = 0;
  uint32_t score = 0;
};

void add_to_cell(uint64_t& cell, Tally tally) {
  constexpr uint64_t kScoreMask = (uint64_t{1} << BlockCounts::kScoreBits) - 1;
  cell = std::max(cell, (cell & ~kScoreMask) | tally.score) + (tally.count << BlockCounts::kScoreBits);
}

// Tests every pair of half paths, but updates the cells of a path's accounts only once, for all its cycles.
class PairingCounter {
 public:
  PairingCounter(const PathCodec& codec, const uint8_t* scores, uint64_t* cells)
      : codec_(codec), scores_(scores), cells_(cells) {}

  void count_pairing(uint32_t start, uint32_t meeting, const HalfPaths& heads, const HalfPaths& tails) {
    const HalfPaths& inner = heads.count > tails.count ? heads : tails;
    const HalfPaths& outer = heads.count > tails.count ? tails : heads;
    const uint32_t end_score = std::max(scores_[start], scores_[meeting]);
    const bool is_usual = inner.word_count == 1 && inner.depth == 2 && outer.depth == 2;
    const Tally total =
        is_usual ? count_paths(inner, outer, end_score, 1, 2, 2)
                 : count_paths(inner, outer, end_score, inner.word_count, inner.depth, outer.depth);
    add_to_cell(cells_[start], total);
    add_to_cell(cells_[meeting], total);
  }

 private:
  [[gnu::always_inline]] uint32_t score_path(const uint64_t* path, unsigned depth, uint32_t score) const {
    for (; depth > 0; --depth) score = std::max<uint32_t>(score, scores_[codec_.get_account(path, depth)]);
    return score;
  }

  [[gnu::always_inline]] void add_to_path(const uint64_t* path, unsigned depth, Tally tally) const {
    for (; depth > 0; --depth) add_to_cell(cells_[codec_.get_account(path, depth)], tally);
  }

  // Inlining makes the last three constants in the usual case. `stride` is the number of words per inner
  // path.
  [[gnu::always_inline]] Tally count_paths(const HalfPaths& inner, const HalfPaths& outer, uint32_t end_score,
                                           size_t stride, unsigned inner_depth, unsigned outer_depth) {
    inner_paths_.resize(inner.count);
    InnerPath* const inner_paths = inner_paths_.data();
    for (size_t index = 0; index < inner.count; ++index)
      inner_paths[index] = {.own_score = score_path(inner.words + index * stride, inner_depth, end_score)};
    Tally total;
    for (size_t outer_index = 0; outer_index < outer.count; ++outer_index) {
      const uint64_t* const path = outer.get_path(outer_index).data();
      std::array<uint64_t, kEntryDepthMax> patterns;
      for (unsigned index = 0; index < outer_depth; ++index)
        patterns[index] = codec_.make_pattern(codec_.get_account(path, index + 1));
      const uint32_t outer_score = score_path(path, outer_depth, 0);
      Tally tally;
      for (size_t index = 0; index < inner.count; ++index) {
        uint64_t matches = 0;
        for (const uint64_t pattern : std::span(patterns).first(outer_depth)) {
          for (size_t word = 0; word < stride; ++word)
            matches |= codec_.match_pattern(inner.words[index * stride + word], pattern);
        }
        const uint32_t is_cycle = matches == 0;
        const uint32_t score = std::max(outer_score, inner_paths[index].own_score) & -is_cycle;
        inner_paths[index].cycle_count += is_cycle;
        inner_paths[index].score = std::max(inner_paths[index].score, score);
        tally = {tally.count + is_cycle, std::max(tally.score, score)};
      }
      add_to_path(path, outer_depth, tally);
      total = {total.count + tally.count, std::max(total.score, tally.score)};
    }
    for (size_t index = 0; index < inner.count; ++index)
      add_to_path(inner.words + index * stride, inner_depth,
                  {inner_paths[index].cycle_count, inner_paths[index].score});
    return total;
  }

  struct InnerPath {
    uint32_t own_score;  // with the start and the meeting vertex
    uint32_t cycle_count;
    uint32_t score;  // of its cycles
  };

  const PathCodec codec_;
  const uint8_t* const scores_;
  uint64_t* const cells_;
  Array<InnerPath> inner_paths_;
};

}  // namespace

BlockCounts::BlockCounts(BlockReader& reader, unsigned max_length, std::span<const uint8_t> scores)
    : scores_(scores), cells_(max_length) {
  if (const CycleGraph* graph = reader.find_graph()) {
    count_graph(*graph);
    return;
  }
  reader.visit_cycles([&](unsigned length, std::span<const uint32_t> indexes) {
    uint64_t* const cells = get_cells(length);
    for (; !indexes.empty(); indexes = indexes.subspan(length)) {
      Tally tally{1};
      for (const uint32_t index : indexes.first(length))
        tally.score = std::max<uint32_t>(tally.score, scores[index]);
      for (const uint32_t index : indexes.first(length)) add_to_cell(cells[index], tally);
    }
  });
}

uint64_t* BlockCounts::get_cells(unsigned length) {
  check_cycle_length(length, cells_.size());
  Array<uint64_t>& cells = cells_[length - 1];
  if (cells.empty()) cells.assign(scores_.size(), 0);
  return cells.data();
}

void BlockCounts::count_graph(const CycleGraph& graph) {
  for (const uint32_t start_index : graph.self_loops)
    add_to_cell(get_cells(1)[graph.starts[start_index]], {1, scores_[graph.starts[start_index]]});
  CycleEnumerator enumerator(graph, Array<uint64_t>(scores_.size(), 0));
  for (const CycleGraph::PairingSet& set : graph.pairing_sets) {
    if (set.meetings.empty()) continue;
    PairingCounter counter(enumerator.get_codec(), scores_.data(), get_cells(set.get_cycle_length()));
    enumerator.visit_pairings(set, [&](const PairingBatch& batch) {
      for (size_t index = 0; index < batch.count; ++index) {
        counter.count_pairing(graph.starts[set.start_indexes[batch.first_index + index]],
                              set.meetings[batch.first_index + index], batch.get_paths(kForward, index),
                              batch.get_paths(kBackward, index));
      }
      ComputePool::run_pending_jobs();
    });
  }
}

uint32_t BlockCounts::read_cells(size_t account_index, LengthCounts& cells) const {
  uint32_t mask = 0;
  for (unsigned index = 0; index < cells_.size(); ++index) {
    cells[index] = cells_[index].empty() ? 0 : cells_[index][account_index];
    mask |= uint32_t{cells[index] != 0} << index;
  }
  return mask;
}

}  // namespace roundtrip
