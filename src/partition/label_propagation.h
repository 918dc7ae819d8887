// Finds communities: in each round, every vertex takes the most frequent label among its neighbors of one
// direction. The directions alternate. That costs half as much as both at once, and keeps senders and
// receivers from exchanging two sets of labels forever.
//
// A tie goes to the lowest label, which at first is that of the largest hub, so a community's vertices agree
// within a few rounds. A label that has outgrown the round's limit loses votes in proportion to its excess,
// and hence spreads only where it has a clear majority.
#pragma once

#include "partition/links.h"
#include "partition/vertex_order.h"

namespace roundtrip {

using Label = uint32_t;
inline constexpr Label kNoLabel = 0;

// By local index, as are all labels.
Array<Label> make_initial_labels(const PartitionTask& task, const Array<uint32_t>& out_degrees);

// Both update `labels` from those that arrive in the PropagationRound of the task's parameters.
//
// Some links of the sample never vote. The result has the labels of their two ends as packed keys.
Array<uint64_t> update_sample_labels(const PartitionTask& task, Array<Label>& labels);
// Only extends the sample's communities, so it has no size limit, and approximates the most frequent label.
LabelChanges update_all_labels(const PartitionTask& task, const ShardDegrees& degrees, Array<Label>& labels);

// Unlike agreement over voting links, this exceeds chance only if the graph has communities.
LabelAgreement measure_agreement(const Array<uint64_t>& pairs);

}  // namespace roundtrip
