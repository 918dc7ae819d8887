// Reads the selected columns of one split, a batch of rows at a time, in bounded memory on the calling
// thread.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/array.h"
#include "input/schema/column_agreement.h"
#include "input/schema/size_line.pb.h"

namespace roundtrip {

class InputFileSystem;

inline constexpr size_t kBadRowExampleCountMax = 5;

struct BadRow {
  uint64_t line_index;  // from the start of the split; in a Parquet file, the row index
  std::string cause;
};

// The values of a binary ID column in one batch, without the missing ones. See binary_ids.h.
struct BinaryIdSummary {
  uint32_t size_min = UINT32_MAX;
  uint32_t size_max = 0;
  bool has_padded_text = false;
  bool has_number = false;  // a value that is no text, even without its padding
};

// The values of one column: `integers`, all of them non-negative, unless that is empty. A null is empty text.
struct ColumnValues {
  bool has_times() const { return !texts.empty() || !instants.empty(); }

  Array<std::string_view> texts;
  std::span<const int64_t> integers;
  // Nanoseconds since 1970. They replace `texts` in a time column that is only compared with calendar bounds.
  std::span<const int64_t> instants;
  // They replace `texts` in an amount column that is only compared with --min-amount.
  std::span<const double> amounts;
  bool has_numeric_type = false;              // so `texts` have a decimal point and no groups of digits
  bool has_calendar_type = false;             // so `texts` are in ISO 8601 form, whatever --time-format is
  std::optional<BinaryIdSummary> binary_ids;  // absent unless the column holds binary IDs
};

// See evidence_columns.h.
struct EvidenceColumn {
  ColumnRole role;  // the endpoint whose bank it holds, or the time
  uint32_t index;
  std::string name;         // empty without a header
  uint8_t bank_scheme = 0;  // as in BankColumnName
  ColumnValues values;      // only texts
};

// Rows that were not decoded, because the statistics of their time column show that the filter excludes them.
struct SkippedRows {
  uint64_t count = 0;
  std::optional<std::pair<double, double>> numeric_time_range;  // absent for calendar times
};

struct RowBatch {
  size_t size = 0;
  SkippedRows skipped_rows;                               // only in a batch whose `size` is 0
  std::array<ColumnValues, kColumnRoles.size()> columns;  // by role
  // By endpoint role: the parts of a composite ID after the first.
  std::array<std::vector<ColumnValues>, 2> further_id_parts;
  std::vector<EvidenceColumn> evidence_columns;
  // Ascending indices of the comments, blank rows and repeated headers among the `size` rows.
  std::vector<uint32_t> ignored_rows;
  // Rows with the wrong number of fields, which are not among the `size` rows, and those of `ignored_rows`
  // that could also be transfers.
  std::vector<BadRow> malformed_rows;
  // Whether other rows of the file show that the amount "1.500" is a decimal fraction.
  bool is_decimal_point_certain = false;
};

// Why a reader stopped before the end of its split.
struct ReadFailure {
  BadRow row;
  // The file must be read unsplit: the split's end is inside a quoted field, so the next split starts in the
  // middle of a row, or the verdict on a row needs other splits.
  bool requires_unsplit_read = false;
};

// The factories and read_batch throw what check_read_status throws.
class RowReader {
 public:
  virtual ~RowReader() = default;

  // Returns null at the end. The batch is valid until the next call.
  virtual RowBatch* read_batch() = 0;
  // For row `index` of the current batch. Slow.
  virtual uint64_t find_line_index(size_t index) const = 0;
  virtual double get_fraction_read() const = 0;
  // Nothing unless the file states the number of rows of the split before they are read.
  virtual std::optional<uint64_t> get_stated_row_count() const { return std::nullopt; }
  // Nothing for a file without columns.
  virtual std::optional<ColumnChoice> get_column_choice() const { return std::nullopt; }

  // These are valid once read_batch has returned null.
  virtual uint64_t get_line_count() const = 0;
  virtual std::optional<ReadFailure> get_failure() const { return std::nullopt; }
  // Nothing unless a line of the file states its number of rows.
  virtual std::optional<SizeLineReport> get_size_line_report() const { return std::nullopt; }
  // Whether the filters exclude the whole file.
  virtual bool is_file_skipped() const { return false; }
  // For a file in a date directory, once a batch had rows: whether a column of the file may state their time.
  virtual std::optional<bool> has_time_column() const { return std::nullopt; }
};

// By its extension or its first bytes.
bool is_parquet_file(InputFileSystem& file_system, const ListedFile& file);

std::unique_ptr<RowReader> open_text_reader(InputFileSystem& file_system, const InputSpec& spec,
                                            const InputSplit& split);
std::unique_ptr<RowReader> open_parquet_reader(InputFileSystem& file_system, const InputSpec& spec,
                                               const InputSplit& split);

}  // namespace roundtrip
