// What the tasks of each stage do. partition_stages.cc has their order and their channels.
#include "partition/links.h"
#include "partition/partition_stages.h"
#include "partition/piece_assembly.h"
#include "partition/row_sender.h"
#include "partition/vertex_order.h"

namespace roundtrip {
namespace {

using enum PartitionChannel;

// The rows between two checks for cancellation.
constexpr uint32_t kCancellationRowCount = 1 << 14;

void request_edges(const PartitionTask& task) {
  GraphShard shard = task.get_shard();
  // For all stages of the shard.
  task.check_memory(estimate_partition_memory_bytes(shard));
  *shard.mutable_in_edges() = task.get_context().input_blobs.front();
  const Adjacency edges = load_in_edges(task.get_context().blobs, shard);
  const Array<ComponentId> ids = task.load_component_ids();
  Array<uint32_t> in_degrees(ids.size(), 0);
  LinkRequestWriter writer(task, kAllLinks, ids);
  for (uint32_t index = 0; index < ids.size(); ++index) {
    if (index % kCancellationRowCount == 0) task.get_context().throw_if_cancelled();
    if (ids[index] == kAcyclicComponent) continue;
    in_degrees[index] = edges.get_degree(index);
    writer.request_links(index, edges.get_row(index));
  }
  writer.finish();
  task.save_array(kInDegrees, in_degrees);
}

void accept_edges(const PartitionTask& task) {
  task.save_array(kOutDegrees, accept_links(task, kAllLinks, task.load_component_ids()));
}

void filter_edges(const PartitionTask& task) {
  ShardDegrees degrees = {task.load_array(kOutDegrees), task.load_array(kInDegrees)};
  remove_rejected_links(task, kAllLinks, [&](uint32_t index) { --degrees[kBackward][index]; });
  task.save_array(kInDegrees, degrees[kBackward]);
  send_key_runs(task, degrees);
}

void translate_sources(const PartitionTask& task) {
  const Array<Vertex> ranks = receive_ranks(task);
  task.save_array(kRanks, ranks);
  send_link_values(task, kAllLinks, kForward, ranks);
}

PartitionResult build_piece(const PartitionTask& task) {
  PartitionResult result = assemble_piece(task);
  if (task.get_index() > 0) return result;
  const auto input = parse_task_message<SearchPlanInput>(task.get_context().arguments);
  std::vector<DegreeBucket> buckets;
  for (int i = 0; i < input.vertex_counts_size(); ++i)
    buckets.push_back({input.vertex_counts(i), input.degree_products(i)});
  *result.mutable_layout() = task.get_parameters().layout();
  result.mutable_plan()->MergeFrom(
      plan_search(buckets, result.layout().edge_count(), input.range_count(), input.max_length()));
  return result;
}

template <auto kRunTask>
std::string run_task(TaskContext& context) {
  const PartitionTask task(context);
  if constexpr (std::is_void_v<decltype(kRunTask(task))>) {
    kRunTask(task);
    return {};
  } else {
    return kRunTask(task).SerializeAsString();
  }
}

constexpr TaskProgram kPrograms[] = {
    {"partition.request", run_task<request_edges>},       {"partition.accept", run_task<accept_edges>},
    {"partition.filter", run_task<filter_edges>},         {"partition.rank", run_task<position_key_runs>},
    {"partition.translate", run_task<translate_sources>}, {"partition.send", run_task<send_rows>},
    {"partition.build", run_task<build_piece>},
};

}  // namespace

std::span<const TaskProgram> list_partition_programs() { return kPrograms; }

}  // namespace roundtrip
