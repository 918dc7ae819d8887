// Checkpoints of the labels, from which an attempt with any other workers can continue. They hold no edges,
// and are never needed for correctness. Each worker writes one blob with a section per shard:
//
//   one CoreRelation per account, then, if the checkpoint has positions, one OrderEntry per account outside
//   the core
//
// Once all are synced, worker 0 writes the manifest, an SccCheckpoint.
#pragma once

#include "scc/core.h"

namespace roundtrip {

// By local index.
struct SccLabels {
  Array<CoreRelation> core_relations;
  // From OrderRefinement::find_positions, or empty. With them, a checkpoint also has the representatives.
  Array<uint32_t> positions;
};

// Every method is collective.
class Checkpointer {
 public:
  Checkpointer(SccWorker& worker, const ShardLayout& layout, const SccRequest& request);

  // Also restores `worker.representatives`. The labels are empty if the request has no checkpoint, or if any
  // worker cannot read its sections.
  SccLabels restore_labels();
  bool is_due();
  void save_labels(const SccLabels& labels);

 private:
  void read_section(const LocalShard& local, SccLabels& labels, Array<Vertex>& representatives) const;
  Buffer encode_section(const LocalShard& local, const SccLabels& labels) const;

  SccWorker& worker_;
  const ShardLayout& layout_;
  const SccRequest& request_;
  uint64_t sequence_;
  double due_time_;
};

}  // namespace roundtrip
