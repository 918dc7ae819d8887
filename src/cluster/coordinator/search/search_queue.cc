#include "cluster/coordinator/search/search_queue.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "search/phases/search_phases.h"

namespace roundtrip {
namespace {

// No further range is split while this many tasks are queued. It bounds the coordinator's memory and the size
// of a ledger snapshot.
constexpr size_t kQueuedTaskCountMax = 32768;

// Consecutive ranks are in different partitions, so each part has a stride of `partition_count`.
std::vector<SearchTask> split_by_partition(const SearchTask& range, uint32_t partition_count) {
  std::vector<SearchTask> tasks(std::min(partition_count, range.end_start() - range.first_start()));
  for (uint32_t offset = 0; offset < tasks.size(); ++offset) {
    tasks[offset].set_first_start(range.first_start() + offset);
    tasks[offset].set_end_start(range.end_start());
    tasks[offset].set_start_stride(partition_count);
  }
  return tasks;
}

}  // namespace

SearchQueue::SearchQueue(const Job& job, const SearchForecaster& forecaster,
                         const TaskCommitter& commit_tasks)
    : job_(job),
      forecaster_(forecaster),
      commit_tasks_(commit_tasks),
      partition_count_(job.get_layout().partition_count()),
      uses_cells_(job.uses_cells()),
      splits_phases_(job.splits_phases()) {
  entries_.fill(std::vector<Entries>(partition_count_ + 1));
  restart_obsolete_ranges();
  std::set<std::pair<uint32_t, bool>> queued_ranges;
  for (const auto& [task_id, open] : job.ledger.get_open_tasks())
    add_task(task_id, queued_ranges.emplace(open.range_index, is_local_phase(open.task)).second);
  while (!unsplit_entries_.empty() && unsplit_entries_.begin()->position == 0) split_next_range();
}

// A range with a task that no worker of this version can run starts again, and its other tasks end without a
// result.
void SearchQueue::restart_obsolete_ranges() {
  for (const bool is_restarting : {true, false}) {
    for (auto entry = job_.ledger.get_open_tasks().begin(); entry != job_.ledger.get_open_tasks().end();) {
      const auto& [task_id, open] = *entry++;
      const TaskLedger::Range& range = job_.ledger.get_ranges()[open.range_index];
      if (is_restarting && open.task.has_obsolete_slice() && !range.is_superseded(task_id)) {
        SearchResult result;
        result.set_restarts_range(true);
        result.add_children()->set_first_start(range.first_rank);
        result.mutable_children(0)->set_end_start(range.end_rank);
        commit_tasks_({task_id}, {result});
      } else if (!is_restarting && range.is_superseded(task_id)) {
        commit_tasks_({task_id}, {});
      }
    }
  }
}

bool SearchQueue::needs_split(const SearchTask& task) const {
  if (task.has_slice() || task.phase() != SEARCH_PHASE_ALL) return false;
  if (uses_cells_) return splits_phases_;
  return job_.get_layout().follows_communities() && get_start_stride(task) == 1 && partition_count_ > 1 &&
         task.end_start() - task.first_start() > 1;
}

void SearchQueue::add_task(TaskId task_id, bool may_be_sample) {
  const auto& [range_index, task] = job_.ledger.get_open_tasks().at(task_id);
  Entry entry{may_be_sample && forecaster_.needs_sample(range_index, task) ? 0 : range_index + 1, task_id};
  if (needs_split(task)) return static_cast<void>(unsplit_entries_.insert(entry));
  entry.is_slice = task.has_slice();
  if (is_local_phase(task)) {
    entry.kind = TaskKind::kHomeNode;
  } else if (uses_cells_ && (task.phase() == SEARCH_PHASE_CROSSING || get_start_stride(task) == 1)) {
    entry.kind = TaskKind::kCell;
  }
  if (entry.kind != TaskKind::kCell || task.phase() == SEARCH_PHASE_CROSSING)
    entry.home_partition = find_home_partition(job_.get_layout(), task);
  entries_[static_cast<size_t>(entry.kind)].at(entry.home_partition.value_or(partition_count_)).insert(entry);
  ++entry_counts_[static_cast<size_t>(entry.kind)];
  slice_count_ += entry.is_slice && entry.kind != TaskKind::kCell;
}

void SearchQueue::add_children(TaskId first_child_id) {
  for (TaskId task_id = first_child_id; job_.ledger.get_open_tasks().contains(task_id); ++task_id)
    add_task(task_id, /*may_be_sample=*/task_id == first_child_id);
}

TaskId SearchQueue::take_task(Entry entry) {
  entries_[static_cast<size_t>(entry.kind)][entry.home_partition.value_or(partition_count_)].erase(entry);
  --entry_counts_[static_cast<size_t>(entry.kind)];
  slice_count_ -= entry.is_slice && entry.kind != TaskKind::kCell;
  return entry.task_id;
}

const SearchQueue::Entries& SearchQueue::get_entries(TaskKind kind, std::optional<uint32_t> partition) const {
  return entries_[static_cast<size_t>(kind)][partition.value_or(partition_count_)];
}

std::optional<SearchQueue::Entry> SearchQueue::find_first_entry(TaskKind kind,
                                                                std::optional<uint32_t> partition,
                                                                bool accepts_slice) const {
  const Entries& entries = get_entries(kind, partition);
  const auto entry = accepts_slice ? entries.begin() : std::ranges::find(entries, false, &Entry::is_slice);
  return entry == entries.end() ? std::nullopt : std::optional(*entry);
}

std::optional<uint32_t> SearchQueue::find_unsplit_position() const {
  if (unsplit_entries_.empty() ||
      std::reduce(entry_counts_.begin(), entry_counts_.end()) >= kQueuedTaskCountMax) {
    return std::nullopt;
  }
  return unsplit_entries_.begin()->position;
}

// The samples of different ranges have different homes. Each phase has a sample of its own.
void SearchQueue::split_next_range() {
  const TaskId task_id = unsplit_entries_.extract(unsplit_entries_.begin()).value().task_id;
  const TaskLedger::OpenTask open = job_.ledger.get_open_tasks().at(task_id);
  const std::vector<SearchTask> children = splits_phases_ ? split_into_phases(job_.get_layout(), open.task)
                                                          : split_by_partition(open.task, partition_count_);
  SearchResult result;
  result.mutable_children()->Assign(children.begin(), children.end());
  const TaskId first_child_id = commit_tasks_({task_id}, {result});
  const uint32_t sample_start = children[open.range_index % children.size()].first_start();
  for (size_t index = 0; index < children.size(); ++index)
    add_task(first_child_id + index, /*may_be_sample=*/children[index].first_start() == sample_start);
}

size_t SearchQueue::count_tasks(TaskKind kind) const {
  const bool is_split_kind = splits_phases_ == (kind != TaskKind::kAnyNode);
  return entry_counts_[static_cast<size_t>(kind)] +
         (is_split_kind ? unsplit_entries_.size() * partition_count_ : 0);
}

size_t SearchQueue::count_tasks() const {
  return count_tasks(TaskKind::kAnyNode) + count_tasks(TaskKind::kHomeNode) + count_tasks(TaskKind::kCell);
}

}  // namespace roundtrip
