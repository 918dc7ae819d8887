#include "ingest/stages/read_outcome.h"

#include <algorithm>

#include "base/error.h"
#include "ingest/stages/bank_check.h"
#include "ingest/transfers/transfer_payload.h"
#include "input/checks/ids/column_forms.h"
#include "input/checks/ids/input_warnings.h"
#include "input/checks/values/value_summary.h"
#include "input/exclusion_matches.h"
#include "input/schema/column_agreement.h"
#include "input/schema/size_line.h"
#include "input/values/time_filter.h"

namespace roundtrip {

bool is_rejected_count_abandoned(uint64_t rejected_count, const InputSpec& spec) {
  constexpr uint64_t kExcessCountMax = 100'000;
  return rejected_count > kExcessCountMax && rejected_count - kExcessCountMax > spec.max_rejected_rows();
}

IngestTaskResult sum_task_results(std::span<const IngestTaskResult> results) {
  IngestTaskResult total;
  RowCounts& rows = *total.mutable_rows();
  TransferTotals& transfers = *total.mutable_transfers();
  transfers.set_token_width(1);
  total.set_ordinal_stride(1);
  for (const IngestTaskResult& result : results) {
    rows.set_read(rows.read() + result.rows().read());
    rows.set_kept(rows.kept() + result.rows().kept());
    rows.set_filtered(rows.filtered() + result.rows().filtered());
    rows.set_rejected(rows.rejected() + result.rows().rejected());
    transfers.set_count(transfers.count() + result.transfers().count());
    transfers.set_target_bytes(transfers.target_bytes() + result.transfers().target_bytes());
    transfers.set_source_count(transfers.source_count() + result.transfers().source_count());
    transfers.set_source_bytes(transfers.source_bytes() + result.transfers().source_bytes());
    transfers.set_lookup_row_count(transfers.lookup_row_count() + result.transfers().lookup_row_count());
    transfers.set_lookup_key_count(transfers.lookup_key_count() + result.transfers().lookup_key_count());
    transfers.set_lookup_key_bytes(transfers.lookup_key_bytes() + result.transfers().lookup_key_bytes());
    transfers.set_token_width(std::max(transfers.token_width(), result.transfers().token_width()));
    transfers.set_has_text_ids(transfers.has_text_ids() || result.transfers().has_text_ids());
    if (result.transfers().has_payloads())
      add_payload_totals(*transfers.mutable_payloads(), result.transfers().payloads());
    total.set_ordinal_stride(std::max(total.ordinal_stride(), result.ordinal_stride()));
    total.set_sink_stride(std::max(total.sink_stride(), result.sink_stride()));
    total.mutable_split_reports()->MergeFrom(result.split_reports());
    total.mutable_size_line_reports()->MergeFrom(result.size_line_reports());
    total.mutable_large_chunks()->MergeFrom(result.large_chunks());
    total.mutable_problems()->MergeFrom(result.problems());
    for (const ColumnChoice& choice : result.column_choices().choices())
      add_column_choice(*total.mutable_column_choices(), choice);
    add_anomalies(*total.mutable_anomalies(), result.anomalies());
    add_value_summary(*total.mutable_values(), result.values());
    total.mutable_time_sources()->MergeFrom(result.time_sources());
    add_exclusion_matches(*total.mutable_exclusion_matches(), result.exclusion_matches());
    add_column_forms(*total.mutable_column_forms(), result.column_forms());
    for (const BankColumns& columns : result.bank_columns()) add_bank_columns(total, columns);
    if (result.has_numeric_times()) {
      if (!total.has_numeric_times()) *total.mutable_numeric_times() = result.numeric_times();
      NumberRange& times = *total.mutable_numeric_times();
      times.set_min(std::min(times.min(), result.numeric_times().min()));
      times.set_max(std::max(times.max(), result.numeric_times().max()));
    }
    total.set_spelling_features(total.spelling_features() | result.spelling_features());
  }
  auto& problems = *total.mutable_problems();
  std::stable_sort(problems.pointer_begin(), problems.pointer_end(),
                   [](const RowProblem* left, const RowProblem* right) {
                     return std::pair(left->split().file_index(), left->split().begin()) <
                            std::pair(right->split().file_index(), right->split().begin());
                   });
  return total;
}

std::set<uint32_t> list_unsplittable_files(const IngestTaskResult& total) {
  std::set<uint32_t> file_indices;
  for (const SplitReport& report : total.split_reports()) {
    if (report.requires_unsplit_read()) file_indices.insert(report.file_index());
  }
  return file_indices;
}

bool has_only_directory_times(const IngestTaskResult& total) {
  return total.time_sources().has_directory_time() && !total.time_sources().has_time_column();
}

void check_row_problems(const IngestTaskResult& total, const InputSpec& spec) {
  const auto fatal_problem = std::ranges::find_if(total.problems(), &RowProblem::is_fatal);
  const bool is_fatal = fatal_problem != total.problems().end();
  const uint64_t rejected_count = total.rows().rejected();
  if (rejected_count > spec.max_rejected_rows()) {
    throw Error(ErrorCode::kInvalidInput, "{} (bad rows found: {}{}; --max-rejected-rows allows {})",
                describe_problem(total.problems(0), total),
                is_fatal || is_rejected_count_abandoned(rejected_count, spec) ? "at least " : "",
                rejected_count, spec.max_rejected_rows());
  }
  if (is_fatal) throw Error(ErrorCode::kInvalidInput, "{}", describe_problem(*fatal_problem, total));
  check_size_lines(total.size_line_reports(), total.rows().read());
}

void check_column_values(const IngestTaskResult& total, const InputSpec& spec) {
  check_value_summary(total.values(), total.rows().kept(), spec);
  if (total.has_numeric_times())
    TimeFilter(spec).check_bound_units(total.numeric_times().min(), total.numeric_times().max());
}

std::string describe_problem(const RowProblem& problem, const IngestTaskResult& total) {
  const InputSplit& split = problem.split();
  uint64_t line_number = problem.line_index() + 1;
  for (const SplitReport& report : total.split_reports()) {
    if (report.file_index() == split.file_index() && report.begin() < split.begin())
      line_number += report.line_count();
  }
  return fmt::format("{}: {} {}: {}", split.file().path(), problem.is_parquet() ? "row" : "line", line_number,
                     problem.cause());
}

}  // namespace roundtrip
