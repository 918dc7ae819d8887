#include "cli/command_line.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/scope_exit.h"
#include "cli/commands/command.h"
#include "cli/log_format.h"
#include "cli/option_values.h"
#include "cli/output.h"
#include "cli/termination.h"
#include "results/export/export_s3_client.h"

namespace roundtrip {
namespace {

constexpr const char* kFooter =
    "Exit codes: 0 success, 1 failure, 2 bad usage or input, 3 partial result, 4 unknown job or account, "
    "5 cluster or data unreachable.";

void configure_logging() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("roundtrip"));
  spdlog::set_formatter(create_log_formatter());
  spdlog::set_level(spdlog::level::warn);
}

int report_error(const ApiError& error, bool json) {
  print_message("error: {}", error.what());
  if (json && !has_written_output()) fmt::print("{}", format_error_json(error));
  return static_cast<int>(to_exit_code(error.get_kind()));
}

}  // namespace

int run_command_line(int argument_count, const char* const* arguments) {
  configure_logging();
  const ScopeExit finalize(finalize_s3);
  Invocation invocation;
  CLI::App app("Lists the short cycles and the strongly connected components of a graph of transfers.",
               "roundtrip");
  app.footer(kFooter)->require_subcommand(0, 1)->set_version_flag("--version",
                                                                  "roundtrip " ROUNDTRIP_VERSION);
  add_common_options(app, invocation);
  for (const auto add_commands : {add_submit_commands, add_job_commands, add_cycle_commands,
                                  add_result_commands, add_component_commands, add_cluster_commands,
                                  add_audit_commands, add_node_command, add_generate_command}) {
    add_commands(app, invocation);
  }
  try {
    parse_arguments(app, std::span(arguments, argument_count));
    if (invocation.run) return static_cast<int>(invocation.run());
    fmt::print(stderr, "{}", app.help());
    return static_cast<int>(ExitCode::kBadInput);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    const bool json = std::count(arguments, arguments + argument_count, std::string_view("--json")) > 0;
    if (app.get_subcommands().empty() && !app.remaining().empty() && !app.remaining()[0].starts_with('-')) {
      return report_error(
          {ApiErrorKind::kInvalidInput, "{:?} is not a command; see --help", app.remaining()[0]}, json);
    }
    return report_error({ApiErrorKind::kInvalidInput, "{}; see --help", error.what()}, json);
  } catch (const std::exception& exception) {
    raise_termination_signal();
    return report_error(to_api_error(exception), invocation.json);
  }
}

}  // namespace roundtrip
