// Lists the cycles through a start vertex without regard to times and amounts. If a few accounts have very
// many transfers, this is far less work than the layers, whose slices multiply unless the rule confines
// times.
#pragma once

#include "search/transfers/half_join.h"

namespace roundtrip {

class AccountCycles {
 public:
  // `budget` must outlive the object. `state_count_max` is that of the layers. The object takes the memory of
  // their HalfJoin.
  AccountCycles(PartitionClient& client, const SearchRequest& request, size_t state_count_max,
                const WorkBudget& budget);

  // Returns false if `start` reaches too many edges, paths or cycles. Call it once.
  bool try_list_cycles(Vertex start);
  size_t get_candidate_count() const { return cycles_.get_hop_count(); }
  // Calls `visit(Candidate)` for each cycle with each of its hops as the first.
  void visit_candidates(auto visit) const {
    cycles_.visit_candidates([&](Candidate cycle) {
      for (unsigned first_hop = 0; first_hop < cycle.cycle.size(); ++first_hop)
        visit(Candidate{cycle.cycle, first_hop, /*is_proven=*/false});
    });
  }

 private:
  bool try_read_edges(Vertex start);
  bool try_extend_path(uint32_t number, unsigned length);

  const unsigned min_length_;
  const unsigned max_length_;
  const size_t edge_count_max_;
  const size_t hop_count_max_;
  const WorkBudget& budget_;
  ExtensionReader reader_;

  KeyNumbering vertices_;  // the start vertex has the number 0
  Array<uint64_t> edges_;  // the numbers of the source and the target, ascending
  size_t remaining_step_count_;
  std::array<Vertex, kCycleLengthMax> path_{};
  CandidateList cycles_;
};

}  // namespace roundtrip
