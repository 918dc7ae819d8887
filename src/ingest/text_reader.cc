// Delimited text, through PlainRows or else Arrow's block parser.
#include <arrow/csv/parser.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "ingest/account_spelling.h"
#include "ingest/field_text.h"
#include "ingest/plain_rows.h"
#include "ingest/row_classifier.h"
#include "ingest/row_reader.h"
#include "ingest/split_boundary.h"
#include "ingest/text_layout.h"
#include "ingest/text_quotes.h"
#include "ingest/text_rows.h"

namespace roundtrip {
namespace {

// A block, its parsed copy and the batch stay in the second-level cache.
constexpr size_t kBlockBytes = 64 << 10;

constexpr const char* kDifferentHeaderCause =
    "the row is a header that differs from the columns above it; split the file before this line";

class TextReader : public RowReader {
 public:
  TextReader(InputFileSystem& file_system, const InputSpec& spec, const InputSplit& split)
      : spec_(spec), window_(file_system, split.file()) {
    const uint64_t file_size = split.file().size();
    const bool is_whole_file = split.begin() == 0 && split.end() == file_size;
    window_.open_range(0, is_whole_file ? file_size : std::min<uint64_t>(file_size, kRowBytesMax + 1));
    const std::string_view sample = window_.peek_text(kRowBytesMax);
    layout_ = select_text_layout(spec, window_.get_file().path(), sample, window_.is_range_buffered());
    if (!layout_) return;
    if (split.begin() == 0) line_count_ = count_line_ends(sample.substr(0, layout_->data_offset));
    window_.skip_text(layout_->data_offset);
    if (!is_whole_file) open_split(split);

    classifier_.emplace(spec, *layout_, split.begin() == 0,
                        [this](uint32_t index, uint32_t column) { return get_field(index, column); });
    if (const auto column = layout_->columns[kAmountColumn]) {
      batch_.is_decimal_point_certain = std::ranges::any_of(layout_->sample_rows, [&](const TextFields& row) {
        return has_certain_decimal_point(row[*column]);
      });
    }

    arrow::csv::ParseOptions options = make_parse_options(layout_->dialect);
    options.invalid_row_handler = [this](const arrow::csv::InvalidRow& row) {
      add_malformed_row(row);
      return arrow::csv::InvalidRowResult::Skip;
    };
    parser_.emplace(arrow::system_memory_pool(), options, layout_->column_count, /*first_row=*/-1,
                    kRowBytesMax);
  }

  RowBatch* read_batch() override {
    line_count_ += is_block_plain_ && !block_.empty() ? batch_.size : count_line_ends(block_);
    window_.skip_text(block_.size());
    block_ = {};
    if (!layout_ || failure_ || window_.peek_text(kBlockBytes).empty()) return nullptr;
    is_block_plain_ = try_split_plain_block();
    if (!is_block_plain_ && !try_parse_block(kBlockBytes) && !try_parse_block(kRowBytesMax)) {
      failure_ = describe_incomplete_row();
      return nullptr;
    }
    if (!is_block_plain_ && spec_.escape().empty()) {
      if (auto problem = find_quote_problem(block_, parser_->num_rows(), *layout_))
        fail_at_offset(problem->offset, std::move(problem->cause));
    }
    if (!is_block_plain_) check_comments();
    all_columns_.clear();
    batch_.size = is_block_plain_ ? plain_rows_.get_row_count() : parser_->num_rows();
    batch_.ignored_rows.clear();
    const bool has_integer_accounts = try_parse_integer_accounts();
    for (const ColumnRole role : kColumnRoles) {
      if (layout_->columns[role] && batch_.columns[role].integers.empty())
        get_column(*layout_->columns[role], batch_.columns[role].texts);
    }
    get_further_id_parts();
    // A plain row with integer accounts is not blank, a comment or a header.
    if (!has_integer_accounts) find_ignored_rows();
    classify_rows();
    return failure_ ? nullptr : &batch_;
  }

  uint64_t find_line_index(size_t index) const override {
    if (is_block_plain_) return line_count_ + index;
    size_t offset = 0;
    while (const auto row = try_parse_row(block_.substr(offset), layout_->dialect)) {
      if (row->fields.size() == layout_->column_count && index-- == 0) break;
      offset += row->size;
    }
    return line_count_ + count_line_ends(block_.substr(0, offset));
  }

  double get_fraction_read() const override { return window_.get_fraction_read(); }
  std::optional<ColumnChoice> get_column_choice() const override {
    if (!layout_) return std::nullopt;
    return make_column_choice(spec_, window_.get_file().path(), layout_->header, layout_->column_count,
                              layout_->columns);
  }
  uint64_t get_line_count() const override { return line_count_; }
  std::optional<ReadFailure> get_failure() const override { return failure_; }

 private:
  void open_split(const InputSplit& split) {
    const uint64_t begin = find_row_start(window_, *layout_, split.begin());
    const uint64_t end = find_row_start(window_, *layout_, split.end());
    if (begin > end) failure_ = ReadFailure{.is_misaligned = true};
    window_.open_range(begin, std::max(begin, end));
  }

  bool try_split_plain_block() {
    const std::string_view text = window_.peek_text(kBlockBytes);
    block_ = text.substr(0, text.rfind('\n') + 1);
    batch_.malformed_rows.clear();
    if (layout_->dialect.escape != '\0' && block_.find(layout_->dialect.escape) != std::string_view::npos)
      return false;
    // With one column, an empty line would count as a row.
    return layout_->column_count > 1 &&
           plain_rows_.try_split_text(block_, layout_->dialect.delimiter, layout_->column_count);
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
    block_ = window_.peek_text(size);
    // Arrow's vectorized scan overlooks the delimiters and line ends that closely follow a NUL byte.
    block_ = block_.substr(0, block_.find('\0'));
    if (layout_->dialect.escape == '\\') replace_null_markers();
    batch_.malformed_rows.clear();
    counted_offset_ = 0;
    uint32_t parsed_size = 0;
    check_read_status(parser_->Parse(block_, &parsed_size), window_.get_file().path());
    block_ = block_.substr(0, parsed_size);
    return parsed_size > 0;
  }

  // Unescaping would turn the null marker \N into the account "N". An empty quoted field has the same size.
  void replace_null_markers() {
    const std::string field_ends{layout_->dialect.delimiter, '\r', '\n'};
    const auto is_field_end = [&](size_t offset) {
      return offset >= block_.size() || field_ends.find(block_[offset]) != std::string::npos;
    };
    block_ = block_copy_.assign(block_);
    for (size_t offset = block_.find("\\N"); offset != std::string_view::npos;
         offset = block_.find("\\N", offset + 2)) {
      if ((offset == 0 || is_field_end(offset - 1)) && is_field_end(offset + 2))
        std::fill_n(&block_copy_[offset], 2, '"');
    }
  }

  void fail_at_line(uint64_t line_index, std::string cause) {
    if (!failure_ || line_index < failure_->row.line_index)
      failure_ = ReadFailure{{line_index, std::move(cause)}};
  }

  void fail_at_offset(size_t offset, std::string cause) {
    fail_at_line(line_count_ + count_line_ends(block_.substr(0, offset)), std::move(cause));
  }

  ReadFailure describe_incomplete_row() {
    const std::string_view text = window_.peek_text(kRowBytesMax);
    const std::string row = "the row " + quote_excerpt(text);
    if (text.find('\0') != std::string_view::npos) return {{line_count_, row + " contains a NUL byte"}};
    if (window_.is_range_buffered())
      return {{line_count_, fmt::format("{} has an unclosed quote; {}", row, kEscapeRemedy)},
              /*is_misaligned=*/!window_.is_last_range()};
    return {{line_count_, fmt::format("{} exceeds {} bytes, or has an unclosed quote; {}", row, kRowBytesMax,
                                      kEscapeRemedy)}};
  }

  void add_malformed_row(const arrow::csv::InvalidRow& row) {
    const std::string_view delimiter(&layout_->dialect.delimiter, 1);
    if (is_blank_line(row.text, delimiter)) return;
    if (is_comment_line(row.text, delimiter) && get_first_line(row.text) == row.text) return;
    const size_t offset = row.text.data() - block_.data();
    if (spec_.escape().empty() && !failure_) {
      if (auto cause = explain_field_count(block_, row.text, *layout_))
        fail_at_offset(offset, *std::move(cause));
    }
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
    check_read_status(status, window_.get_file().path());
  }

  void get_column(uint32_t column, Array<std::string_view>& texts) {
    // A plain block has no quote.
    if (is_block_plain_) return plain_rows_.get_column(column, texts);
    texts.resize(batch_.size);
    visit_column(column, [&, output = texts.data()](uint32_t index, std::string_view text, bool is_quoted) {
      output[index] = !is_quoted && has_padded_quote(text) ? remove_padded_quotes(index, column, text) : text;
    });
  }

  void get_further_id_parts() {
    for (const ColumnRole role : {kSourceColumn, kTargetColumn}) {
      const std::vector<uint32_t>& columns = layout_->columns.further_id_parts[role];
      std::vector<ColumnValues>& parts = batch_.further_id_parts[role];
      parts.resize(columns.size());
      for (size_t part = 0; part < parts.size(); ++part) get_column(columns[part], parts[part].texts);
    }
  }

  std::string_view remove_padded_quotes(uint32_t index, uint32_t column, std::string_view text) {
    if (!layout_->dialect.has_quoting) return text;
    const auto content = try_remove_padded_quotes(text);
    if (!content && !failure_ && std::ranges::count(layout_->columns, std::optional(column)) > 0)
      fail_at_line(find_line_index(index), std::string(kPaddedQuoteCause));
    return content.value_or(text);
  }

  std::string_view get_field(uint32_t index, uint32_t column) {
    if (is_block_plain_) return plain_rows_.get_field(index, column);
    for (size_t next = all_columns_.size(); next <= column; ++next)
      get_column(next, all_columns_.emplace_back());
    return all_columns_[column][index];
  }

  void classify_rows() {
    const bool is_end_of_file =
        window_.is_last_range() && window_.is_range_buffered() &&
        window_.peek_text(2 * kRowBytesMax).find_first_not_of(" \r\n", block_.size()) ==
            std::string_view::npos;
    std::vector<RowFinding> findings = classifier_->classify_batch(batch_, is_end_of_file);
    std::ranges::sort(findings, {}, &RowFinding::index);
    for (const auto [index, kind] : findings) {
      batch_.ignored_rows.push_back(index);
      if (kind == RowKind::kRule) reject_row(index, "a horizontal rule");
      if (kind == RowKind::kSubheader) reject_row(index, "a row of units or a second line of the header");
      if (kind == RowKind::kTrailer) reject_row(index, "a trailer, a control record or a row of totals");
      if (kind == RowKind::kDifferentHeader && !failure_)
        fail_at_line(find_line_index(index), kDifferentHeaderCause);
    }
    std::ranges::sort(batch_.ignored_rows);
  }

  void reject_row(uint32_t index, std::string_view description) {
    std::string row(get_field(index, 0));
    for (uint32_t column = 1; column < layout_->column_count; ++column)
      (row += layout_->dialect.delimiter) += get_field(index, column);
    // The line index is slow to find, and only that of the first few rows is shown.
    const uint64_t line_index =
        rejected_count_++ < kBadRowExampleCountMax ? find_line_index(index) : UINT64_MAX;
    batch_.malformed_rows.push_back(
        {line_index, fmt::format("the row {} resembles {}; skip it with --max-rejected-rows, or pass "
                                 "--ids exact if it is a transfer",
                                 quote_excerpt(row), description)});
  }

  // Concatenated edge lists may each have their header in a comment.
  void check_comments() {
    if (layout_->header.empty()) return;
    for (size_t offset = block_.find("# "); offset != std::string_view::npos;
         offset = block_.find("# ", offset + 1)) {
      if (offset > 0 && block_[offset - 1] != '\n') continue;
      const TextFields fields = split_fields(get_first_line(block_.substr(offset + 2)), layout_->dialect);
      if (fields.size() == layout_->column_count &&
          classifier_->classify_row(fields) == RowKind::kDifferentHeader)
        fail_at_offset(offset, kDifferentHeaderCause);
    }
  }

  bool starts_comment(std::string_view first_field) const {
    return first_field.starts_with("# ") || first_field.starts_with("% ") ||
           (layout_->dialect.delimiter == ' ' && (first_field == "#" || first_field == "%"));
  }

  // Whether the comment marker of row `index` could instead start a memo, as in "# 12 rent,1,2", or an ID.
  bool could_be_transfer(uint32_t index) {
    const uint32_t column = std::max(*layout_->columns[kSourceColumn], *layout_->columns[kTargetColumn]);
    const std::string_view id = trim_spaces(get_field(index, column));
    if (layout_->dialect.delimiter == ' ' || id.empty()) return false;
    if (is_endpoint_column(0, *layout_)) return column > 0 && starts_comment(id);
    return layout_->header.empty() || id != trim_spaces(layout_->header[column]);
  }

  void find_ignored_rows() {
    // A plain block has no comment.
    const auto may_be_blank = [](std::string_view text) { return text.empty() || text[0] == ' '; };
    if (is_block_plain_ && std::ranges::none_of(batch_.columns[kSourceColumn].texts, may_be_blank)) return;
    std::vector<uint32_t>& ignored = batch_.ignored_rows;
    std::vector<uint32_t> blank_rows;
    std::vector<uint32_t> comment_rows;
    visit_column(0, [&](uint32_t index, std::string_view text, bool is_quoted) {
      if (trim_spaces(text).empty()) {
        blank_rows.push_back(index);
      } else if (!is_quoted && starts_comment(text)) {
        comment_rows.push_back(index);
      }
    });
    std::erase_if(comment_rows, [&](uint32_t index) {
      const bool is_ambiguous = could_be_transfer(index);
      if (is_ambiguous && spec_.ids() == kExactIds) return true;
      if (is_ambiguous) reject_row(index, "a comment");
      ignored.push_back(index);
      return is_ambiguous;
    });
    Array<std::string_view> texts;
    for (uint32_t column = 1; column < layout_->column_count && !(blank_rows.empty() && comment_rows.empty());
         ++column) {
      get_column(column, texts);
      std::erase_if(blank_rows, [&](uint32_t index) { return !trim_spaces(texts[index]).empty(); });
      std::erase_if(comment_rows, [&](uint32_t index) { return try_reject_comment(index, texts[index]); });
    }
    ignored.insert(ignored.end(), blank_rows.begin(), blank_rows.end());
    std::ranges::sort(ignored);
  }

  // A comment is one line. If a quote has joined later lines to its `field`, ignoring it would lose their
  // rows.
  bool try_reject_comment(uint32_t index, std::string_view field) {
    if (get_first_line(field) == field) return false;
    batch_.malformed_rows.push_back(
        {find_line_index(index),
         "a quote in the comment continues on the next line: " + quote_excerpt(field)});
    return true;
  }

  const InputSpec& spec_;
  TextWindow window_;
  uint64_t rejected_count_ = 0;  // by reject_row
  std::string block_copy_;       // holds `block_` if that was modified
  std::string_view block_;       // the text of the current batch
  uint64_t line_count_ = 0;      // before `block_`
  size_t counted_offset_ = 0;    // of the last malformed row in `block_`

  std::optional<TextLayout> layout_;
  std::optional<arrow::csv::BlockParser> parser_;
  std::optional<RowClassifier> classifier_;
  std::vector<Array<std::string_view>> all_columns_;  // of the parser's block; filled on demand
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
