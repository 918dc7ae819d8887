#include "partition/link_sample.h"

#include "base/sort.h"

namespace roundtrip {
namespace {

// The sampled vertices have this share of the edges of one direction: the least within these limits that
// leaves each of them kLinkCountMin links.
constexpr double kEdgeShareMin = 0.2;
constexpr double kEdgeShareMax = 0.5;
constexpr double kLinkCountMin = 8;
constexpr size_t kSourceCountMax = 64;
// Keeps one hub from moving its shard's threshold.
constexpr uint32_t kDegreeMax = 1023;
// Vertices of one degree form this many classes, so that a regular graph can be sampled too.
constexpr uint32_t kTieClassCount = 16;

uint32_t get_priority(std::span<const uint32_t> degrees, size_t index) {
  return std::min(degrees[index], kDegreeMax) * kTieClassCount + index % kTieClassCount;
}

uint32_t select_priority_min(std::span<const uint32_t> degrees) {
  Array<uint32_t> priorities(degrees.size());
  uint64_t total_count = 1;
  for (size_t index = 0; index < degrees.size(); ++index) {
    priorities[index] = get_priority(degrees, index);
    total_count += priorities[index] / kTieClassCount;
  }
  sort_keys(priorities);
  double share = 0;
  for (size_t i = priorities.size(); i-- > 0;) {
    const uint32_t degree = priorities[i] / kTieClassCount;
    share += degree / static_cast<double>(total_count);
    if (share >= kEdgeShareMax || (share >= kEdgeShareMin && share * degree >= kLinkCountMin))
      return priorities[i];
  }
  return UINT32_MAX;
}

}  // namespace

void LinkSampler::sample_rows(std::span<const uint32_t> targets, std::span<const Vertex> sources,
                              std::span<const uint32_t> row_sizes) {
  const uint32_t priority_min = select_priority_min(row_sizes);
  for (size_t row = 0, begin = 0; row < row_sizes.size(); begin += row_sizes[row++]) {
    if (get_priority(row_sizes, row) < priority_min) continue;
    // A row is ordered by shard, so its sample is spread over it, from a random start. Positions have 32
    // fraction bits.
    const size_t count = std::min<size_t>(row_sizes[row], kSourceCountMax);
    const uint64_t step = pack_key(row_sizes[row], 0) / count;
    uint64_t position =
        pack_key(begin, 0) + select_bucket(mix_bits(pack_key(targets[begin], sources[begin])), step);
    std::fill_n(targets_.extend(count), count, targets[begin]);
    for (size_t i = 0; i < count; ++i, position += step) sources_.push_back(sources[get_high_half(position)]);
  }
}

void LinkSampler::request_links(const PartitionTask& task, const Array<ComponentId>& ids) const {
  LinkRequestWriter writer(task, kSampleLinks, ids);
  writer.request_links(targets_, sources_);
  writer.finish();
}

void accept_sample_links(const PartitionTask& task, const Array<uint32_t>& out_degrees,
                         Array<ComponentId> ids) {
  const uint32_t priority_min = select_priority_min(out_degrees);
  for (uint32_t index = 0; index < ids.size(); ++index) {
    if (get_priority(out_degrees, index) < priority_min) ids[index] = kAcyclicComponent;
  }
  accept_links(task, kSampleLinks, ids);
}

}  // namespace roundtrip
