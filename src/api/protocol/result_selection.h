// The finished ranges of one snapshot that a read delivers.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "api/protocol/json.h"
#include "cluster/status.pb.h"
#include "results/text_output.h"
#include "results/witness/witness_filter.h"

namespace roundtrip {

struct ResultSelection {
  bool is_partial = true;
  std::vector<RankInterval> finished_ranges;  // ascending, with adjacent ranges merged
  std::vector<RangeSegment> segments;         // only those with a blob
  CycleTotals totals;
};

// If a finished range has a segment without a reachable copy, leaves the range out if `reachable_only` is
// set, and otherwise throws kUnavailable, naming the segment. Without `needs_segments`, every range counts.
ResultSelection select_results(const ResultSnapshot& snapshot, bool reachable_only,
                               bool needs_segments = true);

// Calls `read` if the job has a component table, and returns whether that succeeded. With `reachable_only`,
// an unreachable table marks `selection` as partial instead of throwing.
bool try_read_components(const ResultSnapshot& snapshot, bool reachable_only, ResultSelection& selection,
                         const std::function<void()>& read);

// Throws kInvalidInput for a job that only counts its cycles.
void require_stored_cycles(const JobStatus& status);

// Sets what the job decides in `options`. Throws kInvalidInput if they list the transfers of a plain job.
void complete_cycle_options(const JobStatus& status, CycleTextOptions& options);

// The value of --closed-since, if `text` is present. Throws kInvalidInput for a plain job, and for a time
// whose form is not that of the job's times.
std::optional<ClosedSince> parse_closed_since(const JobStatus& status,
                                              const std::optional<std::string>& text);

// Throws kCorrupt unless a read of `selection`, limited to `cycle_count_max`, had to write `written_count`
// cycles. --closed-since has left out `skipped_count`.
void check_cycle_count(const ResultSelection& selection, uint64_t cycle_count_max, uint64_t written_count,
                       uint64_t skipped_count = 0);

// The keys `partial` and `finished_ranges`.
Json describe_coverage(const ResultSelection& selection);

// The shards of the component table, as inputs of parts.
std::vector<RangeSegment> list_component_inputs(const ResultSnapshot& snapshot);

}  // namespace roundtrip
