// Judges the input from the results of all `read` tasks. Pure.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "ingest/stages/tasks.pb.h"

namespace roundtrip {

// Whether a task stops reading. It counts some bad rows beyond --max-rejected-rows, so that the error can
// state their total.
bool is_rejected_count_abandoned(uint64_t rejected_count, const InputSpec& spec);

// The problems of the result are in file order. It has no file versions, shard or spelling conflict.
IngestTaskResult sum_task_results(std::span<const IngestTaskResult> results);

// The following take the result of sum_task_results.

// See excluded_directories.h.
bool has_only_directory_times(const IngestTaskResult& total);

// The indices of the text files that must be read unsplit. If there is one, the rows and the problems are
// void.
std::set<uint32_t> list_unsplittable_files(const IngestTaskResult& total);
// Throws kInvalidInput with the first bad row in file order, if the input is bad.
void check_row_problems(const IngestTaskResult& total, const InputSpec& spec);
// Throws kInvalidInput if --since or --until has another unit than all times, and as check_value_summary
// does.
void check_column_values(const IngestTaskResult& total, const InputSpec& spec);
// "FILE: line N: cause"
std::string describe_problem(const RowProblem& problem, const IngestTaskResult& total);

}  // namespace roundtrip
