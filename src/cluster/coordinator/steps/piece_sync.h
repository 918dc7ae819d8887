// Waits until every piece has the synced copies that a commit requires. Its builder has sent it to that many
// nodes, which sync it in the background. Another node copies it in place of one that fails or is slow.
#pragma once

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/planning/placement.h"

namespace roundtrip {

class PieceSync {
 public:
  enum class State : uint8_t { kPending, kSynced, kPieceLost };

  // `graph` must outlive it.
  PieceSync(CoordinatorContext& context, PartitionResult& graph);

  // With kSynced, the BlobRefs of the graph list the synced copies.
  State poll_state();

 private:
  struct Copy {
    NodeIndex node;
    double start_time;
    bool is_synced = false;
  };
  struct Piece {
    BlobRef* blob;
    std::vector<Copy> copies;
    unsigned failure_count = 0;
  };

  void request_copy(Piece& piece, NodeIndex node);
  void handle_reply(Piece& piece, NodeIndex node, const std::optional<Error>& error);
  State advance_piece(Piece& piece, const Placement& placement);

  CoordinatorContext& context_;
  std::vector<Piece> pieces_;
  const double start_time_ = context_.get_time_seconds();
  double check_time_ = start_time_;
  size_t pending_count_ = 0;
  size_t synced_count_ = 0;
  double typical_sync_seconds_ = 0;
  CallbackGuard guard_;
};

}  // namespace roundtrip
