// Writes results as files that other tools read. One call writes one file from a group of blobs, on the
// calling thread and in 20 to 46 MiB of memory, so that nodes and threads export in parallel.
#pragma once

#include <span>

#include "results/block_stream.h"
#include "results/export/export_store.h"
#include "results/witness/witness_filter.h"

namespace roundtrip {

enum class ExportFormat : uint8_t { kParquet, kCsv };

struct ExportedFile {
  uint64_t row_count = 0;
  StagedFile staged;
  CycleTotals skipped_totals = {};  // of the cycles that `closed_since` has left out
};

// Columns: `length` (int32), then `account_1` to `account_K` for K = `max_length` (strings; null past the
// cycle's length). Only `subset` of each segment is exported.
ExportedFile export_cycles(BlobSource& blobs, std::span<const BlobRef> segments, unsigned max_length,
                           ExportFormat format, ExportFile& file, BlockSubset subset = {},
                           std::optional<ClosedSince> closed_since = std::nullopt);

// The columns of results/witness/transfer_rows.h. `segments` are those of a time-ordered job.
ExportedFile export_transfers(BlobSource& blobs, std::span<const BlobRef> segments, bool has_currency,
                              ExportFormat format, ExportFile& file, BlockSubset subset = {},
                              std::optional<ClosedSince> closed_since = std::nullopt);

// Columns: `account`, `component` (strings) and `component_size` (int64).
ExportedFile export_components(BlobSource& blobs, std::span<const BlobRef> shards, ExportFormat format,
                               ExportFile& file);

}  // namespace roundtrip
