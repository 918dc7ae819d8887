#include "cluster/coordinator/runner/job_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/job_status.h"

namespace roundtrip {
namespace {

std::vector<NodeIndex> list_up_nodes(const Membership& membership) {
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    if (membership[node].is_up) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace

Job* JobQueue::find_next_job() const {
  Job* job = context_.jobs.find_next_job();
  return job != nullptr && is_deferred(*job) ? find_other_job(nullptr) : job;
}

Job* JobQueue::find_other_job(const Job* job) const {
  Job* best = nullptr;
  std::pair<double, std::pair<int64_t, uint64_t>> best_order;
  for (Job* other : context_.jobs.list_jobs()) {
    if (other == job || is_terminal_state(other->record.state()) || other->is_submit_pending) continue;
    const decltype(best_order) order(
        is_deferred(*other) ? deferral_by_job_.at(other->get_id()).time : -INFINITY,
        other->get_queue_order());
    if (best == nullptr || order < best_order) std::tie(best, best_order) = std::pair(other, order);
  }
  return best;
}

bool JobQueue::has_higher_priority_job(const Job& job) const {
  const Job* other = find_other_job(&job);
  return other != nullptr && !is_deferred(*other) && other->get_spec().priority() > job.get_spec().priority();
}

void JobQueue::defer_job(Job& job, Stall stall) {
  spdlog::warn("job_deferred job={} reason={:?}", job.get_spec().name(), stall.reason);
  stall.reason += "; other jobs run meanwhile";
  Deferral deferral{.time = context_.get_time_seconds()};
  if (!stall.missing_nodes.empty()) deferral.up_nodes = list_up_nodes(context_.membership);
  job.deferral_stall = std::move(stall);
  deferral_by_job_[job.get_id()] = std::move(deferral);
}

void JobQueue::remove_outdated_deferrals() {
  if (deferral_by_job_.empty()) return;
  const std::vector<NodeIndex> up_nodes = list_up_nodes(context_.membership);
  for (auto entry = deferral_by_job_.begin(); entry != deferral_by_job_.end();) {
    const auto& [job_id, deferral] = *entry++;
    Job* job = context_.jobs.find_job_by_id(job_id);
    if (job != nullptr && deferral.up_nodes && !std::ranges::includes(*deferral.up_nodes, up_nodes))
      remove_deferral(*job);
  }
}

void JobQueue::remove_deferral(Job& job) {
  job.deferral_stall.reset();
  deferral_by_job_.erase(job.get_id());
}

}  // namespace roundtrip
