#include "cli/commands/job_report.h"

#include <fmt/ranges.h>

#include "cli/output.h"

namespace roundtrip {
namespace {

constexpr size_t kListedHeavyAccountCountMax = 3;

using Rows = std::vector<std::vector<std::string>>;

std::string get_text(const Json& object, const char* key) {
  return object.at(key).is_null() ? "" : object.at(key).get<std::string>();
}

std::string format_field(const Json& object, const char* key) { return format_count(object.at(key)); }

std::string format_state(const Json& status) {
  const std::string state = get_text(status, "state");
  return state == "complete" || state == "queued" ? state
                                                  : fmt::format("{} in {}", state, get_text(status, "phase"));
}

std::string format_phase_times(const Json& status) {
  std::vector<std::string> phases;
  double total_seconds = 0;
  for (const auto& [phase, seconds] : status.at("phase_seconds").items()) {
    phases.push_back(fmt::format("{} {}", phase, format_duration(seconds)));
    total_seconds += seconds.get<double>();
  }
  return fmt::format("{} ({})", format_duration(total_seconds), fmt::join(phases, ", "));
}

void add_graph_rows(const Json& status, Rows& rows) {
  const std::string phase = get_text(status, "phase");
  if (phase == "ingest") return;
  const Json& counts = status.at("rows");
  rows.push_back({"input", fmt::format("{}, {}", format_quantity(status.at("input_file_count"), "file"),
                                       format_size(status.at("input_bytes")))});
  rows.push_back({"rows", fmt::format("{} read = {} kept + {} filtered + {} rejected",
                                      format_field(counts, "read"), format_field(counts, "kept"),
                                      format_field(counts, "filtered"), format_field(counts, "rejected"))});
  for (const Json& example : status.at("rejected_examples"))
    rows.push_back({"  rejected", example.get<std::string>()});
  rows.push_back({"graph", fmt::format("{}, {}", format_quantity(status.at("account_count"), "account"),
                                       format_quantity(status.at("edge_count"), "edge"))});
  if (phase == "scc") return;
  rows.push_back(
      {"components", fmt::format("{}, the largest of {}; digest {}", format_field(status, "component_count"),
                                 format_quantity(status.at("largest_component_size"), "account"),
                                 get_text(status, "component_digest"))});
}

void add_search_rows(const Json& status, Rows& rows) {
  if (status.at("phase") != "search" && status.at("phase") != "done") return;
  rows.push_back(
      {"search", fmt::format("{} of {} ranges finished, on {}", format_field(status, "finished_range_count"),
                             format_field(status, "range_count"),
                             format_quantity(status.at("partition_count"), "partition"))});
  if (status.value("fits_memory_once", false))
    rows.push_back({"memory", "the graph fits only once; its second copy is on disk"});
  if (const std::string reason = status.value("strategy_reason", ""); !reason.empty())
    rows.push_back({"strategy", fmt::format("{}: {}", get_text(status, "strategy"), reason)});
  if (status.at("partial") == true && !status.at("estimate").is_null()) {
    if (status.at("state") == "running" || status.at("state") == "stalled") {
      rows.push_back({"estimate", format_estimate(status.at("estimate"))});
    }
    rows.push_back({"heaviest", format_heaviest_accounts(status.at("estimate"))});
  }
  rows.push_back({"cycles", fmt::format("{}{}; digest {}", format_field(status, "cycle_count"),
                                        status.at("partial") == true ? " (partial)" : "",
                                        get_text(status, "cycle_digest"))});
  const Json& counts = status.at("cycle_count_by_length");
  for (size_t length = status.at("min_length"); length <= counts.size(); ++length) {
    rows.push_back({fmt::format("  length {}", length), format_count(counts[length - 1])});
  }
}

}  // namespace

void write_job_status(const Json& status, bool json) {
  for (const Json& warning : status.at("warnings")) print_message("warning: {}", warning.get<std::string>());
  if (json) return write_json(status);
  Rows rows = {{"job", get_text(status, "job")}, {"state", format_state(status)}};
  if (!get_text(status, "reason").empty()) rows.push_back({"reason", get_text(status, "reason")});
  add_graph_rows(status, rows);
  add_search_rows(status, rows);
  if (status.at("phase") != "ingest") {
    rows.push_back({"time", format_phase_times(status)});
    rows.push_back(
        {"cost",
         fmt::format("{} sent, {} spilled, {} of segments per copy", format_size(status.at("network_bytes")),
                     format_size(status.at("spilled_bytes")), format_size(status.at("segment_bytes")))});
  }
  write_output(format_table(rows));
}

std::string format_job_list(const Json& jobs) {
  Rows rows = {{"JOB", "STATE", "RANGES", "CYCLES", "SEGMENTS", "SUBMITTED"}};
  for (const Json& status : jobs) {
    rows.push_back({get_text(status, "job"), format_state(status),
                    fmt::format("{}/{}", format_field(status, "finished_range_count"),
                                format_field(status, "range_count")),
                    format_field(status, "cycle_count"), format_size(status.at("segment_bytes")),
                    get_text(status, "submitted_at")});
  }
  return format_table(rows);
}

std::string format_estimate(const Json& estimate) {
  // The degrees do not predict the cycles of a time-ordered job, or those through listed accounts.
  if (estimate.at("measured") == false && estimate.at("cycle_count") == 0)
    return fmt::format("{} to go (may be far off)", format_duration(estimate.at("remaining_seconds")));
  return fmt::format("about {} cycles, {} per copy, {} to go ({})", format_field(estimate, "cycle_count"),
                     format_size(estimate.at("segment_bytes")),
                     format_duration(estimate.at("remaining_seconds")),
                     estimate.at("measured") == true ? "from a sample of the search"
                                                     : "from the degrees alone; may be far off");
}

std::string format_heaviest_accounts(const Json& estimate) {
  std::vector<std::string> descriptions;
  std::vector<Json> accounts = estimate.at("heaviest_accounts");
  std::ranges::stable_sort(accounts, std::greater(), [](const Json& account) {
    return account.at("in_degree").get<double>() * account.at("out_degree").get<double>();
  });
  for (const Json& account : accounts) {
    if (descriptions.size() == kListedHeavyAccountCountMax) break;
    descriptions.push_back(fmt::format("{:?} ({} in, {} out)", get_text(account, "account"),
                                       format_field(account, "in_degree"),
                                       format_field(account, "out_degree")));
  }
  return fmt::to_string(fmt::join(descriptions, ", "));
}

bool is_job_terminal(const Json& status) {
  const std::string state = get_text(status, "state");
  return state == "complete" || state == "failed" || state == "cancelled";
}

ExitCode report_job_outcome(const Json& status) {
  if (status.at("state") == "complete") return ExitCode::kSuccess;
  if (status.at("state") != "failed") {
    print_message("job {} is {}, so its result is partial", get_text(status, "job"),
                  get_text(status, "state"));
    return ExitCode::kPartial;
  }
  print_message("error: job {} failed: {}", get_text(status, "job"), get_text(status, "reason"));
  return status.at("error_code") == get_traits(ApiErrorKind::kInvalidInput).name ? ExitCode::kBadInput
                                                                                 : ExitCode::kFailure;
}

ExitCode report_coverage(const Json& document) {
  if (document.at("partial") == false) return ExitCode::kSuccess;
  print_message("partial result: {}",
                Json{{"partial", true}, {"finished_ranges", document.at("finished_ranges")}}.dump());
  return ExitCode::kPartial;
}

}  // namespace roundtrip
