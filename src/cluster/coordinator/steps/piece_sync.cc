#include "cluster/coordinator/steps/piece_sync.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace roundtrip {
namespace {

constexpr double kCheckSeconds = 0.1;
// A copy is overdue after this many seconds plus this multiple of the median.
constexpr double kOverdueSeconds = 2;
constexpr double kOverdueMedianCount = 3;
constexpr double kFailureExclusionSeconds = 1;
// After more failed copies, the source is taken to be at fault.
constexpr unsigned kFailureCountMax = 3;

}  // namespace

PieceSync::PieceSync(CoordinatorContext& context, PartitionResult& graph) : context_(context) {
  for (PieceRecord& piece : *graph.mutable_pieces()) pieces_.push_back({piece.mutable_blob()});
  for (Piece& piece : pieces_) {
    for (const std::string& address : piece.blob->replicas()) {
      const NodeIndex node = context.membership.find_or_add_node(address);
      if (context.membership[node].is_up) request_copy(piece, node);
    }
  }
}

// A node that is syncing its copy answers when that has ended. Any other fetches the blob.
void PieceSync::request_copy(Piece& piece, NodeIndex node) {
  NodeCommand command;
  *command.mutable_copy_blob() = *piece.blob;
  piece.copies.push_back({node, context_.get_time_seconds()});
  ++pending_count_;
  context_.send_command(
      node, std::move(command), kLongCommandTimeoutSeconds,
      guard_.wrap_callback([this, &piece, node](const std::optional<Error>& error, const CommandReply&) {
        handle_reply(piece, node, error);
      }));
}

void PieceSync::handle_reply(Piece& piece, NodeIndex node, const std::optional<Error>& error) {
  --pending_count_;
  const auto copy = std::ranges::find(piece.copies, node, &Copy::node);
  if (error) {
    spdlog::warn("piece_sync_failed blob={} node={} error=\"{}\"", piece.blob->id(),
                 context_.membership[node].get_address(), error->what());
    context_.membership.exclude_node(node, kFailureExclusionSeconds, error->what());
    piece.copies.erase(copy);
    ++piece.failure_count;
    return;
  }
  copy->is_synced = true;
  if (2 * ++synced_count_ <= pieces_.size() * context_.copy_count)
    typical_sync_seconds_ = context_.get_time_seconds() - start_time_;
}

PieceSync::State PieceSync::poll_state() {
  const double now = context_.get_time_seconds();
  if (pending_count_ > 0 && now < check_time_ + kCheckSeconds) return State::kPending;
  check_time_ = now;
  const Placement placement(context_.membership, context_.copy_count);
  bool is_pending = false;
  for (Piece& piece : pieces_) {
    const State state = advance_piece(piece, placement);
    if (state == State::kPieceLost) return state;
    is_pending |= state == State::kPending;
  }
  return is_pending ? State::kPending : State::kSynced;
}

PieceSync::State PieceSync::advance_piece(Piece& piece, const Placement& placement) {
  const Membership& membership = context_.membership;
  const double overdue_start_time =
      context_.get_time_seconds() - kOverdueSeconds - kOverdueMedianCount * typical_sync_seconds_;
  std::vector<NodeIndex> synced_nodes;
  size_t pending_count = 0;
  size_t timely_count = 0;
  for (const Copy& copy : piece.copies) {
    if (!membership[copy.node].is_up) continue;
    if (copy.is_synced) synced_nodes.push_back(copy.node);
    pending_count += !copy.is_synced;
    timely_count += copy.is_synced || copy.start_time > overdue_start_time;
  }
  if (synced_nodes.empty()) return pending_count > 0 ? State::kPending : State::kPieceLost;
  const std::vector<std::string> addresses = membership.list_addresses(synced_nodes);
  piece.blob->mutable_replicas()->Assign(addresses.begin(), addresses.end());
  if (synced_nodes.size() >= context_.copy_count) return State::kSynced;
  if (piece.failure_count > kFailureCountMax) return State::kPieceLost;
  if (timely_count >= context_.copy_count) return State::kPending;
  for (const std::string& address : placement.place_copies(synced_nodes.front())) {
    const NodeIndex node = *membership.find_node(address);
    if (std::ranges::count(piece.copies, node, &Copy::node) > 0 ||
        !placement.can_store_together(node, synced_nodes.front())) {
      continue;
    }
    request_copy(piece, node);
    break;
  }
  return State::kPending;
}

}  // namespace roundtrip
