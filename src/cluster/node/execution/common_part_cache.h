// The parameters of a stage and the locations of its inputs grow with the cluster, so the coordinator sends
// them to a node once, not with every task. See RunTaskCommand::common_part_id. Thread-safe.
#pragma once

#include <deque>
#include <mutex>

#include "pipeline/pipeline.pb.h"

namespace roundtrip {

class CommonPartCache {
 public:
  // Stores the common part of `command`, or restores it and clears `omits_common_part`. Call it in the order
  // of arrival. It also completes the grouped tasks. Returns false if the part is unknown.
  bool try_complete_command(RunTaskCommand& command);

 private:
  // Requires `mutex_`.
  bool try_restore_common_part(RunTaskCommand& command) const;

  std::mutex mutex_;
  std::deque<RunTaskCommand> commands_;  // the latest complete ones
};

}  // namespace roundtrip
