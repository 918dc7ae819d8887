#pragma once

#include <algorithm>
#include <cstdint>

namespace roundtrip {

// Ends a traversal once it is bound by latency. It may run `sparse_round_limit` rounds ahead of those that
// its work pays for, so it crosses short links between large communities but does not follow a long chain.
class RoundCredit {
 public:
  RoundCredit(uint32_t worker_count, uint64_t sparse_round_limit)
      : round_cost_(kWorkerEdgesPerRound * worker_count),
        credit_max_(sparse_round_limit * round_cost_),
        credit_(credit_max_) {}

  bool allows_round() const { return credit_ >= round_cost_; }
  // `edge_count` is the number of edges that all workers followed.
  void record_round(uint64_t edge_count) {
    credit_ = std::min(credit_ - round_cost_ + edge_count, credit_max_);
  }

 private:
  static constexpr uint64_t kWorkerEdgesPerRound = 8192;

  uint64_t round_cost_;
  uint64_t credit_max_;
  uint64_t credit_;
};

}  // namespace roundtrip
