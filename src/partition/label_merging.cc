#include "partition/label_merging.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "partition/modularity_clustering.h"

namespace roundtrip {
namespace {

// Of all shards together.
constexpr uint64_t kPairsPerPartition = 2048;
constexpr uint64_t kPairCountMin = 1 << 16;
constexpr uint64_t kPairCountMax = 1 << 18;
// Its nodes and arcs in cluster_by_modularity, and the entries of a label.
constexpr uint64_t kBytesPerPair = 40;
constexpr uint64_t kBytesPerLabel = 64;

struct MergeTable {
  // For the labels that occur in a pair. A large community has a label of its own, from 1.
  boost::unordered_flat_map<Label, Label> merged_labels;
  Label large_community_count = 0;
  // The further labels, which the small communities share. There are none if those are too rare to matter.
  Label shared_label_count = 0;

  Label select_shared_label(uint32_t community) const {
    return shared_label_count == 0
               ? kNoLabel
               : 1 + large_community_count + select_bucket(mix_bits(community), shared_label_count);
  }
};

MergeTable create_merge_table(const PartitionTask& task) {
  boost::unordered_flat_map<Label, uint32_t> nodes;
  const auto intern_label = [&](Label label) { return nodes.try_emplace(label, nodes.size()).first->second; };
  Array<uint64_t> edges;
  task.read_records(PartitionChannel::kLabelPairs, [&](uint32_t, ByteReader& reader) {
    const uint32_t first_node = intern_label(reader.read_value<Label>());
    edges.push_back(pack_key(first_node, intern_label(reader.read_value<Label>())));
  });
  task.check_memory(edges.size() * kBytesPerPair + nodes.size() * kBytesPerLabel);
  const Array<uint32_t> communities =
      cluster_by_modularity(edges, nodes.size(), task.get_parameters().weak_share_max());

  Array<uint32_t> edge_counts(nodes.size(), 0);  // by community
  for (const uint64_t edge : edges) ++edge_counts[communities[get_low_half(edge)]];
  const uint64_t edge_count_min =
      edges.size() / kLabelsPerPartition / task.get_parameters().layout().partition_count() + 1;
  MergeTable table;
  Array<Label> large_labels(nodes.size(), kNoLabel);
  uint64_t remaining_count = edges.size();
  for (uint32_t community = 0; community < nodes.size(); ++community) {
    if (edge_counts[community] < edge_count_min) continue;
    large_labels[community] = ++table.large_community_count;
    remaining_count -= edge_counts[community];
  }
  table.shared_label_count = remaining_count / edge_count_min;
  for (const auto& [label, node] : nodes) {
    const Label large_label = large_labels[communities[node]];
    table.merged_labels.emplace(
        label, large_label != kNoLabel ? large_label : table.select_shared_label(communities[node]));
  }
  return table;
}

}  // namespace

void send_label_pairs(const PartitionTask& task, const Array<uint64_t>& pairs) {
  const uint64_t total_count = std::clamp(
      kPairsPerPartition * task.get_parameters().layout().partition_count(), kPairCountMin, kPairCountMax);
  const size_t count = std::min(pairs.size(), divide_rounding_up(total_count, task.get_shard_count()));
  ChunkWriter writer = task.open_writer(PartitionChannel::kLabelPairs);
  for (size_t i = 0; i < count; ++i) writer.append_values<uint64_t>(0, {&pairs[i * pairs.size() / count], 1});
  writer.finish();
}

void merge_labels(const PartitionTask& task, Array<Label>& labels) {
  const auto table = task.get_shared_table(create_merge_table);
  for (Label& label : labels) {
    if (label == kNoLabel) continue;
    const auto entry = table->merged_labels.find(label);
    label = entry != table->merged_labels.end() ? entry->second : table->select_shared_label(label);
  }
}

}  // namespace roundtrip
