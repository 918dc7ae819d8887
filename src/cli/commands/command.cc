#include "cli/commands/command.h"

#include "cli/files.h"
#include "cli/output.h"
#include "cluster/node_options.h"

namespace roundtrip {
namespace {

constexpr unsigned kThreadCountMax = 1024;

CLI::Option* add_size_option(CLI::App& app, const std::string& name, uint64_t& bytes, uint64_t bytes_min,
                             const std::string& description) {
  const auto check_minimum = [bytes_min](const std::string& text) {
    return std::stoull(text) >= bytes_min
               ? ""
               : fmt::format("{} bytes is below the minimum of {}", text, format_size(bytes_min));
  };
  return app.add_option(name, bytes, description)
      ->transform(CLI::AsSizeValue(true))
      ->check(check_minimum)
      ->option_text("SIZE");
}

}  // namespace

void add_common_options(CLI::App& app, Invocation& invocation) {
  const auto set_group = [](CLI::Option* option) { return option->group("Common options"); };
  ConnectionOptions& connection = invocation.connection;
  set_group(
      app.add_option("--data-dir", connection.data_directory, "Directory of a local cluster, or of one node"))
      ->type_name("DIR");
  set_group(app.add_option("--endpoint", connection.endpoints,
                           "Node to ask; several, separated by commas, fail over"))
      ->type_name("URL")
      ->delimiter(',')
      ->allow_extra_args(false);
  set_group(app.add_option("--credentials", connection.credentials_directory,
                           "Directory from `credentials create`"))
      ->type_name("DIR");
  set_group(app.add_option("--token-file", connection.token_path, "File with the API token"))
      ->type_name("FILE");
  set_group(app.add_flag("--json", invocation.json, "Print one JSON document on stdout"));
}

CLI::App& add_subcommand(CLI::App& parent, Invocation& invocation, const std::string& name,
                         const std::string& description) {
  CLI::App& app = *parent.add_subcommand(name, description);
  add_common_options(app, invocation);
  return app;
}

void add_job_argument(CLI::App& app, std::string& job, const char* description) {
  app.add_option("JOB", job, description)->required()->check([](const std::string& name) {
    return name.empty() ? "must not be empty" : "";
  });
}

void add_resource_options(CLI::App& app, NodeResources& resources) {
  app.add_option("--threads", resources.thread_count,
                 "Computing threads per node; by default, its share of the cores")
      ->check(CLI::Range(1U, kThreadCountMax))
      ->option_text("T");
  add_size_option(app, "--node-memory", resources.memory_bytes, kNodeMemoryBytesMin,
                  "Peak resident memory per node, such as 512MiB; by default, its share of half the memory");
  add_size_option(app, "--node-disk", resources.disk_bytes, 1,
                  "Stored bytes per node; by default, the free space");
  app.add_option("--etcd", resources.etcd_path,
                 "The etcd program; by default, the bundled one or that on PATH")
      ->check(CLI::ExistingFile)
      ->transform(make_absolute_location)
      ->option_text("FILE");
  app.add_option("--drain-timeout", resources.drain_timeout_seconds,
                 "After SIGTERM, the longest time spent copying blobs to other nodes; 25 by default")
      ->option_text("SECONDS");
  app.add_option(
         "--dead-timeout", resources.dead_timeout_seconds,
         "Before the search, data without a reachable holder for this long is computed again; 60 by default")
      ->check(CLI::PositiveNumber)
      ->option_text("SECONDS");
}

void add_launch_options(CLI::App& app, LaunchOptions& options) {
  app.add_option("--nodes", options.node_count, "Node processes; 4 by default")
      ->check(CLI::Range(1U, kLocalNodeCountMax))
      ->option_text("N");
  add_resource_options(app, options.resources);
}

void add_closed_since_option(CLI::App& app, std::optional<std::string>& closed_since) {
  app.add_option_function<std::string>(
         "--closed-since", [&closed_since](const std::string& time) { closed_since = time; },
         "Only the time-ordered cycles whose last transfer is at this time or later")
      ->option_text("TIME");
}

void add_reachable_only_flag(CLI::App& app, bool& reachable_only) {
  app.add_flag("--reachable-only", reachable_only,
               "Leave out the ranges whose segments are unreachable, and exit with 3");
}

void add_export_options(CLI::App& app, ExportOptions& options) {
  app.add_option("--format", options.format, "Of the exported files; parquet by default")
      ->check(CLI::IsMember({"parquet", "csv"}))
      ->option_text("parquet|csv");
  app.add_flag("--overwrite", options.overwrite, "Replace an earlier export in the directory");
  app.add_flag("--components-only", options.components_only,
               "Export no cycles; required for a --count-only job");
  add_closed_since_option(app, options.closed_since);
}

}  // namespace roundtrip
