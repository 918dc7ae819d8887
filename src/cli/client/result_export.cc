#include "cli/client/result_export.h"

#include "api/bulk/export_run.h"
#include "cli/client/result_download.h"
#include "cli/files.h"
#include "cli/machine.h"
#include "cli/output.h"

namespace roundtrip {
namespace {

// Beyond this, the node that serves the blobs is the bottleneck.
constexpr unsigned kExportThreadCountMax = 16;

Json request_export(ApiClient& client, const std::string& job, const Json& body) {
  return client.fetch_json({.method = "POST",
                            .target = make_job_target(job, "export"),
                            .body = format_json(body),
                            .is_repeatable = false,
                            .is_bulk = true});
}

Json export_through_client(ApiClient& client, const std::string& job, const ExportDirectory& directory,
                           const ExportOptions& options) {
  print_message("The cluster does not see {}, so this process writes the files.", directory.get_location());
  const ResultSnapshot snapshot = fetch_snapshot(client, job, options.reachable_only);
  ApiBlobSource blobs(client.get_access(), snapshot.status().spec().name());
  const unsigned thread_count = std::min(get_usable_core_count(), kExportThreadCountMax);
  LocalPartExecutor executor(blobs, thread_count);
  return export_results({executor, {{"client", thread_count}}}, snapshot, directory,
                        parse_export_format(options.format), options.reachable_only);
}

Json export_to_location(ApiClient& client, const std::string& job, const std::string& location,
                        const ExportOptions& options) {
  Json body = {
      {"directory", location}, {"format", options.format}, {"reachable_only", options.reachable_only}};
  if (!location.starts_with('/')) {
    body["overwrite"] = options.overwrite;
    return request_export(client, job, body);
  }
  const ExportDirectory directory = ExportDirectory::claim_directory(location, options.overwrite);
  body["claim"] = directory.get_marker_name();
  try {
    try {
      return request_export(client, job, body);
    } catch (const ApiError& error) {
      // A read-only token must not make the nodes write, but may download.
      if (error.get_kind() != ApiErrorKind::kNotFound && error.get_kind() != ApiErrorKind::kForbidden) throw;
      return export_through_client(client, job, directory, options);
    }
  } catch (...) {
    directory.discard_files();
    throw;
  }
}

}  // namespace

Json export_job(ApiClient& client, const std::string& job, const ExportOptions& options) {
  // Before anything is created or overwritten, this finds a node that answers, and reports an unknown job.
  const std::string name = client.fetch_json({.target = make_job_target(job)}).at("job");
  const std::string location = make_absolute_location(options.directory);
  const auto start_time = std::chrono::steady_clock::now();
  Json manifest = export_to_location(client, name, location, options);
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  print_message("Exported {} cycles to {} in {} ({} files).", format_count(manifest.at("cycle_count")),
                location, format_duration(duration.count()), manifest.at("files").size());
  return manifest;
}

}  // namespace roundtrip
