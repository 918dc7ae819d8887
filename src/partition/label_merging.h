// Joins the labels that belong to one community. Every shard broadcasts the labels at the two ends of a
// bounded number of links, and every node clusters the same graph of labels.
#pragma once

#include "partition/label_propagation.h"

namespace roundtrip {

// Merged labels are at most this many times the partition count, so they take a few bits on the wire. Small
// communities share them.
inline constexpr uint32_t kLabelsPerPartition = 8;

// `pairs` is the result of update_sample_labels.
void send_label_pairs(const PartitionTask& task, const Array<uint64_t>& pairs);
void merge_labels(const PartitionTask& task, Array<Label>& labels);

}  // namespace roundtrip
