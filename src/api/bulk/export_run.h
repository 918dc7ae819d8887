#pragma once

#include "api/bulk/export_directory.h"
#include "api/bulk/part_scheduler.h"
#include "api/protocol/json.h"
#include "results/export.h"

namespace roundtrip {

// Throws kInvalidInput unless `name` is "parquet" or "csv".
ExportFormat parse_export_format(std::string_view name);

// Writes `snapshot` to `directory` from those of the cluster's nodes that see it, and returns the manifest.
// After a failure the caller discards the directory's files.
Json export_results(const PartCluster& cluster, const ResultSnapshot& snapshot,
                    const ExportDirectory& directory, ExportFormat format, bool reachable_only);

}  // namespace roundtrip
