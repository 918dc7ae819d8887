// The commands that read all of a job's components or ranks, or export or verify its results.
#include <thread>

#include "api/bulk/export_check.h"
#include "api/protocol/status_json.h"
#include "base/sleep.h"
#include "cli/client/segment_archive.h"
#include "cli/commands/command.h"
#include "cli/commands/job_report.h"
#include "cli/commands/json_stream.h"
#include "cli/files.h"
#include "cli/machine.h"
#include "cli/output.h"
#include "cli/termination.h"
#include "results/cycle_totals.h"
#include "results/verification.h"

namespace roundtrip {
namespace {

struct TableCommand {
  std::string table;  // "components" or "ranks"
  std::string job;

  void add_options(CLI::App& app) { add_job_argument(app, job); }

  ExitCode run(const Invocation& invocation) const {
    JsonElementWriter elements;
    connect_client(invocation.connection)
        .stream_lines(
            {.target = make_job_target(job, table)},
            [&](const HttpHeaders&) { write_output(invocation.json ? "[" : ""); },
            [&](std::string_view lines) {
              invocation.json ? write_output(elements.convert_csv(lines)) : write_output(lines);
            });
    if (invocation.json) write_output("]\n");
    return ExitCode::kSuccess;
  }
};

struct ExportCommand {
  std::string job;
  ExportOptions options;

  void add_options(CLI::App& app) {
    add_job_argument(app, job);
    app.add_option("DIR", options.directory, "A new or empty directory, or s3://BUCKET/PREFIX")->required();
    add_export_options(app, options);
    add_reachable_only_flag(app, options.reachable_only);
  }

  ExitCode run(const Invocation& invocation) const {
    ApiClient client = connect_client(invocation.connection);
    protect_node_directories();
    intercept_termination_signals();
    // The cleanup may block on a hung mount.
    const std::jthread timeout_thread([](const std::stop_token& stop_token) {
      constexpr std::chrono::seconds kCleanupTimeout{40};
      if (poll_termination_signal(stop_token) && sleep_unless_stopped(kCleanupTimeout, stop_token))
        raise_termination_signal();
    });
    const Json manifest = export_job(client, job, options);
    if (invocation.json) write_json(manifest);
    return report_coverage(manifest);
  }
};

struct VerifyCommand {
  std::string job;
  std::vector<std::string> paths;
  std::string export_location;
  bool reachable_only = false;

  void add_options(CLI::App& app) {
    CLI::Option* job_option = app.add_option("JOB", job, "The job's name, or `latest`");
    CLI::Option* files_option =
        app.add_option("--files", paths, "Check these segment files instead, without a cluster")
            ->check(CLI::ExistingFile)
            ->excludes(job_option)
            ->option_text("FILE...");
    app.add_option("--export", export_location,
                   "Compare this export with its manifest instead, without a cluster")
        ->excludes(job_option, files_option)
        ->option_text("DIR");
    add_reachable_only_flag(app, reachable_only);
  }

  ExitCode check_export(const Invocation& invocation) const {
    constexpr unsigned kThreadCountMax = 8;
    const Json report = verify_export(make_absolute_location(export_location),
                                      std::min(get_usable_core_count(), kThreadCountMax));
    write_output(invocation.json ? format_json(report, 2)
                                 : fmt::format("verified {} of job {}, written by version {}\n",
                                               format_quantity(report.at("file_count"), "file"),
                                               report.at("job").dump(), report.at("program_version").dump()));
    return report_coverage(report);
  }

  Json verify_files() const {
    CycleTotals totals;
    for (const std::string& path : paths) add_totals(totals, compute_segment_file_totals(path));
    Json report = {{"verified", true}, {"segment_count", paths.size()}};
    report.update(describe_totals(totals, 0));
    return report;
  }

  ExitCode run(const Invocation& invocation) const {
    if (!export_location.empty()) return check_export(invocation);
    if (job.empty() && paths.empty())
      throw Error(ErrorCode::kInvalidInput, "JOB, --files or --export is required");
    const QueryParameters parameters = {{"reachable_only", fmt::to_string(reachable_only)}};
    const Json report = job.empty() ? verify_files()
                                    : connect_client(invocation.connection)
                                          .fetch_json({.method = "POST",
                                                       .target = make_job_target(job, "verify", parameters),
                                                       .is_bulk = true});
    write_output(invocation.json ? format_json(report, 2)
                                 : fmt::format("verified {} in {}; digest {}\n",
                                               format_quantity(report.at("cycle_count"), "cycle"),
                                               format_quantity(report.at("segment_count"), "segment"),
                                               report.value("cycle_digest", "")));
    return job.empty() ? ExitCode::kSuccess : report_coverage(report);
  }
};

}  // namespace

void add_result_commands(CLI::App& app, Invocation& invocation) {
  add_command(app, invocation, "components", "Stream CSV: account,component,component_size",
              TableCommand{"components"});
  add_command(app, invocation, "ranks", "Stream CSV: account,rank", TableCommand{"ranks"});
  add_command<ExportCommand>(app, invocation, "export",
                             "Write cycles/, components/, any transfers/, manifest.json and _SUCCESS");
  add_command<VerifyCommand>(app, invocation, "verify",
                             "Decode every segment; check checksums, counts and digests");
}

}  // namespace roundtrip
