// Recomputes counts and digests from stored results. Every function throws kCorrupt, naming the blob or file,
// if a checksum or an encoding is wrong.
#pragma once

#include <filesystem>
#include <string_view>

#include "results/segment.pb.h"
#include "storage/blob_access.h"

namespace roundtrip {

// Decodes every cycle.
CycleTotals compute_segment_totals(BlobSource& blobs, const BlobRef& segment);
// Needs no cluster; see SegmentFiles.
CycleTotals compute_segment_file_totals(const std::filesystem::path& path);

// Throws kCorrupt with `subject` and both values unless the totals are equal.
void check_totals(std::string_view subject, const CycleTotals& computed, const CycleTotals& recorded);

// Those of the shards add up.
struct ComponentTableTotals {
  uint64_t account_count = 0;
  uint64_t component_count = 0;  // components whose label is in the shard
  uint64_t digest = 0;
};
ComponentTableTotals compute_component_totals(BlobSource& blobs, const BlobRef& shard);

}  // namespace roundtrip
