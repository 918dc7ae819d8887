// The commands that inspect and control submitted jobs.
#include "cli/commands/command.h"
#include "cli/commands/job_report.h"
#include "cli/commands/job_wait.h"
#include "cli/output.h"

namespace roundtrip {
namespace {

struct StatusCommand {
  std::string job;

  void add_options(CLI::App& app) { add_job_argument(app, job); }

  ExitCode run(const Invocation& invocation) const {
    write_job_status(connect_client(invocation.connection).fetch_json({.target = make_job_target(job)}),
                     invocation.json);
    return ExitCode::kSuccess;
  }
};

struct WaitCommand {
  std::string job;
  double timeout_seconds = 0;

  void add_options(CLI::App& app) {
    add_job_argument(app, job);
    app.add_option("--timeout", timeout_seconds, "Give up after this time, with exit code 3")
        ->check(CLI::PositiveNumber)
        ->option_text("SECONDS");
  }

  ExitCode run(const Invocation& invocation) const {
    ApiClient client = connect_client(invocation.connection);
    const Json status = wait_for_job(client, job, timeout_seconds);
    write_job_status(status, invocation.json);
    return report_job_outcome(status);
  }
};

struct TransitionCommand {
  std::string operation;  // "cancel" or "resume"
  std::string job;
  bool should_wait = false;

  void add_options(CLI::App& app) {
    add_job_argument(app, job);
    if (operation == "resume") app.add_flag("--wait", should_wait, "Return when the job has ended");
  }

  ExitCode run(const Invocation& invocation) const {
    ApiClient client = connect_client(invocation.connection);
    Json status = client.fetch_json(
        {.method = "POST", .target = client.bind_to_version(make_job_target(job, operation))});
    if (should_wait) status = wait_for_job(client, status.at("job"), 0, status.at("job_id"));
    write_job_status(status, invocation.json);
    return should_wait ? report_job_outcome(status) : ExitCode::kSuccess;
  }
};

struct ListCommand {
  void add_options(CLI::App& /*app*/) {}

  ExitCode run(const Invocation& invocation) const {
    const Json list =
        connect_client(invocation.connection).fetch_json({.target = {{"v1", "jobs"}}, .is_bulk = true});
    write_output(invocation.json ? format_json(list, 2) : format_job_list(list.at("jobs")));
    return ExitCode::kSuccess;
  }
};

struct DeleteCommand {
  std::string job;

  void add_options(CLI::App& app) { add_job_argument(app, job, "The job's name"); }

  ExitCode run(const Invocation& invocation) const {
    ApiClient client = connect_client(invocation.connection);
    client.fetch_json({.method = "DELETE", .target = client.bind_to_version(make_job_target(job))});
    print_message("Deleted job {}.", job);
    if (invocation.json) write_json({{"deleted", job}});
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_job_commands(CLI::App& app, Invocation& invocation) {
  add_command<StatusCommand>(app, invocation, "status", "Print a job's state, progress and totals");
  add_command<WaitCommand>(app, invocation, "wait", "Wait until a job is complete, failed or cancelled");
  add_command(app, invocation, "cancel", "Stop a job and keep what it has committed",
              TransitionCommand{"cancel"});
  add_command(app, invocation, "resume", "Continue a cancelled or failed job", TransitionCommand{"resume"});
  add_command<ListCommand>(app, invocation, "jobs", "List the jobs");
  add_command<DeleteCommand>(app, invocation, "delete", "Delete a job and its results");
}

}  // namespace roundtrip
