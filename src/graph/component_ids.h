// What the SCC phase leaves for the partition phase: one ID per account of a shard. Two accounts have the
// same ID exactly if they are in one component, except that all accounts on no cycle have kAcyclicComponent.
#pragma once

#include "graph/frame_stream.h"
#include "graph/vertex.h"

namespace roundtrip {

using ComponentId = uint32_t;
inline constexpr ComponentId kAcyclicComponent = kNoVertex;

void write_component_ids(const Array<ComponentId>& ids, BlobWriter& writer);
// Throws kCorrupt unless the blob has `account_count` IDs.
Array<ComponentId> read_component_ids(BlobSource& blobs, const BlobRef& blob, size_t account_count);

}  // namespace roundtrip
