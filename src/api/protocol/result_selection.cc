#include "api/protocol/result_selection.h"

#include <fmt/ranges.h>

#include "api/protocol/status_json.h"
#include "base/error.h"
#include "cluster/job_status.h"
#include "input/values/time_parser.h"
#include "input/values/transfer_options.h"
#include "results/segment_reader.h"

namespace roundtrip {
namespace {

[[noreturn]] void throw_unreachable(const FinishedRange& range) {
  std::vector<std::string> descriptions;
  for (const RangeSegment& segment : range.segments()) {
    if (segment.is_reachable() || !segment.has_blob()) continue;
    descriptions.push_back(fmt::format("segment {} (last on {})", segment.blob().id(),
                                       fmt::join(segment.blob().replicas(), ", ")));
  }
  throw Error(ErrorCode::kUnavailable,
              "no copy is reachable of {}, in the ranks [{}, {}); --reachable-only reads the other ranges",
              fmt::join(descriptions, ", "), range.ranks().first(), range.ranks().end());
}

void require_time_order(const JobStatus& status, std::string_view option) {
  if (status.spec().input().has_time_order()) return;
  throw Error(ErrorCode::kInvalidInput,
              "{} needs a job that was submitted with --time-ordered, and job {} was not", option,
              status.spec().name());
}

TransferTime parse_closed_since_time(const std::string& text) {
  if (const auto time = TimeParser().try_parse_exact_time(text)) return *time;
  throw Error(ErrorCode::kInvalidInput,
              "--closed-since {} is neither an ISO 8601 time from 1678 to 2261 nor a number",
              quote_excerpt(text));
}

void check_time_form(const JobStatus& status, const TransferTime& time, const std::string& text) {
  const TimeScale& scale = status.layout().transfers().time_scale();
  if (time.is_calendar_time() != scale.has_calendar_times()) {
    throw Error(ErrorCode::kInvalidInput, "--closed-since {} does not fit the times of job {}; pass {}",
                quote_excerpt(text), status.spec().name(),
                time.is_calendar_time() ? "a number in the unit of its time column"
                                        : "an ISO 8601 time such as 2024-01-31T09:30:00Z");
  }
  const int64_t last_time = TickConverter(scale).to_time(scale.tick_max()).whole;
  if (!time.is_calendar_time() &&
      is_time_in_other_unit(to_exact_time(time.value).whole, scale.origin(), last_time)) {
    throw Error(ErrorCode::kInvalidInput,
                "--closed-since {} has another unit than the times of job {}, which are from {} to {}; pass "
                "it in their unit",
                text, status.spec().name(), scale.origin(), last_time);
  }
}

}  // namespace

ResultSelection select_results(const ResultSnapshot& snapshot, bool reachable_only, bool needs_segments) {
  ResultSelection selection{.is_partial = snapshot.status().state() != JOB_COMPLETE};
  for (const FinishedRange& range : snapshot.ranges()) {
    if (needs_segments && !range.is_reachable()) {
      if (!reachable_only) throw_unreachable(range);
      selection.is_partial = true;
      continue;
    }
    if (!selection.finished_ranges.empty() &&
        selection.finished_ranges.back().end() == range.ranks().first()) {
      selection.finished_ranges.back().set_end(range.ranks().end());
    } else {
      selection.finished_ranges.push_back(range.ranks());
    }
    add_totals(selection.totals, range.totals());
    for (const RangeSegment& segment : range.segments()) {
      if (segment.has_blob()) selection.segments.push_back(segment);
    }
  }
  return selection;
}

bool try_read_components(const ResultSnapshot& snapshot, bool reachable_only, ResultSelection& selection,
                         const std::function<void()>& read) {
  if (snapshot.component_table().empty()) return false;
  try {
    read();
    return true;
  } catch (const Error& error) {
    if (!reachable_only || error.get_code() != ErrorCode::kUnavailable) throw;
    selection.is_partial = true;
    return false;
  }
}

void require_stored_cycles(const JobStatus& status) {
  if (status.spec().count_only()) {
    throw Error(ErrorCode::kInvalidInput, "job {} was submitted with --count-only and stores no cycles",
                status.spec().name());
  }
}

void complete_cycle_options(const JobStatus& status, CycleTextOptions& options) {
  if (options.lists_transfers) require_time_order(status, "--transfers");
  options.max_length = status.spec().max_length();
  options.has_currency = has_currency_option(status.spec().input());
}

std::optional<ClosedSince> parse_closed_since(const JobStatus& status,
                                              const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  require_time_order(status, "--closed-since");
  const TransferTime time = parse_closed_since_time(*text);
  // A job without a layout, or without kept rows, has neither cycles nor a form of time.
  if (status.has_layout() && status.rows().kept() > 0) check_time_form(status, time, *text);
  ClosedSince closed_since{to_exact_time(time.value)};
  if (const std::string& format = status.spec().input().time_format(); !format.empty())
    closed_since.format_period_seconds = get_format_period_seconds(format);
  return closed_since;
}

void check_cycle_count(const ResultSelection& selection, uint64_t cycle_count_max, uint64_t written_count,
                       uint64_t skipped_count) {
  const uint64_t expected_count = std::min(count_cycles(selection.totals) - skipped_count, cycle_count_max);
  if (written_count != expected_count) {
    throw Error(ErrorCode::kCorrupt, "the segments decoded to {} cycles; {} were expected", written_count,
                expected_count);
  }
}

Json describe_coverage(const ResultSelection& selection) {
  return {{"partial", selection.is_partial},
          {"finished_ranges", describe_intervals(selection.finished_ranges)}};
}

std::vector<RangeSegment> list_component_inputs(const ResultSnapshot& snapshot) {
  std::vector<RangeSegment> inputs;
  for (const BlobRef& shard : snapshot.component_table()) *inputs.emplace_back().mutable_blob() = shard;
  return inputs;
}

}  // namespace roundtrip
