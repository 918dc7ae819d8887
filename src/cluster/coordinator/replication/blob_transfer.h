// Moves a blob of any size between the coordinator's memory and one node, in parts of kBlobPartBytes.
// Destroying the object abandons its transfer.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cluster/coordinator/context.h"

namespace roundtrip {

class BlobTransfer {
 public:
  // `contents` is empty after a write. The callback may start the next transfer.
  using Callback = std::function<void(const std::optional<Error>& error, const BlobRef& blob,
                                      const std::string& contents)>;

  explicit BlobTransfer(CoordinatorContext& context) : context_(context) {}

  // `command` has the whole contents. The first part waits until the queued transactions have committed.
  void start_write(NodeIndex node, WriteBlobCommand command, Callback on_end);
  void start_read(NodeIndex node, const std::string& blob_id, Callback on_end);
  // Ends the transfer with kUnavailable if its node is down.
  void check_node();

  bool is_running() const { return state_ != nullptr; }
  // Since the transfer started or its last part arrived; 0 unless it is running.
  double get_idle_seconds() const { return state_ ? context_.get_time_seconds() - state_->progress_time : 0; }

 private:
  struct State {
    NodeIndex node = 0;
    Callback on_end;
    NodeCommand command;  // without the contents
    std::string contents;
    double progress_time = 0;
    CallbackGuard guard;
  };

  void start_transfer(NodeIndex node, Callback on_end);
  void write_part(size_t offset);
  void read_part();
  void end_transfer(const std::optional<Error>& error, const BlobRef& blob);

  CoordinatorContext& context_;
  std::unique_ptr<State> state_;
};

}  // namespace roundtrip
