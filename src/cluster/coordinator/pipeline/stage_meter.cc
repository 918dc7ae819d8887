#include "cluster/coordinator/pipeline/stage_meter.h"

namespace roundtrip {

StageMeter::StageMeter(const Membership& membership) : membership_(membership) {
  for (NodeIndex node = 0; node < membership.size(); ++node)
    nodes_.push_back({membership[node].session, membership[node].load.busy_slot_seconds()});
}

void StageMeter::count_task(NodeIndex node, const TaskPlan& task) {
  if (node < nodes_.size()) nodes_[node].work += estimate_task_work(task);
}

std::vector<NodeSpeedTable::WorkSample> StageMeter::list_samples() const {
  std::vector<NodeSpeedTable::WorkSample> samples;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    const Member& member = membership_[node];
    if (nodes_[node].work == 0 || member.session != nodes_[node].session) continue;
    samples.push_back(
        {node, nodes_[node].work, member.load.busy_slot_seconds() - nodes_[node].start_busy_seconds});
  }
  return samples;
}

}  // namespace roundtrip
