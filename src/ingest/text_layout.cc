#include "ingest/text_layout.h"

#include <algorithm>

#include "base/error.h"
#include "ingest/field_text.h"
#include "ingest/text_rows.h"

namespace roundtrip {
namespace {

constexpr std::string_view kPunctuationDelimiters = ",\t;|";
constexpr size_t kExaminedLineCountMax = 32;
// Column names such as "node1" have fewer digits than this.
constexpr ptrdiff_t kIdDigitCountMin = 4;

// Replaces each run of digits with one "0", so that "ACC17" and "ACC204" have the same pattern.
std::string get_digit_pattern(std::string_view text) {
  std::string shape;
  for (const char character : text) {
    if (!is_digit(character) || !shape.ends_with('0')) shape += is_digit(character) ? '0' : character;
  }
  return shape;
}

class LayoutSelector {
 public:
  LayoutSelector(const InputSpec& spec, std::string_view sample)
      : spec_(spec), sample_(sample), delimiters_(get_delimiter_candidates(spec)) {}

  std::optional<TextLayout> select_layout(bool is_whole_file) {
    if (get_first_line(sample_).find('\0') != std::string_view::npos) {
      throw Error(ErrorCode::kInvalidInput,
                  "the file is not UTF-8 text; convert UTF-16, and name other formats .gz, .zst or .parquet");
    }
    find_lines(delimiters_.size() == 1 ? delimiters_ : kPunctuationDelimiters);
    // "#1 #2" is a comment in a file with another delimiter, and a row in one that is delimited by spaces.
    if (lines_.empty() || get_first_line(sample_.substr(lines_[0])).find_first_of(kPunctuationDelimiters) ==
                              std::string_view::npos) {
      find_lines(delimiters_);
    }
    if (lines_.empty()) {
      if (is_whole_file) return std::nullopt;
      throw Error(ErrorCode::kInvalidInput, "the first {} bytes contain no row", sample_.size());
    }
    if (!spec_.has_header() || spec_.header()) {
      if (auto layout = find_named_header()) return layout;
    }
    check_not_json();
    return select_from_first_row();
  }

  // The line that an error refers to.
  uint64_t get_line_number() const { return count_line_ends(sample_.substr(0, examined_offset_)) + 1; }

 private:
  void find_lines(std::string_view delimiters) {
    lines_.clear();
    last_leading_comment_.reset();
    std::string_view rest = remove_byte_order_mark(sample_);
    for (uint64_t index = 0; !rest.empty() && lines_.size() < kExaminedLineCountMax; ++index) {
      const std::string_view line = get_first_line(rest);
      if (index >= spec_.skip_lines() && !is_blank_line(line, delimiters)) {
        const size_t offset = sample_.size() - rest.size();
        if (!is_comment_line(line, delimiters)) {
          lines_.push_back(offset);
        } else if (lines_.empty()) {
          last_leading_comment_ = offset;
        }
      }
      rest.remove_prefix(find_next_line(rest));
    }
  }

  // Split at commas, JSON Lines would pass for rows with IDs such as `{"src":1`.
  void check_not_json() {
    const std::string_view line = trim_spaces(get_first_line(sample_.substr(lines_[0])));
    const bool has_key = line.find("\":") != std::string_view::npos;
    const bool is_array = line.starts_with('[') && line.find(']') > line.find(',');
    if (spec_.has_header() || !((line.starts_with('{') && has_key) || is_array)) return;
    examined_offset_ = lines_[0];
    throw Error(ErrorCode::kInvalidInput,
                "{} resembles JSON; convert the file to CSV or Parquet, or pass --no-header if it is a row",
                quote_excerpt(line));
  }

  // No fields if the row is incomplete.
  TextRow parse_row(size_t offset, char delimiter) const {
    return try_parse_row(sample_.substr(offset), delimiter).value_or(TextRow{});
  }

  TextLayout make_header_layout(size_t offset, char delimiter, TextRow header) {
    examined_offset_ = offset;
    const bool is_named = has_endpoint_names(spec_, header.fields);
    return {delimiter, header.fields.size(), select_named_columns(spec_, header.fields),
            is_named ? header.fields : std::vector<std::string>(), offset + header.size};
  }

  std::optional<TextLayout> find_named_header() {
    for (size_t index = 0; index < lines_.size(); ++index) {
      for (const char delimiter : delimiters_) {
        if (delimiter == ' ' && is_free_text(index)) continue;
        TextRow row = parse_row(lines_[index], delimiter);
        if (!has_endpoint_names(spec_, row.fields)) continue;
        TextLayout layout = make_header_layout(lines_[index], delimiter, std::move(row));
        for (const size_t title_offset : std::span(lines_).first(index)) check_title(title_offset, layout);
        return layout;
      }
    }
    return std::nullopt;
  }

  // Tells a title such as "Transfers from May to June" from a header delimited by spaces.
  bool is_free_text(size_t index) const {
    if (delimiters_.size() == 1) return false;
    const std::string_view text = sample_.substr(lines_[index], lines_.back() - lines_[index]);
    const std::string_view last_line = get_first_line(sample_.substr(lines_.back()));
    return text.find_first_of(kPunctuationDelimiters) != std::string_view::npos ||
           last_line.find_first_of(kPunctuationDelimiters) != std::string_view::npos ||
           parse_row(lines_[index], ' ').fields.size() != parse_row(lines_.back(), ' ').fields.size();
  }

  void check_title(size_t offset, const TextLayout& layout) {
    const TextRow row = parse_row(offset, layout.delimiter);
    const auto has_value = [&](ColumnRole role) {
      return !trim_spaces(row.fields[*layout.columns[role]]).empty();
    };
    if (row.fields.size() != layout.column_count || !has_value(kSourceColumn) || !has_value(kTargetColumn))
      return;
    const uint64_t header_line_number = get_line_number();
    examined_offset_ = offset;
    throw Error(
        ErrorCode::kInvalidInput,
        "ambiguous header: this line could be a transfer, but the header is on line {}; pass --skip-lines {} "
        "if the lines above the header are a title",
        header_line_number, header_line_number - 1);
  }

  char select_delimiter() const {
    std::string candidates;
    for (const char delimiter : delimiters_) {
      if (delimiter == ' ' && !candidates.empty()) continue;
      if (parse_row(lines_[0], delimiter).fields.size() > 1) candidates += delimiter;
    }
    if (candidates.empty()) {
      throw Error(
          ErrorCode::kInvalidInput,
          "{} is not a complete row of two or more fields; pass --delimiter, or --skip-lines for a title",
          quote_excerpt(get_first_line(sample_.substr(lines_[0]))));
    }
    std::string consistent_candidates = candidates;
    std::erase_if(consistent_candidates, [&](char delimiter) {
      const size_t column_count = parse_row(lines_[0], delimiter).fields.size();
      return std::ranges::any_of(lines_, [&](size_t offset) {
        const TextRow row = parse_row(offset, delimiter);
        return !row.fields.empty() && row.fields.size() != column_count;
      });
    });
    if (consistent_candidates.size() == 1) return consistent_candidates[0];
    if (candidates.size() == 1) return candidates[0];
    throw Error(ErrorCode::kInvalidInput, "ambiguous delimiter: it could be {:?} or {:?}; pass --delimiter",
                candidates[0], candidates[1]);
  }

  TextLayout select_from_first_row() {
    examined_offset_ = lines_[0];
    const char delimiter = select_delimiter();
    TextRow row = parse_row(lines_[0], delimiter);
    if (delimiters_.size() > 1 && delimiter == ' ' && (row.fields[0].empty() || row.fields[1].empty())) {
      throw Error(
          ErrorCode::kInvalidInput,
          "{} is aligned with spaces, but each space ends a field; delimit the fields with one character",
          quote_excerpt(get_first_line(sample_.substr(lines_[0]))));
    }
    if (spec_.header()) return make_header_layout(lines_[0], delimiter, std::move(row));
    if (last_leading_comment_ && !spec_.has_header()) {
      // Edge lists often have their header in a comment: "# FromNodeId<tab>ToNodeId".
      const size_t offset = sample_.find_first_not_of("#% ", *last_leading_comment_);
      TextRow comment = parse_row(offset, delimiter);
      if (comment.fields.size() == row.fields.size() && offset + comment.size <= lines_[0] &&
          has_endpoint_names(spec_, comment.fields)) {
        return make_header_layout(offset, delimiter, std::move(comment));
      }
    }
    TextLayout layout{
        delimiter, row.fields.size(), select_unnamed_columns(spec_, row.fields.size()), {}, lines_[0]};
    if (!spec_.has_header() && !resembles_data(row, layout)) {
      throw Error(
          ErrorCode::kInvalidInput,
          "ambiguous header: {} has no usual source and target column names, and does not resemble a "
          "transfer; pass --source-column and --target-column with names, --header or --no-header, or "
          "--skip-lines for a title",
          quote_excerpt(get_first_line(sample_.substr(lines_[0]))));
    }
    return layout;
  }

  // True if an endpoint of `row` recurs in a later row, or if both have the form of an ID.
  bool resembles_data(const TextRow& row, const TextLayout& layout) const {
    std::vector<std::string> later_ids;
    for (const size_t offset : std::span(lines_).subspan(1)) {
      const TextRow later = parse_row(offset, layout.delimiter);
      if (later.fields.size() != layout.column_count || later.fields == row.fields) continue;
      for (const ColumnRole role : {kSourceColumn, kTargetColumn}) {
        later_ids.emplace_back(trim_spaces(later.fields[*layout.columns[role]]));
      }
    }
    size_t id_count = 0;
    bool is_recurring = false;
    for (const ColumnRole role : {kSourceColumn, kTargetColumn}) {
      const std::string_view id = trim_spaces(row.fields[*layout.columns[role]]);
      if (const auto time = try_parse_time(id); time && time->is_iso_8601) return false;
      const ptrdiff_t digit_count = std::ranges::count_if(id, is_digit);
      const auto has_same_pattern = [&](const std::string& later) {
        return get_digit_pattern(later) == get_digit_pattern(id);
      };
      is_recurring |= !id.empty() && std::ranges::count(later_ids, id) > 0;
      id_count += std::cmp_equal(digit_count, id.size()) || digit_count >= kIdDigitCountMin ||
                  (digit_count > 0 && std::ranges::any_of(later_ids, has_same_pattern));
    }
    return is_recurring || id_count == 2;
  }

  const InputSpec& spec_;
  std::string_view sample_;
  std::string delimiters_;
  std::vector<size_t> lines_;  // the offsets of the first lines that are neither blank nor comments
  std::optional<size_t> last_leading_comment_;
  size_t examined_offset_ = 0;
};

}  // namespace

std::string get_delimiter_candidates(const InputSpec& spec) {
  const std::string& option = spec.delimiter();
  if (option.empty()) return std::string(kPunctuationDelimiters) + ' ';
  if (option == "tab" || option == "\\t") return "\t";
  if (option == "space") return " ";
  if (option.size() > 1 || option.find_first_of("\"\r\n") == 0) {
    throw Error(
        ErrorCode::kInvalidInput,
        "--delimiter {} is not \"tab\", \"space\" or one ASCII character other than a quote or a line end",
        quote_excerpt(option));
  }
  return option;
}

std::optional<TextLayout> select_text_layout(const InputSpec& spec, std::string_view path,
                                             std::string_view sample, bool is_whole_file) {
  LayoutSelector selector(spec, sample);
  try {
    return selector.select_layout(is_whole_file);
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}: line {}: {}", path, selector.get_line_number(), error.what());
  }
}

}  // namespace roundtrip
