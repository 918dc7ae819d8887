#pragma once

#include "api/bulk/export_directory.h"
#include "api/bulk/part_scheduler.h"
#include "api/protocol/json.h"
#include "results/export/export.h"

namespace roundtrip {

struct ExportSettings {
  ExportFormat format = ExportFormat::kParquet;
  bool overwrite = false;
  bool reachable_only = false;
  bool components_only = false;
  std::optional<std::string> closed_since;
};

// From the body of an export request. Throws kInvalidInput for an unknown format.
ExportSettings parse_export_settings(const Json& body);

// Throws kInvalidInput if the export would need cycles that the job does not store.
void check_exportable(bool count_only, bool components_only);

// Takes ownership of `directory`, writes `snapshot` to it from those of the cluster's nodes that can write
// there, and returns the manifest's text. The caller releases the claim, also after a failure.
std::string export_results(const PartCluster& cluster, const ResultSnapshot& snapshot,
                           const ExportDirectory& directory, const ExportSettings& settings);

}  // namespace roundtrip
