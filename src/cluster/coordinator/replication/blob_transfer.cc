#include "cluster/coordinator/replication/blob_transfer.h"

#include "cluster/control_methods.h"

namespace roundtrip {

void BlobTransfer::start_transfer(NodeIndex node, Callback on_end) {
  state_ = std::make_unique<State>();
  state_->node = node;
  state_->on_end = std::move(on_end);
  state_->progress_time = context_.get_time_seconds();
}

void BlobTransfer::start_write(NodeIndex node, WriteBlobCommand command, Callback on_end) {
  start_transfer(node, std::move(on_end));
  state_->contents.swap(*command.mutable_contents());
  *state_->command.mutable_write_blob() = std::move(command);
  context_.environment.confirm_writes(state_->guard.wrap_callback([this] { write_part(0); }));
}

void BlobTransfer::start_read(NodeIndex node, const std::string& blob_id, Callback on_end) {
  start_transfer(node, std::move(on_end));
  state_->command.set_read_local_blob(blob_id);
  for (const NodeIndex holder : context_.catalog.list_live_holders(blob_id))
    state_->command.add_read_replicas(context_.membership[holder].get_address());
  read_part();
}

void BlobTransfer::check_node() {
  if (!state_ || context_.membership[state_->node].is_up) return;
  end_transfer(
      Error(ErrorCode::kUnavailable, "node {} is down", context_.membership[state_->node].get_address()), {});
}

void BlobTransfer::write_part(size_t offset) {
  state_->progress_time = context_.get_time_seconds();
  const size_t end_offset = offset + kBlobPartBytes;
  const bool has_more = end_offset < state_->contents.size();
  NodeCommand command = state_->command;
  command.mutable_write_blob()->set_offset(offset);
  command.mutable_write_blob()->set_contents(state_->contents.substr(offset, kBlobPartBytes));
  command.mutable_write_blob()->set_has_more(has_more);
  const auto on_reply = [this, end_offset, has_more](const std::optional<Error>& error,
                                                     const CommandReply& reply) {
    if (!error && has_more) return write_part(end_offset);
    state_->contents.clear();
    end_transfer(error, reply.blob());
  };
  context_.send_command(state_->node, std::move(command), kLongCommandTimeoutSeconds,
                        state_->guard.wrap_callback(on_reply));
}

void BlobTransfer::read_part() {
  state_->progress_time = context_.get_time_seconds();
  state_->command.set_read_offset(state_->contents.size());
  const auto on_reply = [this](const std::optional<Error>& error, const CommandReply& reply) {
    state_->contents.reserve(reply.blob().size());
    state_->contents += reply.contents();
    if (!error && state_->contents.size() < reply.blob().size()) return read_part();
    end_transfer(error, reply.blob());
  };
  context_.send_command(state_->node, state_->command, kLongCommandTimeoutSeconds,
                        state_->guard.wrap_callback(on_reply));
}

void BlobTransfer::end_transfer(const std::optional<Error>& error, const BlobRef& blob) {
  const std::unique_ptr<State> state = std::move(state_);
  state->on_end(error, blob, state->contents);
}

}  // namespace roundtrip
