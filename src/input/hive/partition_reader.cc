#include "input/hive/partition_reader.h"

#include "base/error.h"
#include "input/hive/partition_path.h"
#include "input/values/time_filter.h"

namespace roundtrip {
namespace {

class PartitionReader : public RowReader {
 public:
  // `file` is null if the file is skipped without being opened.
  PartitionReader(std::unique_ptr<RowReader> file, const InputSpec& spec, std::string path,
                  PartitionSelection partition)
      : file_(std::move(file)), filter_(spec), path_(std::move(path)), partition_(std::move(partition)) {}

  RowBatch* read_batch() override {
    RowBatch* batch = file_ && !conflict_ ? file_->read_batch() : nullptr;
    if (batch != nullptr && batch->skipped_rows.count > 0) has_time_column_ = true;
    if (batch == nullptr || batch->size == 0) return batch;
    uses_partition_time_ |= !batch->columns[kTimeColumn].has_times();
    has_time_column_ = !uses_partition_time_ ||
                       std::ranges::count(batch->evidence_columns, kTimeColumn, &EvidenceColumn::role) > 0;
    if (!uses_partition_time_) return batch;
    if (!partition_.ambiguity.empty())
      throw Error(ErrorCode::kInvalidInput, "{}: {}", path_, partition_.ambiguity);
    for (const EvidenceColumn& column : batch->evidence_columns) {
      if (column.role == kTimeColumn) compare_time_column(*batch, column);
    }
    if (conflict_) return nullptr;
    if (!partition_.is_excluded) {
      batch->columns[kTimeColumn].texts.assign(batch->size, partition_.time);
      batch->columns[kTimeColumn].has_calendar_type = true;
      return batch;
    }
    if (*has_time_column_) return &empty_batch_;
    file_.reset();
    return nullptr;
  }

  uint64_t find_line_index(size_t index) const override { return file_->find_line_index(index); }
  double get_fraction_read() const override { return file_ ? file_->get_fraction_read() : 1; }
  std::optional<ColumnChoice> get_column_choice() const override {
    return file_ ? file_->get_column_choice() : std::nullopt;
  }
  uint64_t get_line_count() const override { return file_ ? file_->get_line_count() : 0; }
  std::optional<ReadFailure> get_failure() const override {
    if (conflict_) return conflict_;
    return file_ ? file_->get_failure() : std::nullopt;
  }
  std::optional<SizeLineReport> get_size_line_report() const override {
    return is_file_skipped() ? std::nullopt : file_->get_size_line_report();
  }
  bool is_file_skipped() const override { return !file_ || (uses_partition_time_ && partition_.is_excluded); }
  std::optional<bool> has_time_column() const override { return has_time_column_; }

 private:
  // The directory stands for a column of unusual name only if the filter treats each row alike by both.
  void compare_time_column(const RowBatch& batch, const EvidenceColumn& column) {
    const TimeVerdict other_verdict = partition_.is_excluded ? TimeVerdict::kKept : TimeVerdict::kExcluded;
    for (uint32_t index = 0; index < batch.size && !conflict_; ++index) {
      const std::string_view text = trim_spaces(column.values.texts[index]);
      const auto time = try_parse_time_interval(text);
      if (time ? filter_.infer_verdict(*time) != other_verdict : !has_date_form(text)) continue;
      if (std::ranges::binary_search(batch.ignored_rows, index)) continue;
      conflict_ = ReadFailure{
          {file_->find_line_index(index),
           fmt::format("the time of the row could be {} or its directory's {}; pass "
                       "--time-column {} to filter by the column, or --time-column {} by the directory",
                       quote_excerpt(text), quote_excerpt(partition_.time),
                       column.name.empty() ? std::to_string(column.index + 1) : quote_excerpt(column.name),
                       partition_.key)}};
    }
  }

  std::unique_ptr<RowReader> file_;
  TimeFilter filter_;
  std::string path_;
  PartitionSelection partition_;
  RowBatch empty_batch_;  // replaces a batch that the directory excludes
  std::optional<ReadFailure> conflict_;
  bool uses_partition_time_ = false;
  std::optional<bool> has_time_column_;
};

}  // namespace

std::unique_ptr<RowReader> PartitionReaderFactory::open_reader(const std::string& path,
                                                               uint32_t period_seconds,
                                                               const FileOpener& open_file) {
  const std::optional<PartitionSelection> partition = select_partition(spec_, path, period_seconds);
  if (!partition) return open_file(spec_);
  const bool is_named = !spec_.time_column().empty();
  if (!partitioned_spec_) {
    partitioned_spec_ = spec_;
    partitioned_spec_->set_has_partition_time(true);
  }
  return std::make_unique<PartitionReader>(
      is_named && partition->is_excluded ? nullptr : open_file(*partitioned_spec_), spec_, path, *partition);
}

}  // namespace roundtrip
