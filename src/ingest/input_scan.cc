#include "ingest/input_scan.h"

#include <fmt/format.h>

#include "base/compute_pool.h"
#include "ingest/file_format.h"
#include "ingest/input_file.h"
#include "ingest/input_warnings.h"

namespace roundtrip {
namespace {

// A worker counts this many bad rows beyond --max-rejected-rows, so that the error can state their total.
constexpr uint64_t kExcessRejectedCountMax = 100'000;

bool is_count_abandoned(uint64_t rejected_count, const InputSpec& spec) {
  return rejected_count > kExcessRejectedCountMax &&
         rejected_count - kExcessRejectedCountMax > spec.max_rejected_rows();
}

}  // namespace

InputScan::InputScan(WorkerContext& context, const IngestRequest& request, bool is_text_split)
    : context_(context), spec_(request.spec()), filter_(spec_, exclusions_) {
  for (InputSplit split : request.splits()) {
    if (!is_text_split && get_file_format(split.file().path()) != FileFormat::kParquet) {
      if (split.begin() > 0) continue;
      split.set_end(split.file().size());
    }
    total_bytes_ += split.end() - split.begin();
    splits_.push_back(std::move(split));
  }
  std::ranges::sort(splits_, {},
                    [](const InputSplit& split) { return std::pair(split.file_index(), split.begin()); });
}

void InputScan::read_splits(const EdgeVisitor& visit) {
  InputFileSystem file_system;
  for (size_t index = 0; index < splits_.size(); ++index) {
    const ListedFile& file = splits_[index].file();
    version_check_.check_file(file_system, file);
    bool is_continuing = false;
    try {
      is_continuing = try_read_split(file_system, index, visit);
    } catch (const Error& error) {
      // A change to the file explains a read failure better than the failure itself does.
      if (error.get_code() == ErrorCode::kInvalidInput) version_check_.check_file(file_system, file);
      throw;
    }
    if (is_continuing) continue;
    version_check_.check_file(file_system, file);
    return;
  }
}

bool InputScan::try_read_split(InputFileSystem& file_system, size_t split_index, const EdgeVisitor& visit) {
  const InputSplit& split = splits_[split_index];
  const uint64_t split_bytes = split.end() - split.begin();
  is_parquet_split_.push_back(false);
  const auto reader = reader_factory_.open_reader(split.file().path(), [&](const InputSpec& spec) {
    is_parquet_split_.back() = is_parquet_file(file_system, split.file());
    return is_parquet_split_.back() ? open_parquet_reader(file_system, spec, split)
                                    : open_text_reader(file_system, spec, split);
  });
  const uint64_t previous_read_count = get_read_count();
  if (const auto choice = reader->get_column_choice()) add_column_choice(column_choices_, *choice);
  while (const RowBatch* batch = reader->read_batch()) {
    context_.throw_if_cancelled();
    ComputePool::run_pending_jobs();
    const FilteredBatch& filtered = filter_.filter_batch(*batch);
    kept_count_ += filtered.edges.size();
    filtered_count_ += filtered.filtered_count;
    add_rejected_rows(split_index, *reader, *batch, filtered);
    if (const auto& row = filtered.ambiguous_row) {
      problems_.push_back(
          {split_index, {reader->find_line_index(row->index), row->cause}, /*is_fatal=*/true});
      return false;
    }
    if (is_count_abandoned(rejected_count_, spec_)) return false;
    visit(filtered.edges, (finished_bytes_ + reader->get_fraction_read() * split_bytes) / total_bytes_);
  }
  finished_bytes_ += split_bytes;
  if (split_bytes == split.file().size() && get_read_count() == previous_read_count &&
      !reader->is_file_skipped()) {
    count_empty_file(split.file().path(), anomalies_);
  }

  const auto failure = reader->get_failure();
  if (split.end() < split.file().size()) {
    reports_.push_back(
        {split.file_index(), failure && failure->is_misaligned, split.begin(), reader->get_line_count()});
  }
  if (failure) problems_.push_back({split_index, failure->row, /*is_fatal=*/true});
  return !failure;
}

void InputScan::add_rejected_rows(size_t split_index, const RowReader& reader, const RowBatch& batch,
                                  const FilteredBatch& filtered) {
  rejected_count_ += batch.malformed_rows.size() + filtered.rejected_rows.size();
  const size_t example_count_max = kBadRowExampleCountMax - problems_.size();
  if (example_count_max == 0) return;
  std::vector<BadRow> rows = batch.malformed_rows;
  for (size_t index = 0; index < std::min(example_count_max, filtered.rejected_rows.size()); ++index) {
    const RejectedRow& row = filtered.rejected_rows[index];
    rows.push_back({reader.find_line_index(row.index), row.cause});
  }
  std::ranges::sort(rows, {}, &BadRow::line_index);
  rows.resize(std::min(rows.size(), example_count_max));
  for (BadRow& row : rows) problems_.push_back({split_index, std::move(row), /*is_fatal=*/false});
}

bool InputScan::has_problems() const {
  return !problems_.empty() || std::ranges::any_of(column_choices_.choices(), &ColumnChoice::is_default);
}

void InputScan::check_column_choices() {
  ColumnChoices all_choices;
  for (const Buffer& bytes : context_.exchange.gather_all(as_bytes(column_choices_.SerializeAsString()))) {
    ColumnChoices choices;
    check_invariant(choices.ParseFromString(as_text(bytes)), "a worker sends valid column choices");
    for (const ColumnChoice& choice : choices.choices()) add_column_choice(all_choices, choice);
  }
  check_column_agreement(all_choices);
}

bool InputScan::try_resolve_problems() {
  check_column_choices();
  std::vector<SplitReport> all_reports;
  const ByteSpan report_bytes(reinterpret_cast<const uint8_t*>(reports_.data()),
                              std::span(reports_).size_bytes());
  for (const Buffer& bytes : context_.exchange.gather_all(report_bytes)) {
    for (ByteReader reader(bytes); !reader.is_at_end();)
      all_reports.push_back(reader.read_value<SplitReport>());
  }
  if (std::ranges::any_of(all_reports, &SplitReport::is_misaligned)) return false;

  const Problem* fatal_problem =
      !problems_.empty() && problems_.back().is_fatal ? &problems_.back() : nullptr;
  std::array<uint64_t, 2> totals{rejected_count_, fatal_problem != nullptr};
  context_.exchange.reduce_all(totals, Reduction::kSum);
  const auto [rejected_count, fatal_count] = totals;
  if (rejected_count > spec_.max_rejected_rows()) {
    const std::string description =
        share_first_problem(problems_.empty() ? nullptr : problems_.data(), all_reports);
    throw Error(ErrorCode::kInvalidInput, "{} (bad rows found: {}{}; --max-rejected-rows allows {})",
                description, fatal_count > 0 || is_count_abandoned(rejected_count, spec_) ? "at least " : "",
                rejected_count, spec_.max_rejected_rows());
  }
  if (fatal_count > 0)
    throw Error(ErrorCode::kInvalidInput, "{}", share_first_problem(fatal_problem, all_reports));
  for (const Problem& problem : problems_)
    rejected_examples_.push_back(describe_problem(problem, all_reports));
  return true;
}

std::string InputScan::share_first_problem(const Problem* problem, std::span<const SplitReport> all_reports) {
  bool is_first = problem != nullptr;
  const InputSplit& split = is_first ? splits_[problem->split_index] : InputSplit::default_instance();
  for (const uint64_t key : {uint64_t{split.file_index()}, split.begin()}) {
    is_first &= context_.exchange.reduce_all(is_first ? key : UINT64_MAX, Reduction::kMin) == key;
  }
  const std::string own_description = is_first ? describe_problem(*problem, all_reports) : "";
  std::string description;
  for (const Buffer& bytes : context_.exchange.gather_all(as_bytes(own_description)))
    description += as_text(bytes);
  return description;
}

std::string InputScan::describe_problem(const Problem& problem,
                                        std::span<const SplitReport> all_reports) const {
  const InputSplit& split = splits_[problem.split_index];
  uint64_t line_number = problem.row.line_index + 1;
  for (const SplitReport& report : all_reports) {
    if (report.file_index == split.file_index() && report.begin < split.begin())
      line_number += report.line_count;
  }
  const std::string& path = split.file().path();
  if (is_parquet_split_[problem.split_index])
    return fmt::format("{}: row {}: {}", path, line_number, problem.row.cause);
  return fmt::format("{}: line {}: {}", path, line_number, problem.row.cause);
}

void InputScan::check_files_unchanged() {
  InputFileSystem file_system;
  for (const InputSplit& split : splits_) version_check_.check_file(file_system, split.file());
}

void InputScan::add_statistics(IngestResult& result) const {
  RowCounts& rows = *result.mutable_rows();
  rows.set_read(get_read_count());
  rows.set_kept(kept_count_);
  rows.set_filtered(filtered_count_);
  rows.set_rejected(rejected_count_);
  result.mutable_rejected_examples()->Assign(rejected_examples_.begin(), rejected_examples_.end());
  add_anomalies(*result.mutable_anomalies(), anomalies_);
}

}  // namespace roundtrip
