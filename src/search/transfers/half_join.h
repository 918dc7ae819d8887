// Lists the candidates in a set of layers: each simple cycle of accounts, once for each of its hops with
// which a chain of the layers' transfers goes round it.
#pragma once

#include "search/transfers/transfer_layers.h"

namespace roundtrip {

struct Candidate {
  std::span<const Vertex> cycle;  // begins with the start vertex
  unsigned first_hop;             // the hop from cycle[first_hop] has the earliest transfer
  bool is_proven = true;          // a chain is known to begin with that hop
};

// Holds candidates without padding.
class CandidateList {
 public:
  void add_candidate(Candidate candidate) {
    words_.push_back(candidate.cycle.size() << kLengthShift | (candidate.is_proven ? kProvenBit : 0) |
                     candidate.first_hop);
    words_.append(candidate.cycle);
    hop_count_ += candidate.cycle.size();
  }
  // Calls `visit(Candidate)`.
  void visit_candidates(auto visit) const {
    for (const uint32_t* word = words_.begin(); word != words_.end(); word += 1 + (*word >> kLengthShift))
      visit(Candidate{{word + 1, *word >> kLengthShift}, *word % kProvenBit, (*word & kProvenBit) != 0});
  }
  size_t get_hop_count() const { return hop_count_; }
  size_t get_candidate_count() const { return words_.size() - hop_count_; }
  void clear() {
    words_.clear();
    hop_count_ = 0;
  }

 private:
  static constexpr unsigned kLengthShift = 8;
  static constexpr unsigned kProvenBit = 1U << (kLengthShift - 1);

  Array<uint32_t> words_;  // for each candidate, its length, flag and first hop, and then its vertices
  size_t hop_count_ = 0;
};

class HalfJoin {
 public:
  // At most, for each state of the layers' limit.
  static constexpr size_t kBytesPerState = 100;

  // The arguments must outlive the join. `state_count_max` is that of the layers.
  HalfJoin(const SearchRequest& request, const TransferRule& rule, const TransferSlice& slice,
           const TransferLayers& layers, size_t state_count_max, const WorkBudget& budget);

  // Replaces the candidates. With `is_limited`, returns false as soon as the load exceeds 1.
  bool try_list_candidates(bool is_limited);
  const CandidateList& get_candidates() const { return candidates_; }
  // Frees the buffers that the join keeps between searches, and the candidates.
  void release_memory();
  // The largest of the memory, the steps and the candidates, relative to their limits.
  double get_load() const;
  // The side whose halves took more steps.
  Direction get_heavier_side() const {
    return step_counts_[kForward] >= step_counts_[kBackward] ? kForward : kBackward;
  }

 private:
  // A backward half that ends at the current meeting vertex.
  struct StoredHalf {
    uint32_t first_vertex;  // in half_vertices_, by ascending depth, without the meeting vertex
    uint64_t last_probe;    // the last forward half with which it was joined
  };
  struct Level {
    Array<ChainState> states;
    StateSet set;
  };

  bool should_stop();
  void close_cycles(uint32_t endpoint);
  void join_halves(uint32_t endpoint);
  bool has_length(unsigned forward_depth, unsigned backward_depth) const;
  bool may_meet(Direction side, const TransferLayers::Group& group, const ChainState& state) const;
  void trace_group(Direction side, const TransferLayers::Group& group, auto admits_state, auto visit_half);
  void trace_states(Direction side, unsigned depth, unsigned length, auto visit_half);
  void store_half(unsigned length, std::span<const ChainState> first_hops);
  void probe_half(unsigned length, std::span<const ChainState> first_hops);

  const TransferRule& rule_;
  const TransferLayers& layers_;
  const WorkBudget& budget_;
  const unsigned min_length_;
  const unsigned max_length_;
  const std::array<unsigned, 2> min_depths_;  // by Direction
  const size_t state_count_max_;
  std::array<int64_t, kCycleLengthMax + 1>
      max_spans_{};  // by length; the gaps may allow less than the rule's span

  bool is_limited_ = true;
  std::array<uint64_t, 2> step_counts_{};  // by Direction
  uint64_t probe_step_count_ = 0;
  uint64_t next_check_step_count_ = 0;
  bool is_stopped_ = false;
  size_t peak_half_bytes_ = 0;
  CandidateList candidates_;

  std::array<Vertex, kCycleLengthMax + 1> path_{};  // of the current half, by depth
  std::vector<Level> levels_;                       // by depth
  Array<StoredHalf> halves_;
  Array<Vertex> half_vertices_;
  // By the length of the half: the states of its hop into the start vertex, tagged with the half's index.
  std::array<Array<ChainState>, kCycleLengthMax> half_states_;
  size_t half_bytes_ = 0;
  uint64_t probe_count_ = 0;
};

}  // namespace roundtrip
