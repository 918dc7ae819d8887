#include "cluster/node/execution/common_part_cache.h"

#include <algorithm>
#include <functional>

namespace roundtrip {
namespace {

// The coordinator refers only to the last part that it sent, but commands may overtake one another.
constexpr size_t kPartCountMax = 4;

}  // namespace

bool CommonPartCache::try_complete_command(RunTaskCommand& command) {
  const std::lock_guard lock(mutex_);
  if (!command.omits_common_part()) {
    if (commands_.size() == kPartCountMax) commands_.pop_front();
    commands_.emplace_back(command).clear_grouped_tasks();
  } else if (!try_restore_common_part(command)) {
    return false;
  }
  return std::ranges::all_of(*command.mutable_grouped_tasks(),
                             std::bind_front(&CommonPartCache::try_restore_common_part, this));
}

bool CommonPartCache::try_restore_common_part(RunTaskCommand& command) const {
  const auto complete =
      std::ranges::find(commands_, command.common_part_id(), &RunTaskCommand::common_part_id);
  if (complete == commands_.end() || complete->inputs_size() != command.inputs_size()) return false;
  command.set_parameters(complete->parameters());
  for (int index = 0; index < command.inputs_size(); ++index) {
    if (complete->inputs(index).is_common()) *command.mutable_inputs(index) = complete->inputs(index);
  }
  command.set_omits_common_part(false);
  return true;
}

}  // namespace roundtrip
