#include "cluster/coordinator/pipeline/home_balancer.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <set>
#include <utility>

namespace roundtrip {
namespace {

// A task moves only if its new home then finishes in this fraction of the time of its old home. The measured
// capacities are inexact, and a moved task reads some of its input remotely.
constexpr double kFinishTimeRatioMax = 0.92;

class HomeBalancer {
 public:
  HomeBalancer(std::span<BalancedTask> tasks, std::span<const double> capacities, double fixed_work)
      : capacities_(capacities), work_(capacities.size(), fixed_work), tasks_by_home_(capacities.size()) {
    for (BalancedTask& task : tasks) {
      work_[task.home] += task.work;
      tasks_by_home_[task.home].push_back(&task);
    }
  }

  // It ends because every move lowers the later one of its two nodes' finish times.
  void move_tasks() {
    std::set<std::pair<double, NodeIndex>> sources;  // by finish time
    for (NodeIndex node = 0; node < work_.size(); ++node) {
      if (capacities_[node] > 0) sources.emplace(get_finish_time(node), node);
    }
    while (!sources.empty()) {
      const NodeIndex source = sources.extract(std::prev(sources.end())).value().second;
      const std::optional<Move> move = find_move(source);
      if (!move) continue;
      sources.erase({get_finish_time(move->target), move->target});
      std::erase(tasks_by_home_[source], move->task);
      work_[source] -= move->task->work;
      if (move->is_remote) move->task->work *= std::exchange(move->task->remote_work_factor, 1);
      work_[move->target] += move->task->work;
      move->task->home = move->target;
      // An equivalent node may itself have too many tasks, and pass one on.
      tasks_by_home_[move->target].push_back(move->task);
      for (const NodeIndex node : {source, move->target}) sources.emplace(get_finish_time(node), node);
    }
  }

 private:
  struct Move {
    BalancedTask* task;
    NodeIndex target;
    bool is_remote;
  };

  double get_finish_time(NodeIndex node, double added_work = 0) const {
    return capacities_[node] > 0 ? (work_[node] + added_work) / capacities_[node] : INFINITY;
  }

  std::optional<Move> find_move(NodeIndex source) const {
    const std::vector<BalancedTask*>& tasks = tasks_by_home_[source];
    if (tasks.empty()) return std::nullopt;
    std::optional<Move> best;
    double best_time = kFinishTimeRatioMax * get_finish_time(source);
    const auto consider_move = [&](BalancedTask* task, NodeIndex target, bool is_remote) {
      const double work = task->work * (is_remote ? task->remote_work_factor : 1);
      if (const double time = get_finish_time(target, work); time < best_time) {
        best = {task, target, is_remote};
        best_time = time;
      }
    };
    for (BalancedTask* task : tasks) {
      for (const NodeIndex target : task->equivalent_nodes) consider_move(task, target, /*is_remote=*/false);
    }
    if (best) return best;
    BalancedTask* const smallest_task = std::ranges::min(tasks, {}, &BalancedTask::work);
    for (NodeIndex target = 0; target < work_.size(); ++target)
      consider_move(smallest_task, target, /*is_remote=*/true);
    return best;
  }

  std::span<const double> capacities_;
  std::vector<double> work_;  // by node
  std::vector<std::vector<BalancedTask*>> tasks_by_home_;
};

}  // namespace

void balance_homes(std::span<BalancedTask> tasks, std::span<const double> capacities, double fixed_work) {
  HomeBalancer(tasks, capacities, fixed_work).move_tasks();
}

}  // namespace roundtrip
