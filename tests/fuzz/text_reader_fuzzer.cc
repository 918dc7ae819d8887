// The fast path for plain text reads exactly what the full parser reads. This compares PlainRows with
// try_parse_row, and the text reader on a file with the same reader on a copy that the fast path declines.
// The first byte selects the layout, and the second --escape and where the reader's first block ends.
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "input/files/input_file.h"
#include "input/schema/row_reader.h"
#include "input/text/plain_rows.h"
#include "input/text/text_rows.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

constexpr size_t kReaderBlockBytes = 64 << 10;
constexpr size_t kIntegerDigitCountMax = 16;

struct Layout {
  char delimiter;
  size_t column_count;
  const char* escape;
};

struct ReadOutcome {
  std::vector<std::array<std::string, 2>> transfers;
  uint64_t last_transfer_line_index = 0;
  std::vector<std::pair<uint64_t, std::string>> bad_rows;
  std::optional<uint64_t> failure_line_index;
  uint64_t line_count = 0;
};

void check_integers(const PlainRows& rows, size_t column) {
  Array<int64_t> values;
  const bool is_parsed = rows.try_parse_integers(column, values);
  bool is_canonical = true;
  for (size_t row = 0; row < rows.get_row_count(); ++row) {
    const std::string_view field = rows.get_field(row, column);
    const uint64_t expected = try_parse_unsigned(field).value_or(0);
    is_canonical &= field == std::to_string(expected) && field.size() <= kIntegerDigitCountMax;
    check_invariant(!is_parsed || std::cmp_equal(values[row], expected), "the integer values are equal");
  }
  check_invariant(is_parsed == is_canonical, "exactly the canonical integers are parsed");
}

void check_plain_rows(std::string_view text, Layout layout) {
  Buffer buffer(as_bytes(text));
  buffer.push_back('\n');
  std::fill_n(buffer.end(), kArrayPaddingBytes, layout.delimiter);
  text = as_text(buffer);
  PlainRows rows;
  if (!rows.try_split_text(text, layout.delimiter, layout.column_count)) return;
  for (size_t row = 0; row < rows.get_row_count(); ++row) {
    const TextRow expected = try_parse_row(text, {.delimiter = layout.delimiter}).value_or(TextRow());
    check_invariant(expected.fields.size() == layout.column_count, "the field counts are equal");
    for (size_t column = 0; column < layout.column_count; ++column) {
      check_invariant(rows.get_field(row, column) == expected.fields[column], "the fields are equal");
    }
    text.remove_prefix(expected.size);
  }
  check_invariant(text.empty(), "the row counts are equal");
  for (size_t column = 0; column < layout.column_count; ++column) check_integers(rows, column);
}

// Returns the path of a file in memory, whose content the next call replaces.
std::string write_memory_file(std::string_view content) {
  static const int descriptor = memfd_create("input", MFD_CLOEXEC);
  check_invariant(ftruncate(descriptor, 0) == 0 &&
                      std::cmp_equal(pwrite(descriptor, content.data(), content.size(), 0), content.size()),
                  "the input file is written");
  return fmt::format("/proc/self/fd/{}", descriptor);
}

void add_batch(const RowReader& reader, const RowBatch& batch, ReadOutcome& outcome) {
  std::optional<uint32_t> last_index;
  for (uint32_t index = 0; index < batch.size; ++index) {
    if (std::ranges::binary_search(batch.ignored_rows, index)) continue;
    const auto get_text = [index](const ColumnValues& column) {
      return column.integers.empty() ? std::string(column.texts[index])
                                     : std::to_string(column.integers[index]);
    };
    outcome.transfers.push_back(
        {get_text(batch.columns[kSourceColumn]), get_text(batch.columns[kTargetColumn])});
    last_index = index;
  }
  if (last_index) outcome.last_transfer_line_index = reader.find_line_index(*last_index);
  for (const BadRow& row : batch.malformed_rows) outcome.bad_rows.emplace_back(row.line_index, row.cause);
}

ReadOutcome read_text(std::string_view content, const InputSpec& spec) {
  InputFileSystem file_system;
  InputSplit split;
  *split.mutable_file() = file_system.get_info(write_memory_file(content)).file;
  split.set_end(content.size());
  std::unique_ptr<RowReader> reader;
  try {
    reader = open_text_reader(file_system, spec, split);
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidInput, "a refused layout is bad input");
    return {.failure_line_index = 0};
  }
  ReadOutcome outcome;
  while (const RowBatch* batch = reader->read_batch()) add_batch(*reader, *batch, outcome);
  if (const auto failure = reader->get_failure()) outcome.failure_line_index = failure->row.line_index;
  outcome.line_count = reader->get_line_count();
  std::ranges::sort(outcome.bad_rows);
  // A failure discards the rows of its block, wherever that starts.
  if (outcome.failure_line_index) return {.failure_line_index = outcome.failure_line_index};
  check_invariant(!outcome.transfers.empty(), "the padding row is read");
  outcome.transfers.erase(outcome.transfers.begin());
  return outcome;
}

// A blank line at the end of the copy makes every block of it not plain.
void check_reader(std::string_view text, Layout layout, std::optional<size_t> block_end_offset) {
  const std::string delimiters(layout.column_count - 1, layout.delimiter);
  const std::string header = "src" + delimiters + "dst\n";
  const std::string short_row = "1" + delimiters + "2\n";
  const size_t padding_size = block_end_offset ? kReaderBlockBytes - short_row.size() - *block_end_offset : 0;
  InputSpec spec;
  spec.set_delimiter(std::string(1, layout.delimiter));
  spec.set_escape(layout.escape);
  // The padding changes the sample with which a suspect row is compared.
  if (block_end_offset) spec.set_ids("exact");
  const ReadOutcome actual =
      read_text(fmt::format("{}{}{}{}\n", header, std::string(padding_size, '1'), short_row, text), spec);
  const ReadOutcome expected = read_text(fmt::format("{}{}{}\n\n", header, short_row, text), spec);
  check_invariant(actual.transfers == expected.transfers, "the transfers are equal");
  check_invariant(actual.bad_rows == expected.bad_rows, "the bad rows are equal");
  check_invariant(actual.last_transfer_line_index == expected.last_transfer_line_index,
                  "the line numbers are equal");
  check_invariant(actual.failure_line_index == expected.failure_line_index, "the failures are equal");
  check_invariant(actual.line_count + (actual.failure_line_index ? 0 : 1) == expected.line_count,
                  "the line counts are equal");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2 || size > kReaderBlockBytes / 2) return -1;
  const Layout layout{.delimiter = ",\t; "[data[0] % 4],
                      .column_count = size_t{2} + data[0] / 4 % 4,
                      .escape = std::array{"", "", "none", "backslash"}[data[1] % 4]};
  const std::string_view text = as_text({data + 2, size - 2});
  check_plain_rows(text, layout);
  // A final backslash would escape the line end that check_reader appends.
  if (text.ends_with('\\')) return 0;
  // Rare, because the padding row makes a run many times slower.
  const bool has_block_end = data[0] >= 240 && size % 8 == 0;
  check_reader(text, layout, has_block_end ? std::optional<size_t>(data[1]) : std::nullopt);
  return 0;
}

}  // namespace roundtrip
