// What the definitions of the commands share.
#pragma once

#include <CLI/CLI.hpp>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "cli/client/connection.h"
#include "cli/client/result_export.h"
#include "cli/exit_code.h"
#include "cli/local/local_cluster.h"

namespace roundtrip {

// The options that any command accepts, before or after its name, and the command that parsing selected.
struct Invocation {
  ConnectionOptions connection;
  bool json = false;
  std::function<ExitCode()> run;
};

void add_common_options(CLI::App& app, Invocation& invocation);
// A command with the common options.
CLI::App& add_subcommand(CLI::App& parent, Invocation& invocation, const std::string& name,
                         const std::string& description);

// `Command` has the methods `void add_options(CLI::App&)` and `ExitCode run(const Invocation&)`.
template <class Command>
void add_command(CLI::App& parent, Invocation& invocation, const std::string& name,
                 const std::string& description, Command initial = {}) {
  CLI::App& app = add_subcommand(parent, invocation, name, description);
  const auto command = std::make_shared<Command>(std::move(initial));
  command->add_options(app);
  app.callback([&invocation, command] {
    invocation.run = [&invocation, command] { return command->run(invocation); };
  });
}

inline constexpr const char* kJobArgumentDescription =
    "The job's name, or `latest` or `latest:SERIES` for the newest complete job";
void add_job_argument(CLI::App& app, std::string& job, const char* description = kJobArgumentDescription);
void add_resource_options(CLI::App& app, NodeResources& resources);
void add_launch_options(CLI::App& app, LaunchOptions& options);
void add_closed_since_option(CLI::App& app, std::optional<std::string>& closed_since);
void add_reachable_only_flag(CLI::App& app, bool& reachable_only);
void add_export_options(CLI::App& app, ExportOptions& options);

void add_submit_commands(CLI::App& app, Invocation& invocation);
void add_job_commands(CLI::App& app, Invocation& invocation);
void add_cycle_commands(CLI::App& app, Invocation& invocation);
void add_result_commands(CLI::App& app, Invocation& invocation);
void add_component_commands(CLI::App& app, Invocation& invocation);
void add_audit_commands(CLI::App& app, Invocation& invocation);
void add_cluster_commands(CLI::App& app, Invocation& invocation);
void add_backup_commands(CLI::App& cluster, Invocation& invocation);
void add_node_command(CLI::App& app, Invocation& invocation);
void add_generate_command(CLI::App& app, Invocation& invocation);

}  // namespace roundtrip
