// The commands that query the component table.
#include <optional>

#include "api/protocol/coverage_headers.h"
#include "api/protocol/limits.h"
#include "cli/commands/command.h"
#include "cli/files.h"
#include "cli/option_values.h"
#include "cli/output.h"
#include "input/input_spec.h"

namespace roundtrip {
namespace {

// Keeps a batch of the longest IDs within the size limit of a request.
constexpr size_t kBatchAccountBytesMax = kRequestBodyBytesMax / 8;
constexpr int kLookupAttemptCountMax = 3;

void add_account(std::vector<std::string>& accounts, std::string_view text) {
  const size_t begin = text.find_first_not_of(' ');
  accounts.emplace_back(
      begin == std::string_view::npos ? "" : text.substr(begin, text.find_last_not_of(' ') + 1 - begin));
}

// Returns nothing if `job` resolves to another job between two batches.
std::optional<Json> try_look_up_accounts(ApiClient& client, const std::string& job,
                                         const std::vector<std::string>& accounts) {
  std::string first_job_id;
  Json rows = Json::array();
  auto next = accounts.begin();
  // Without accounts, one empty batch checks the job.
  do {
    Json batch = Json::array();
    for (size_t bytes = 0;
         next != accounts.end() && batch.size() < kBatchAccountCountMax && bytes < kBatchAccountBytesMax;
         ++next) {
      batch.push_back(*next);
      bytes += next->size();
    }
    validate_request_encoding(batch);
    const Json answers = client.fetch_json({.method = "POST",
                                            .target = make_job_target(job, "component"),
                                            .body = format_json({{"accounts", batch}})});
    const std::string job_id = find_job_id(client.get_response_headers());
    if (rows.empty()) first_job_id = job_id;
    if (job_id != first_job_id) return std::nullopt;
    rows.insert(rows.end(), answers.begin(), answers.end());
  } while (next != accounts.end());
  return std::make_optional(std::move(rows));
}

Json look_up_accounts(ApiClient& client, const std::string& job, const std::vector<std::string>& accounts) {
  for (int attempt = 0; attempt < kLookupAttemptCountMax; ++attempt) {
    if (std::optional<Json> rows = try_look_up_accounts(client, job, accounts)) return *std::move(rows);
  }
  throw Error(ErrorCode::kUnavailable, "'{}' resolved to another job during each of {} attempts", job,
              kLookupAttemptCountMax);
}

struct ComponentCommand {
  std::string job;
  std::string accounts_path;
  const CLI::App* parsed_app = nullptr;

  void add_options(CLI::App& app) {
    // With a validator, an empty name would be skipped, and the first account taken as the job.
    app.add_option("JOB", job, kJobArgumentDescription)->required();
    app.add_option("--accounts-file", accounts_path, "Further accounts, one per line; - is stdin")
        ->option_text("FILE");
    // CLI11 would read the account "[7]" in a list as the account "7". So this positional accepts nothing,
    // and the accounts are the extra arguments.
    app.add_option("ACCOUNT", "One or more accounts; put -- before any that look like options")
        ->check([](const std::string&) { return "never matches"; });
    parsed_app =
        app.validate_positionals()->allow_extras()->usage("roundtrip component [OPTIONS] JOB ACCOUNT...");
  }

  std::vector<std::string> list_accounts() const {
    std::vector<std::string> accounts;
    bool may_be_option = true;
    for (const std::string& argument : parsed_app->remaining()) {
      if (may_be_option && argument.starts_with("--")) {
        if (argument != "--")
          throw Error(ErrorCode::kInvalidInput, "unknown option {}; see --help", argument);
        may_be_option = false;
      } else {
        add_account(accounts, unescape_argument(argument));
      }
    }
    if (accounts.empty() && accounts_path.empty())
      throw Error(ErrorCode::kInvalidInput, "ACCOUNT is required");
    const std::string text = accounts_path.empty() ? "" : read_text_file(accounts_path);
    for (const std::string_view line : split_lines(text, "--accounts-file")) accounts.emplace_back(line);
    return accounts;
  }

  ExitCode run(const Invocation& invocation) const {
    if (job.empty()) throw Error(ErrorCode::kInvalidInput, "JOB: must not be empty; see --help");
    const std::vector<std::string> accounts = list_accounts();
    ApiClient client = connect_client(invocation.connection);
    const Json rows = look_up_accounts(client, job, accounts);
    write_json(rows);
    const auto is_unknown = [](const Json& row) { return row.at("component").is_null(); };
    const auto unknown = std::ranges::find_if(rows, is_unknown);
    if (unknown == rows.end()) return ExitCode::kSuccess;
    print_message("error: excluded, filtered or unknown account {} ({} of {} have no component)",
                  unknown->at("account").dump(), std::ranges::count_if(rows, is_unknown), rows.size());
    return ExitCode::kUnknown;
  }
};

struct MembersCommand {
  std::string job;
  std::string account;
  uint64_t limit = kDefaultMemberCount;
  std::string cursor;

  void add_options(CLI::App& app) {
    add_job_argument(app, job);
    app.add_option("ACCOUNT", account, "Any member of the component")->required();
    app.add_option("--limit", limit, "Members per page")->capture_default_str();
    app.add_option("--cursor", cursor, "The next_cursor of the previous page");
  }

  ExitCode run(const Invocation& invocation) const {
    const QueryParameters parameters = {
        {"account", account}, {"limit", std::to_string(limit)}, {"cursor", cursor}};
    write_json(connect_client(invocation.connection)
                   .fetch_json({.target = make_job_target(job, "members", parameters)}));
    return ExitCode::kSuccess;
  }
};

struct LargestComponentsCommand {
  std::string job;
  uint64_t limit = kDefaultLargestComponentCount;

  void add_options(CLI::App& app) {
    add_job_argument(app, job);
    app.add_option("--limit", limit, "Number of components")->capture_default_str();
  }

  ExitCode run(const Invocation& invocation) const {
    const RequestTarget target =
        make_job_target(job, "largest-components", {{"limit", std::to_string(limit)}});
    write_json(connect_client(invocation.connection).fetch_json({.target = target}));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_component_commands(CLI::App& app, Invocation& invocation) {
  add_command<ComponentCommand>(app, invocation, "component", "Print the component of each account, as JSON");
  add_command<MembersCommand>(app, invocation, "members",
                              "Print one page of a component's accounts, as JSON");
  add_command<LargestComponentsCommand>(app, invocation, "largest-components",
                                        "Print the largest components, as JSON");
}

}  // namespace roundtrip
