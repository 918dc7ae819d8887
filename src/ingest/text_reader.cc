// Delimited text, through PlainRows or else Arrow's block parser.
//
// A line end inside a quoted field cannot be recognized without reading the file from its start. The two
// readers that meet at a split boundary therefore agree on a probable row start, and the first one verifies
// it: if its last row ends exactly there, then by induction from the first split every reader has started on
// a row.
#include <arrow/csv/parser.h>
#include <fmt/format.h>

#include "base/bytes.h"
#include "ingest/field_text.h"
#include "ingest/file_format.h"
#include "ingest/input_file.h"
#include "ingest/plain_rows.h"
#include "ingest/row_reader.h"
#include "ingest/text_layout.h"
#include "ingest/text_rows.h"

namespace roundtrip {
namespace {

// A block, its parsed copy and the batch stay in the second-level cache.
constexpr size_t kBlockBytes = 64 << 10;
constexpr size_t kProbedRowCount = 4;
constexpr size_t kProbedLineCountMax = 256;

// Whether the first rows of `text` are well-formed, as they rarely are when read from inside a quoted field.
bool is_probable_row_start(std::string_view text, const TextLayout& layout) {
  for (size_t index = 0; index < kProbedRowCount && !text.empty(); ++index) {
    const auto row = try_parse_row(text, layout.delimiter);
    if (!row) return index > 0;
    if (row->fields.size() != layout.column_count) return false;
    if (std::ranges::count(text.substr(0, row->size), '"') % 2 != 0) return false;
    text.remove_prefix(row->size);
  }
  return true;
}

class TextReader : public RowReader {
 public:
  TextReader(InputFileSystem& file_system, const InputSpec& spec, const InputSplit& split)
      : listed_(split.file()), file_(file_system.open_file(listed_)) {
    const bool is_whole_file = split.begin() == 0 && split.end() == listed_.size();
    open_range(0, is_whole_file ? listed_.size() : std::min<uint64_t>(listed_.size(), kRowBytesMax + 1));
    const std::string_view sample = peek_text(kRowBytesMax);
    layout_ = select_text_layout(spec, listed_.path(), sample, is_stream_finished_);
    if (!layout_) return;
    if (split.begin() == 0) line_count_ = count_line_ends(sample.substr(0, layout_->data_offset));
    position_ = layout_->data_offset;
    if (!is_whole_file) open_split(split);

    arrow::csv::ParseOptions options;
    options.delimiter = layout_->delimiter;
    options.invalid_row_handler = [this](const arrow::csv::InvalidRow& row) {
      add_malformed_row(row);
      return arrow::csv::InvalidRowResult::Skip;
    };
    parser_.emplace(arrow::system_memory_pool(), options, layout_->column_count, /*first_row=*/-1,
                    kRowBytesMax);
  }

  const RowBatch* read_batch() override {
    line_count_ += is_block_plain_ && !block_.empty() ? batch_.size : count_line_ends(block_);
    position_ += block_.size();
    block_ = {};
    if (!layout_ || failure_ || peek_text(kBlockBytes).empty()) return nullptr;
    is_block_plain_ = try_split_plain_block();
    if (!is_block_plain_ && !try_parse_block(kBlockBytes) && !try_parse_block(kRowBytesMax)) {
      failure_ = describe_incomplete_row();
      return nullptr;
    }
    batch_.size = is_block_plain_ ? plain_rows_.get_row_count() : parser_->num_rows();
    batch_.ignored_rows.clear();
    const bool has_integer_accounts = try_parse_integer_accounts();
    for (const ColumnRole role : kColumnRoles) {
      if (layout_->columns[role] && batch_.columns[role].integers.empty())
        get_column(*layout_->columns[role], batch_.columns[role].texts);
    }
    // A plain row with integer accounts is not blank, a comment or a header.
    if (!has_integer_accounts) find_ignored_rows();
    return &batch_;
  }

  uint64_t find_line_index(size_t index) const override {
    size_t offset = 0;
    while (const auto row = try_parse_row(block_.substr(offset), layout_->delimiter)) {
      if (row->fields.size() == layout_->column_count && index-- == 0) break;
      offset += row->size;
    }
    return line_count_ + count_line_ends(block_.substr(0, offset));
  }

  double get_fraction_read() const override { return stream_->get_fraction_read(); }
  uint64_t get_line_count() const override { return line_count_; }
  std::optional<ReadFailure> get_failure() const override { return failure_; }

 private:
  void open_range(uint64_t begin, uint64_t end) {
    stream_.emplace(file_, listed_.path(), begin, end);
    buffer_.clear();
    position_ = 0;
    is_stream_finished_ = false;
    is_last_range_ = end == listed_.size();
  }

  void open_split(const InputSplit& split) {
    const uint64_t begin = find_row_start(split.begin());
    const uint64_t end = find_row_start(split.end());
    if (begin > end) failure_ = ReadFailure{.is_misaligned = true};
    open_range(begin, std::max(begin, end));
  }

  // A probable row start after `offset`. It depends on nothing but the file and `offset`.
  uint64_t find_row_start(uint64_t offset) {
    if (offset >= listed_.size()) return listed_.size();
    if (offset <= layout_->data_offset) return std::min<uint64_t>(layout_->data_offset, listed_.size());
    open_range(offset, std::min<uint64_t>(listed_.size(), offset + kRowBytesMax + 1));
    std::string_view text = peek_text(kBlockBytes);
    if (find_next_line(text) == text.size()) text = peek_text(kRowBytesMax);
    const size_t first_line_start = find_next_line(text);
    size_t start = first_line_start;
    for (size_t index = 0; index < kProbedLineCountMax && start < text.size(); ++index) {
      if (is_probable_row_start(text.substr(start), *layout_)) return offset + start;
      start += find_next_line(text.substr(start));
    }
    return std::min(offset + first_line_start, listed_.size());
  }

  // The next `size` bytes, or the rest. Never ends between a CR and its LF. The file always ends with a line
  // end.
  std::string_view peek_text(size_t size) {
    if (buffer_.size() - position_ <= size && !is_stream_finished_) {
      const size_t kept_size = buffer_.size() - position_;
      if (kept_size > 0) std::memmove(buffer_.data(), buffer_.data() + position_, kept_size);
      buffer_.resize(kept_size);
      position_ = 0;
      is_stream_finished_ = !stream_->try_append(buffer_, size + 1 - kept_size);
      if (is_stream_finished_ && is_last_range_ && !buffer_.empty() && buffer_.back() != '\n')
        buffer_.push_back('\n');
    }
    const std::string_view rest = as_text(buffer_).substr(position_);
    return rest.substr(0, size + (rest.size() > size && rest[size] == '\n' ? 1 : 0));
  }

  bool try_split_plain_block() {
    const std::string_view text = peek_text(kBlockBytes);
    block_ = text.substr(0, text.rfind('\n') + 1);
    batch_.malformed_rows.clear();
    // With one column, an empty line would count as a row.
    return layout_->column_count > 1 &&
           plain_rows_.try_split_text(block_, layout_->delimiter, layout_->column_count);
  }

  // Sets the integers of both account columns, or of neither.
  bool try_parse_integer_accounts() {
    const auto try_parse_column = [&](ColumnRole role) {
      const uint32_t column = *layout_->columns[role];
      const bool has_numeric_name = !layout_->header.empty() && try_parse_unsigned(layout_->header[column]);
      return !has_numeric_name && plain_rows_.try_parse_integers(column, integers_[role]);
    };
    const bool is_parsed =
        is_block_plain_ && try_parse_column(kSourceColumn) && try_parse_column(kTargetColumn);
    for (const ColumnRole role : {kSourceColumn, kTargetColumn}) {
      batch_.columns[role].integers = {integers_[role].data(), is_parsed ? batch_.size : 0};
    }
    return is_parsed;
  }

  // Parses the complete rows among the next `size` bytes. Returns false if there is none.
  bool try_parse_block(size_t size) {
    block_ = peek_text(size);
    // Arrow's vectorized scan overlooks the delimiters and line ends that closely follow a NUL byte.
    block_ = block_.substr(0, block_.find('\0'));
    batch_.malformed_rows.clear();
    counted_offset_ = 0;
    uint32_t parsed_size = 0;
    check_read_status(parser_->Parse(block_, &parsed_size), listed_.path());
    block_ = block_.substr(0, parsed_size);
    return parsed_size > 0;
  }

  ReadFailure describe_incomplete_row() {
    const std::string_view text = peek_text(kRowBytesMax);
    const std::string row = "the row " + quote_excerpt(text);
    if (text.find('\0') != std::string_view::npos) return {{line_count_, row + " contains a NUL byte"}};
    if (is_stream_finished_)
      return {{line_count_, row + " has an unclosed quote"}, /*is_misaligned=*/!is_last_range_};
    return {{line_count_, fmt::format("{} exceeds {} bytes, or has an unclosed quote", row, kRowBytesMax)}};
  }

  void add_malformed_row(const arrow::csv::InvalidRow& row) {
    const std::string_view delimiter(&layout_->delimiter, 1);
    if (is_blank_line(row.text, delimiter)) return;
    if (is_comment_line(row.text, delimiter) && get_first_line(row.text) == row.text) return;
    const size_t offset = row.text.data() - block_.data();
    const uint64_t counted_line_index =
        batch_.malformed_rows.empty() ? line_count_ : batch_.malformed_rows.back().line_index;
    batch_.malformed_rows.push_back(
        {counted_line_index + count_line_ends(block_.substr(counted_offset_, offset - counted_offset_)),
         fmt::format("expected {} fields, found {}: {}", row.expected_columns, row.actual_columns,
                     quote_excerpt(row.text))});
    counted_offset_ = offset;
  }

  // Calls `visit(row index, text, is_quoted)`.
  template <class Visitor>
  void visit_column(uint32_t column, Visitor visit) const {
    uint32_t index = 0;
    if (is_block_plain_) {
      for (; index < batch_.size; ++index) visit(index, plain_rows_.get_field(index, column), false);
      return;
    }
    const arrow::Status status =
        parser_->VisitColumn(column, [&](const uint8_t* data, uint32_t size, bool is_quoted) {
          visit(index++, as_text({data, size}), is_quoted);
          return arrow::Status::OK();
        });
    check_read_status(status, listed_.path());
  }

  void get_column(uint32_t column, Array<std::string_view>& texts) const {
    texts.resize(batch_.size);
    visit_column(column, [output = texts.data()](uint32_t index, std::string_view text, bool) {
      output[index] = text;
    });
  }

  bool is_repeated_header(uint32_t index) const {
    const auto has_name = [&](ColumnRole role) {
      return remove_byte_order_mark(batch_.columns[role].texts[index]) ==
             layout_->header[*layout_->columns[role]];
    };
    return !layout_->header.empty() && has_name(kSourceColumn) && has_name(kTargetColumn);
  }

  void find_ignored_rows() {
    std::vector<uint32_t>& ignored = batch_.ignored_rows;
    std::vector<uint32_t> blank_rows;
    visit_column(0, [&](uint32_t index, std::string_view text, bool is_quoted) {
      if (trim_spaces(text).empty()) {
        blank_rows.push_back(index);
      } else if ((!is_quoted && (text.starts_with("# ") || text.starts_with("% ") ||
                                 (layout_->delimiter == ' ' && (text == "#" || text == "%")))) ||
                 is_repeated_header(index)) {
        ignored.push_back(index);
      }
    });
    Array<std::string_view> texts;
    for (uint32_t column = 1; column < layout_->column_count && !blank_rows.empty(); ++column) {
      get_column(column, texts);
      std::erase_if(blank_rows, [&](uint32_t index) { return !trim_spaces(texts[index]).empty(); });
    }
    ignored.insert(ignored.end(), blank_rows.begin(), blank_rows.end());
    std::ranges::sort(ignored);
  }

  ListedFile listed_;
  std::shared_ptr<arrow::io::RandomAccessFile> file_;
  std::optional<InputStream> stream_;
  bool is_stream_finished_ = false;
  bool is_last_range_ = false;
  Buffer buffer_;
  size_t position_ = 0;        // of `block_` in `buffer_`
  std::string_view block_;     // the text of the current batch
  uint64_t line_count_ = 0;    // before `block_`
  size_t counted_offset_ = 0;  // of the last malformed row in `block_`

  std::optional<TextLayout> layout_;
  std::optional<arrow::csv::BlockParser> parser_;
  PlainRows plain_rows_;
  bool is_block_plain_ = false;
  std::array<Array<int64_t>, kColumnRoles.size()> integers_;
  RowBatch batch_;
  std::optional<ReadFailure> failure_;
};

}  // namespace

std::unique_ptr<RowReader> open_text_reader(InputFileSystem& file_system, const InputSpec& spec,
                                            const InputSplit& split) {
  return std::make_unique<TextReader>(file_system, spec, split);
}

}  // namespace roundtrip
