#include "partition/partition_assignment.h"

#include "partition/community_packing.h"
#include "partition/label_merging.h"

namespace roundtrip {
namespace {

// A hub has a low rank, so most searches never enter it.
constexpr uint64_t kProductMax = 1 << 16;
// Of all shards together.
constexpr uint32_t kRecordCountMax = 1 << 19;

struct LabelRecord {
  Label label;
  float vertex_count;
  float degree_sum;
  float product_sum;
};

std::vector<CommunitySize> make_label_sizes(const PartitionTask& task) {
  const GraphLayout& layout = task.get_parameters().layout();
  return std::vector<CommunitySize>(
      size_t{kLabelsPerPartition} * std::max(layout.partition_count(), layout.label_partition_count()) + 1);
}

std::vector<CommunitySize> receive_label_sizes(const PartitionTask& task) {
  std::vector<CommunitySize> sizes = make_label_sizes(task);
  task.read_records(PartitionChannel::kLabelSizes, [&](uint32_t, ByteReader& reader) {
    const auto record = reader.read_value<LabelRecord>();
    sizes.at(record.label).add_share({record.vertex_count, record.degree_sum, record.product_sum}, 1);
  });
  return sizes;
}

// By label.
std::vector<std::vector<CommunityPart>> create_part_table(const PartitionTask& task) {
  const GraphLayout& layout = task.get_parameters().layout();
  return pack_communities(receive_label_sizes(task), layout.partition_count(), layout.packing_slack());
}

}  // namespace

// If the labels are too many, one with fewer vertices than a threshold is sent with a probability in
// proportion to them, and scaled up to it. So the sums over all shards are unbiased, and exact for the large
// labels.
void send_label_sizes(const PartitionTask& task, const ShardDegrees& degrees, const Array<Label>& labels) {
  std::vector<CommunitySize> sizes = make_label_sizes(task);
  for (uint32_t index = 0; index < labels.size(); ++index) {
    const double out_degree = degrees[kForward][index];
    const double in_degree = degrees[kBackward][index];
    if (out_degree > 0)
      sizes[labels[index]].add_share(
          {1, out_degree + in_degree, std::min<double>(out_degree * in_degree, kProductMax)}, 1);
  }
  const uint64_t record_count_max = divide_rounding_up(kRecordCountMax, task.get_shard_count());
  const uint64_t label_count = sizes.size() - std::ranges::count(sizes, 0.0, &CommunitySize::vertex_count);
  const uint64_t threshold =
      label_count <= record_count_max ? 1 : divide_rounding_up(labels.size(), record_count_max);
  ChunkWriter writer = task.open_writer(PartitionChannel::kLabelSizes);
  for (Label label = 0; label < sizes.size(); ++label) {
    const auto& [vertex_count, degree_sum, product_sum] = sizes[label];
    if (select_bucket(mix_bits(pack_key(label + 1, task.get_index())), threshold) >=
        static_cast<uint64_t>(vertex_count))
      continue;
    const auto scale_size = [&](double size) {
      return static_cast<float>(size * std::max(static_cast<double>(threshold) / vertex_count, 1.0));
    };
    const LabelRecord record{label, scale_size(vertex_count), scale_size(degree_sum),
                             scale_size(product_sum)};
    writer.append_values<LabelRecord>(0, {&record, 1});
  }
  writer.finish();
}

PackingTrial evaluate_packing(const PartitionTask& task) {
  auto trial = parse_task_message<PackingTrial>(task.get_context().arguments);
  const PlacementEstimate estimate =
      estimate_placement(*task.get_shared_table(receive_label_sizes), trial.partition_count(), trial.slack(),
                         trial.internal_share());
  trial.set_cut_edge_share(estimate.cut_edge_share);
  trial.set_load_ratio(estimate.load_ratio);
  return trial;
}

Array<uint32_t> assign_partitions(const PartitionTask& task, const Array<Label>& labels) {
  const auto table = task.get_shared_table(create_part_table);
  Array<uint32_t> partitions(labels.size());
  for (uint32_t index = 0; index < labels.size(); ++index) {
    const uint64_t hash = task.hash_vertex(index);
    // For a label that no shard has sampled.
    partitions[index] = select_bucket(hash, task.get_parameters().layout().partition_count());
    double position = static_cast<double>(get_high_half(hash)) * 0x1p-32;
    for (const CommunityPart& part : table->at(labels[index])) {
      partitions[index] = part.partition;
      position -= part.share;
      if (position < 0) break;
    }
  }
  return partitions;
}

}  // namespace roundtrip
