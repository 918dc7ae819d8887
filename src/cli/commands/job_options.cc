#include "cli/commands/job_options.h"

#include <CLI/CLI.hpp>

#include "api/protocol/job_spec_json.h"
#include "base/error.h"
#include "cli/files.h"
#include "input/input_spec.h"
#include "input/values/transfer_options.h"

namespace roundtrip {
namespace {

// Adds the option `--some-name`, which sets the key `some_name` of `fields` only if it is given.
template <class Value>
CLI::Option* add_field(CLI::App& app, Json& fields, const std::string& name, const std::string& value_name,
                       const std::string& description) {
  std::string key = name.substr(2);
  std::ranges::replace(key, '-', '_');
  return app
      .add_option_function<Value>(
          name, [&fields, key](const Value& value) { fields[key] = value; }, description)
      ->option_text(value_name);
}

void add_flag_field(CLI::App& app, Json& fields, const std::string& names, const char* key,
                    const std::string& description) {
  app.add_flag_function(names, [&fields, key](int64_t count) { fields[key] = count > 0; }, description);
}

void add_search_options(CLI::App& app, Json& fields) {
  app.option_defaults()->group("Search options");
  add_field<uint32_t>(app, fields, "--max-length", "K",
                      fmt::format("Longest cycle; {} by default", kDefaultMaxLength));
  add_field<uint32_t>(app, fields, "--min-length", "K",
                      "Shortest cycle; 1 by default, which includes self-transfers");
  add_field<uint32_t>(app, fields, "--partitions", "G",
                      "Partitions of the graph; by default the planner chooses")
      ->check(CLI::PositiveNumber);
  add_field<std::string>(app, fields, "--strategy", "auto|dfs|join",
                         "dfs sends paths and join fetches rows; by default the planner chooses");
  add_flag_field(app, fields, "--count-only", "count_only",
                 "Count and digest the cycles without storing them");
  add_field<uint64_t>(app, fields, "--search-memory-limit", "BYTES", "For tests")->group("");
  add_field<uint64_t>(app, fields, "--scc-gather-limit", "N", "For tests")->group("");
}

void add_time_order_options(CLI::App& app, Json& fields) {
  app.option_defaults()->group("Time-ordered cycles");
  add_flag_field(app, fields, "--time-ordered", "time_ordered",
                 "List only the cycles in which each transfer is later than the one before");
  add_flag_field(app, fields, "--allow-equal-times", "allow_equal_times",
                 "A transfer may also have the time of the one before");
  add_field<std::string>(app, fields, "--max-span", "DURATION",
                         "Longest time from the first transfer to the last: 90s, 30m, 48h or 5d, or a number "
                         "for a numeric time column");
  add_field<std::string>(app, fields, "--max-hop-gap", "DURATION",
                         "Longest time from one transfer to the next");
  add_field<std::string>(app, fields, "--min-hop-ratio", "RATIO",
                         "Each amount is at least this multiple of the one before");
  add_field<std::string>(app, fields, "--max-hop-ratio", "RATIO",
                         "Each amount is at most this multiple of the one before");
  add_field<std::string>(app, fields, "--id-column", "COLUMN", "The transfer's ID, for `cycles --transfers`");
}

void add_format_options(CLI::App& app, Json& fields) {
  app.option_defaults()->group("Input options");
  add_field<std::vector<std::string>>(
      app, fields, "--source-column", "COLUMN",
      "The sender's column: a name, or a position from 1. Repeat it for a composite ID")
      ->allow_extra_args(false);
  add_field<std::vector<std::string>>(app, fields, "--target-column", "COLUMN",
                                      "The recipient's column, likewise")
      ->allow_extra_args(false);
  add_field<std::string>(
      app, fields, "--ids", "exact|normalized|distinct",
      "Two spellings of an ID are one account (normalized) or two; `exact` also accepts IDs such as NULL");
  add_field<std::string>(app, fields, "--amount-column", "COLUMN",
                         "The column for --min-amount and the hop ratios");
  add_field<std::string>(app, fields, "--time-column", "COLUMN",
                         "The column for --since, --until and --time-ordered");
  add_field<std::string>(app, fields, "--time-format", "FORMAT",
                         "A strptime format for times that are not ISO 8601, such as %d/%m/%Y");
  add_field<std::string>(app, fields, "--currency-column", "COLUMN", "The currency of the amount");
  add_field<std::string>(app, fields, "--delimiter", "CHARACTER",
                         "Also `tab`, `space` or `ctrl-a`; detected by default");
  add_field<std::string>(app, fields, "--escape", "CHARACTER",
                         "Also `backslash`, or `none` if quotes are ordinary characters");
  add_field<std::string>(app, fields, "--decimal-separator", ".|,",
                         "The decimal separator of amounts in the input");
  add_flag_field(app, fields, "--header,!--no-header", "header",
                 "Whether text files have a header; detected by default");
  add_field<uint32_t>(app, fields, "--skip-lines", "N", "Lines to ignore at the start of each text file");
  add_field<uint64_t>(app, fields, "--max-rejected-rows", "N", "Bad rows to tolerate; 0 by default");
  add_field<std::vector<std::string>>(app, fields, "--skip-check", "NAME",
                                      "Turn off the check of the input that an error names; repeatable")
      ->allow_extra_args(false);
}

std::vector<std::string> read_lines(const std::string& path, std::string_view option) {
  const std::string text = read_text_file(path);
  const std::vector<std::string_view> lines = split_lines(text, option);
  return {lines.begin(), lines.end()};
}

}  // namespace

void JobOptions::add_options(CLI::App& app) {
  CLI::Option* input_option = app.add_option("INPUT", inputs_, "Files, directories, globs or s3:// URIs");
  app.add_option("--files-from", file_list_path_,
                 "In place of INPUT: exactly the files to read, one per line")
      ->option_text("FILE")
      ->excludes(input_option);
  const std::string default_group = app.option_defaults()->get_group();
  add_field<std::string>(app, fields_, "--series", "NAME",
                         "`latest:NAME` means the newest complete job of this series");
  add_field<int32_t>(app, fields_, "--priority", "N",
                     "0 by default; a job with a higher one suspends the running job");
  add_search_options(app, fields_);
  app.add_option("--through-accounts", through_accounts_path_,
                 "List only the cycles with one of these accounts, one per line")
      ->option_text("FILE");
  add_time_order_options(app, fields_);
  add_format_options(app, fields_);
  app.add_option("--exchange-rates", exchange_rates_path_,
                 "CSV of currency,rate; an amount is multiplied by its rate before it is compared")
      ->option_text("FILE");
  add_flag_field(app, fields_, "--node-local", "node_local",
                 "The input is the union of what the nodes hold at INPUT");
  add_field<uint64_t>(app, fields_, "--expect-files", "N", "The number of distinct input files");
  app.add_option("--manifest", manifest_path_, "The input files, one per line as NAME or SIZE NAME")
      ->option_text("FILE");
  app.option_defaults()->group("Filters");
  add_field<std::string>(app, fields_, "--min-amount", "NUMBER", "Keep transfers of at least this amount");
  add_field<std::string>(app, fields_, "--since", "TIME",
                         "Keep transfers from this ISO 8601 time or integer on");
  add_field<std::string>(app, fields_, "--until", "TIME", "Keep transfers before this time");
  app.add_option("--closed-dates", closed_dates_path_, "Days that need no directory, one YYYY-MM-DD per line")
      ->option_text("FILE");
  app.add_option("--exclude-accounts", excluded_accounts_path_,
                 "Drop the transfers of these accounts, one per line")
      ->option_text("FILE");
  app.option_defaults()->group(default_group);
}

Json JobOptions::build_specification(const std::string& job) const {
  Json document = fields_;
  // A relative node-local path starts at each node's data directory.
  const bool is_node_local = fields_.value("node_local", false);
  for (const std::string& input : inputs_) {
    document["inputs"].push_back(is_node_local ? input : make_absolute_pattern(input));
  }
  if (!file_list_path_.empty()) {
    document["files_from"] = true;
    for (const std::string& path : read_lines(file_list_path_, "--files-from"))
      document["inputs"].push_back(is_node_local ? path : make_absolute_location(path));
  }
  if (!document.contains("inputs"))
    throw Error(ErrorCode::kInvalidInput, "INPUT is required, or else --files-from with at least one file");
  if (!closed_dates_path_.empty())
    document["closed_dates"] = read_lines(closed_dates_path_, "--closed-dates");
  JobSpec lists;
  for (const std::string& name : fields_.value("skip_check", std::vector<std::string>()))
    lists.mutable_input()->add_skip_check(name);
  lists.mutable_input()->set_ids(fields_.value("ids", ""));
  if (!manifest_path_.empty()) parse_manifest(read_text_file(manifest_path_), *lists.mutable_input());
  if (!excluded_accounts_path_.empty()) {
    parse_excluded_accounts(read_text_file(excluded_accounts_path_), *lists.mutable_input());
  }
  if (!through_accounts_path_.empty()) {
    const std::string text = read_text_file(through_accounts_path_);
    document["through_accounts"] = parse_account_list(text, lists.input(), "--through-accounts");
  }
  if (!exchange_rates_path_.empty())
    parse_exchange_rates(read_text_file(exchange_rates_path_), *lists.mutable_input());
  const Json described_lists = describe_job_spec(lists);
  for (const char* key : {"manifest", "excluded_accounts", "exchange_rates"}) {
    if (described_lists.contains(key)) document[key] = described_lists[key];
  }
  parse_job_spec(job, document);
  return document;
}

}  // namespace roundtrip
