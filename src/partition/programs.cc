// What the tasks of each stage do. partition_stages.cc has their order and their channels.
#include <numeric>

#include "partition/label_merging.h"
#include "partition/link_sample.h"
#include "partition/partition_assignment.h"
#include "partition/partition_stages.h"
#include "partition/piece_assembly.h"
#include "partition/row_sender.h"
#include "partition/through_accounts.h"
#include "partition/transfers/transfer_search_plan.h"
#include "partition/transfers/transfer_sender.h"
#include "partition/vertex_order.h"

namespace roundtrip {
namespace {

using enum PartitionChannel;

// The in-edges of one run of scan_in_edges whose targets lie on a cycle.
struct CyclicRows {
  void assign_edges(std::span<const uint32_t> all_targets, std::span<const Vertex> all_sources,
                    const Array<ComponentId>& ids) {
    targets.resize(all_targets.size());
    sources.resize(all_targets.size());
    row_sizes.resize(all_targets.size() + 1);
    // No branch depends on a row's size. `row_sizes` first has the rows' offsets.
    size_t edge_count = 0;
    size_t row_count = 0;
    uint32_t last_target = kNoVertex;
    for (size_t i = 0; i < all_targets.size(); ++i) {
      const uint32_t target = all_targets[i];
      if (ids[target] == kAcyclicComponent) continue;
      row_sizes[row_count] = edge_count;
      row_count += std::exchange(last_target, target) != target;
      targets[edge_count] = target;
      sources[edge_count++] = all_sources[i];
    }
    row_sizes[row_count] = edge_count;
    for (size_t row = 0; row < row_count; ++row) row_sizes[row] = row_sizes[row + 1] - row_sizes[row];
    targets.resize(edge_count);
    sources.resize(edge_count);
    row_sizes.resize(row_count);
  }

  Array<uint32_t> targets;
  Array<Vertex> sources;
  Array<uint32_t> row_sizes;
};

void request_edges(const PartitionTask& task) {
  GraphShard shard = task.get_shard();
  // For all stages of the shard.
  task.check_memory(estimate_partition_memory_bytes(shard));
  *shard.mutable_in_edges() = task.get_context().input_blobs.front();
  const bool seeks_communities = task.get_parameters().seeks_communities();
  const Array<ComponentId> ids = task.load_component_ids();
  Array<uint32_t> in_degrees(ids.size(), 0);
  LinkRequestWriter writer(task, kAllLinks, ids);
  LinkSampler sampler;
  CyclicRows rows;
  scan_in_edges(task.get_context().blobs, shard,
                [&](std::span<const uint32_t> targets, std::span<const Vertex> sources) {
                  task.get_context().throw_if_cancelled();
                  rows.assign_edges(targets, sources, ids);
                  for (size_t row = 0, begin = 0; row < rows.row_sizes.size();
                       begin += rows.row_sizes[row++]) {
                    in_degrees[rows.targets[begin]] += rows.row_sizes[row];
                  }
                  writer.request_links(rows.targets, rows.sources);
                  if (seeks_communities) sampler.sample_rows(rows.targets, rows.sources, rows.row_sizes);
                });
  writer.finish();
  task.save_array(kInDegrees, in_degrees);
  if (seeks_communities) sampler.request_links(task, ids);
}

void accept_edges(const PartitionTask& task) {
  Array<ComponentId> ids = task.load_component_ids();
  const Array<uint32_t> out_degrees = accept_links(task, kAllLinks, ids);
  task.save_array(kOutDegrees, out_degrees);
  if (task.get_parameters().seeks_communities()) accept_sample_links(task, out_degrees, std::move(ids));
}

ShardDegrees load_degrees(const PartitionTask& task) {
  return {task.load_array(kOutDegrees), task.load_array(kInDegrees)};
}

ThroughMatches filter_edges(const PartitionTask& task) {
  ShardDegrees degrees = load_degrees(task);
  remove_rejected_links(task, kAllLinks, [&](uint32_t index) { --degrees[kBackward][index]; });
  task.save_array(kInDegrees, degrees[kBackward]);
  ThroughMatches matches;
  // Unused if communities are found. Otherwise it saves a stage.
  send_key_runs(task, degrees, /*partitions=*/{}, match_through_accounts(task, degrees[kForward], matches));
  if (!task.get_parameters().seeks_communities()) return matches;
  remove_rejected_links(task, kSampleLinks, [](uint32_t) {});
  send_link_values(task, kSampleLinks, kForward, make_initial_labels(task, degrees[kForward]));
  return matches;
}

void send_updated_labels(const PartitionTask& task, const Array<Label>& labels) {
  const PropagationRound& round = task.get_parameters().round();
  send_link_values(task, get_round_links(round), get_opposite(static_cast<Direction>(round.direction())),
                   labels);
}

LabelAgreement propagate_labels(const PartitionTask& task) {
  Array<Label> labels = task.load_array(kLabels);
  if (labels.empty()) labels.assign(task.get_shard().account_count(), kNoLabel);
  const Array<uint64_t> pairs = update_sample_labels(task, labels);
  task.save_array(kLabels, labels);
  send_updated_labels(task, labels);
  send_label_pairs(task, pairs);
  return measure_agreement(pairs);
}

LabelChanges extend_labels(const PartitionTask& task) {
  Array<Label> labels = task.load_array(kLabels);
  const ShardDegrees degrees = load_degrees(task);
  const LabelChanges changes = update_all_labels(task, degrees, labels);
  task.save_array(kLabels, labels);
  if (task.get_parameters().round().is_last()) {
    send_label_sizes(task, degrees, labels);
  } else {
    send_updated_labels(task, labels);
  }
  return changes;
}

void resume_extension(const PartitionTask& task) { send_updated_labels(task, task.load_array(kLabels)); }

void merge_communities(const PartitionTask& task) {
  Array<Label> labels = task.load_array(kLabels);
  merge_labels(task, labels);
  task.save_array(kLabels, labels);
  send_link_values(task, get_round_links(task.get_parameters().round()), kForward, labels);
}

void place_vertices(const PartitionTask& task) {
  send_key_runs(task, load_degrees(task), assign_partitions(task, task.load_array(kLabels)));
}

void translate_sources(const PartitionTask& task) {
  const Array<Vertex> ranks = receive_ranks(task);
  task.save_array(kRanks, ranks);
  task.get_parameters().layout().has_transfers() ? send_target_ranks(task, ranks)
                                                 : send_link_values(task, kAllLinks, kForward, ranks);
}

uint64_t sum_in_degrees(const PartitionTask& task) {
  const Array<uint32_t> degrees = task.load_array(kInDegrees);
  return std::reduce(degrees.begin(), degrees.end(), uint64_t{0});
}

PieceTransferCounts send_vertices_and_transfers(const PartitionTask& task) {
  const Array<Vertex> ranks = task.load_array(kRanks);
  send_ranked_vertices(task, ranks);
  PieceTransferCounts counts = send_transfers(task, ranks);
  counts.set_edge_count(sum_in_degrees(task));
  return counts;
}

PartitionResult build_piece(const PartitionTask& task) {
  PartitionResult result = assemble_piece(task);
  if (task.get_index() > 0) return result;
  const auto input = parse_task_message<SearchPlanInput>(task.get_context().arguments);
  std::vector<DegreeBucket> buckets;
  for (int i = 0; i < input.vertex_counts_size(); ++i)
    buckets.push_back({input.vertex_counts(i), input.degree_products(i)});
  const GraphLayout& layout = *result.mutable_layout() = task.get_parameters().layout();
  result.mutable_plan()->MergeFrom(
      input.has_through() ? plan_through_search(input.through(), input.range_count(), input.max_length())
      : layout.has_transfers()
          ? plan_transfer_search(input.counts_by_rank_bucket(), layout.vertex_count(), input.range_count(),
                                 input.max_length())
          : plan_search(buckets, layout.edge_count(), input.range_count(), input.max_length()));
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
    {"partition.request", run_task<request_edges>},
    {"partition.accept", run_task<accept_edges>},
    {"partition.filter", run_task<filter_edges>},
    {"partition.propagate", run_task<propagate_labels>},
    {"partition.merge", run_task<merge_communities>},
    {"partition.extend", run_task<extend_labels>},
    {"partition.resume", run_task<resume_extension>},
    {"partition.pack", run_task<evaluate_packing>},
    {"partition.place", run_task<place_vertices>},
    {"partition.rank", run_task<position_key_runs>},
    {"partition.translate", run_task<translate_sources>},
    {"partition.send", run_task<send_rows>},
    {"partition.build", run_task<build_piece>},
    {"partition.send_transfers", run_task<send_vertices_and_transfers>},
};

}  // namespace

std::span<const TaskProgram> list_partition_programs() { return kPrograms; }

}  // namespace roundtrip
