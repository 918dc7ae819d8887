#include "api/protocol/result_selection.h"

#include <fmt/ranges.h>

#include "api/protocol/status_json.h"
#include "base/error.h"
#include "cluster/job_status.h"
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

void check_cycle_count(const ResultSelection& selection, uint64_t cycle_count_max, uint64_t written_count) {
  const uint64_t expected_count = std::min(count_cycles(selection.totals), cycle_count_max);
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
