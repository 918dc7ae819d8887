#include "metadata/term_succession.h"

#include <algorithm>

#include "base/error.h"

namespace roundtrip {

void check_term_succession(const CoordinatorTerm& highest_term, const CoordinatorTerm& term) {
  if (highest_term.epoch() == 0) return;
  if (term.cluster_id() != highest_term.cluster_id() &&
      std::ranges::count(term.replaced_cluster_ids(), highest_term.cluster_id()) == 0) {
    throw Error(ErrorCode::kConflict,
                "the coordinator is of cluster {:016x}, but the node's file `term` names cluster {:016x}. "
                "If the node is meant to join and no seed reports a data loss, stop the node, delete "
                "`term` in its data directory and start it",
                term.cluster_id(), highest_term.cluster_id());
  }
  if (term.epoch() < highest_term.epoch()) {
    throw Error(ErrorCode::kConflict, "epoch {} has been replaced by epoch {}", term.epoch(),
                highest_term.epoch());
  }
  if (term.epoch() == highest_term.epoch() && highest_term.election_id() != 0 &&
      term.election_id() != highest_term.election_id()) {
    throw Error(ErrorCode::kConflict, "epoch {} was already used by another election", term.epoch());
  }
}

Transaction make_data_loss_acceptance() { return Transaction().put_value(kLossAcceptedKey, ""); }

void skip_lost_terms(const CoordinatorTerm& lost_term, CoordinatorTerm& term) {
  term.set_epoch(std::max(term.epoch(), lost_term.epoch()) + kSkippedEpochCount);
  if (lost_term.epoch() == 0 || lost_term.cluster_id() == term.cluster_id()) return;
  term.add_replaced_cluster_ids(term.cluster_id());
  term.set_cluster_id(lost_term.cluster_id());
}

}  // namespace roundtrip
