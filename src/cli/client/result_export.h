// The client's side of an export.
#pragma once

#include <optional>
#include <string>

#include "cli/client/api_client.h"

namespace roundtrip {

struct ExportOptions {
  std::string directory;
  std::string format = "parquet";
  bool overwrite = false;
  bool reachable_only = false;
  bool components_only = false;
  std::optional<std::string> closed_since;
};

// From now on, this process exports to no data directory or credentials directory of a node.
void protect_node_directories();

// Lets the nodes write the files if they can write to the same directory as this process, and otherwise
// downloads the results and writes them here. Returns the manifest. Revokes its claim on an error, and on a
// signal that intercept_termination_signals has recorded.
Json export_job(ApiClient& client, const std::string& job, const ExportOptions& options);

}  // namespace roundtrip
