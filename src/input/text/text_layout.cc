#include "input/text/text_layout.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <regex>

#include "base/error.h"
#include "input/checks/check_table.h"
#include "input/checks/rows/row_labels.h"
#include "input/checks/rows/sample_profile.h"
#include "input/files/file_signature.h"
#include "input/schema/column_agreement.h"
#include "input/schema/size_line.h"
#include "input/text/comment_header.h"
#include "input/text/header_checks.h"
#include "input/text/headerless_checks.h"
#include "input/text/matrix_market.h"
#include "input/text/text_quotes.h"
#include "input/text/text_rows.h"
#include "input/values/account_spelling.h"
#include "input/values/column_names.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

constexpr std::string_view kPunctuationDelimiters = kUsualDelimiters.substr(0, kUsualDelimiters.find(' '));
constexpr size_t kExaminedLineCountMax = 32;
constexpr size_t kSampleLineCount = 256;
// Of a file without a header. With more than two columns, enough for some account to both send and receive.
constexpr size_t kPairSampleLineCount = 256;
constexpr size_t kWideSampleLineCount = 4096;
// Column names such as "node1" have fewer digits than this.
constexpr ptrdiff_t kIdDigitCountMin = 4;

// pandas names the columns of a frame "0,1,2". That is also a transfer in a graph with small integer IDs.
bool resembles_column_numbers(const TextFields& row, std::span<const std::string> later_ids) {
  constexpr uint64_t kSmallIdMax = 99;
  for (size_t column = 0; column < row.size(); ++column) {
    if (row[column] != std::to_string(column)) return false;
  }
  return !later_ids.empty() && std::ranges::all_of(later_ids, [](const std::string& id) {
    return try_parse_unsigned(id).value_or(UINT64_MAX) > kSmallIdMax;
  });
}

// As in "20260105", "HDR20260105", "2026-01-05 09:30" and "05.01.2026".
bool is_date(std::string_view field) {
  constexpr size_t kDateBytesMax = 40;
  static const std::regex pattern(
      R"((H|HDR)?(20\d\d[-/.]?(0[1-9]|1[0-2])[-/.]?[0-3]\d|[0-3]\d[-/.][0-3]\d[-/.]20\d\d)([T ].*|\d{4}|\d{6})?)");
  return field.size() <= kDateBytesMax && std::regex_match(field.begin(), field.end(), pattern);
}

// Whether `row` is a header record by the date in place of an ID. "20260105" may be an account among
// integers of that size, so it also needs a record code that no sample row has.
bool is_dated_header_record(const TextFields& row, const TextLayout& layout, const SampleProfile& profile) {
  const auto has_date = [&](const TextFields& other) {
    return std::ranges::any_of(profile.get_ids(other), is_date);
  };
  if (!has_date(row) || profile.get_typical_rows().empty() ||
      std::ranges::any_of(profile.get_typical_rows(), [&](const auto* other) { return has_date(*other); }))
    return false;
  const std::string_view code = trim_spaces(row[0]);
  const bool has_code =
      (is_control_record_code(code) || (code.size() == 2 && try_parse_unsigned(code).value_or(2) <= 1)) &&
      profile.holds_for_column(0, [&](std::string_view value) { return value != code; });
  return (has_code && !is_endpoint_column(0, layout)) ||
         std::ranges::any_of(profile.get_ids(row), [&](std::string_view id) {
           return is_date(id) && (id.starts_with('H') || !profile.is_typical_id(id));
         });
}

// Whether a field of `row` outside the IDs shows that it is a header or a control record.
bool has_other_record_type(const TextFields& row, const TextLayout& layout, const SampleProfile& profile) {
  const auto number_column = profile.get_number_column();
  const std::string_view number = number_column ? trim_spaces(row[*number_column]) : std::string_view();
  // A column of references may hold a word in a transfer too.
  const bool has_account_ids = std::ranges::all_of(profile.get_ids(row), [&](std::string_view id) {
    return is_value_field(id) && profile.is_typical_id(id);
  });
  if (starts_like_name(number) && !is_value_field(number) && !is_missing_value_marker(number) &&
      !has_account_ids)
    return true;
  const std::string_view code = trim_spaces(row[0]);
  if (is_endpoint_column(0, layout) || profile.get_typical_rows().empty()) return false;
  // Unlike one letter, a code such as "HDR" is no type of transfer. A trailer's code starts no file.
  if (is_control_record_code(code) && code.size() > 1)
    return profile.holds_for_column(0, [&](std::string_view value) { return value != code; });
  const std::string_view usual_code = trim_spaces(profile.get_typical_rows()[0]->front());
  // Where record types are numbers, that of a header is the least.
  const auto type = usual_code.size() == 1 ? try_parse_unsigned(code) : std::nullopt;
  const bool is_header_code = is_equal_ignoring_case(code, "H")
                                  ? !is_control_record_code(usual_code)
                                  : type && *type <= 1 && type < try_parse_unsigned(usual_code);
  return is_header_code &&
         profile.holds_for_column(0, [&](std::string_view value) { return value == usual_code; });
}

// Whether the skipped `row`, whose IDs are not both typical, could be a transfer nevertheless.
bool has_transfer_form(const TextFields& row, const SampleProfile& profile) {
  const auto ids = profile.get_ids(row);
  const auto is_known = [&](std::string_view id) { return profile.is_known_id(id, row); };
  const auto is_typical = [&](std::string_view id) { return has_digit(id) && profile.is_typical_id(id); };
  if (find_usual_role(ids[kSourceColumn]) && find_usual_role(ids[kTargetColumn])) return false;
  const auto number_column = profile.get_number_column();
  const bool has_number = number_column && has_digit(row[*number_column]);
  if (std::ranges::count(ids, IdForm::kInteger, classify_id) == 2) {
    // Otherwise it may be a size line.
    return has_number && profile.are_shapes_distinctive() && std::ranges::any_of(ids, is_known);
  }
  // A header record has a date or a code, such as "HDR20260105", in place of an ID.
  if (profile.has_digit_ids() && std::ranges::any_of(ids, [&](std::string_view id) {
        return has_digit(id) && (get_id_shape(id) & profile.get_account_shapes()) == 0;
      }))
    return false;
  return std::ranges::any_of(ids, is_known) ||
         (number_column ? has_number : !profile.has_digit_ids() || std::ranges::all_of(ids, is_typical));
}

class LayoutSelector {
 public:
  LayoutSelector(const InputSpec& spec, std::string_view sample, bool is_whole_file)
      : spec_(spec),
        sample_(sample),
        is_whole_file_(is_whole_file),
        delimiters_(get_delimiter_candidates(spec)) {}

  std::optional<TextLayout> select_layout() {
    if (const auto format = describe_binary_format(sample_))
      throw Error(ErrorCode::kInvalidInput, "{}", *format);
    if (get_first_line(sample_).find('\0') != std::string_view::npos) {
      throw Error(
          ErrorCode::kInvalidInput,
          "the file is not UTF-8 text, because it has a NUL byte; convert it to UTF-8 CSV or to Parquet");
    }
    find_lines(delimiters_.size() == 1 ? delimiters_ : kPunctuationDelimiters);
    // "#1 #2" is a comment in a file with another delimiter, and a row in one that is delimited by spaces.
    if (lines_.empty() || get_first_line(sample_.substr(lines_[0])).find_first_of(kPunctuationDelimiters) ==
                              std::string_view::npos) {
      find_lines(delimiters_);
    }
    if (lines_.empty()) {
      if (is_whole_file_) return std::nullopt;
      throw Error(ErrorCode::kInvalidInput, "the first {} bytes contain no row", sample_.size());
    }
    if (!spec_.has_header() || spec_.header()) {
      if (auto layout = find_named_header()) return layout;
    }
    check_not_json();
    return select_from_first_row();
  }

  // Adds the sample rows to `layout`, and compares them with the lines above them.
  void complete_layout(TextLayout& layout) {
    layout.sample_rows = parse_first_rows(sample_.substr(layout.data_offset), layout.dialect,
                                          layout.column_count, kSampleLineCount);
    const SampleProfile profile(layout);
    if (header_index_) {
      const std::string_view header =
          sample_.substr(lines_[*header_index_], layout.data_offset - lines_[*header_index_]);
      const auto problem =
          spec_.escape().empty() ? find_quote_problem(header, 1, layout, profile) : std::nullopt;
      if (problem) throw Error(ErrorCode::kInvalidInput, "{}", problem->cause);
      check_title(layout, profile);
    }
    if (is_check_enabled(spec_, InputCheck::kIdPunctuation)) {
      check_no_row_punctuation(layout, profile);
      if (header_index_) check_no_unknown_line_end(layout.header);
      if (layout.sample_rows.size() == 1) check_no_unknown_line_end(layout.sample_rows[0]);
    }
    // Such a line may be all rows of the file.
    if (layout.sample_rows.empty() && !spec_.header() &&
        std::ranges::count_if(layout.header, is_value_field) > 1) {
      throw Error(
          ErrorCode::kInvalidInput,
          "the header {} has values and no row follows it; end each row with LF, CR LF or CR, or pass "
          "--header if the file has no rows",
          quote_excerpt(get_first_line(sample_.substr(examined_offset_))));
    }
    if (layout.sample_rows.empty()) return;
    for (std::string_view rest = remove_byte_order_mark(sample_.substr(0, layout.data_offset)); !rest.empty();
         rest.remove_prefix(find_next_line(rest))) {
      const std::string_view line = get_first_line(rest);
      if (starts_with_comment_marker(line) &&
          parse_comment_names(spec_, line, layout.dialect, layout.sample_rows[0]))
        layout.leading_comments.emplace_back(line);
    }
  }

  // --skip-lines applies to every file, also to one without the title or the size line that it is meant for.
  void check_skipped_lines(TextLayout& layout) {
    if (spec_.skip_lines() == 0 || header_index_ || !is_check_enabled(spec_, InputCheck::kSkippedLine))
      return;
    const SampleProfile profile(layout);
    std::string_view rest = remove_byte_order_mark(sample_);
    for (uint32_t index = 0; index < spec_.skip_lines(); ++index, rest.remove_prefix(find_next_line(rest))) {
      const std::string_view line = get_first_line(rest);
      const TextFields row = split_fields(line, layout.dialect);
      if (row.size() != layout.column_count || starts_with_comment_marker(line)) continue;
      const auto ids = profile.get_ids(row);
      SkippedRow& skipped_row =
          layout.last_skipped_row.emplace(SkippedRow{std::string(line), {ids.begin(), ids.end()}, {}});
      if (std::ranges::count(ids, "") > 0 || has_other_record_type(row, layout, profile) ||
          is_dated_header_record(row, layout, profile))
        continue;
      std::ranges::copy_if(skipped_row.ids, std::back_inserter(skipped_row.names), [](std::string_view id) {
        return !id.empty() && (!has_digit(id) || starts_like_name(id)) && !find_usual_role(id);
      });
      const auto is_typical = [&](std::string_view id) { return has_digit(id) && profile.is_typical_id(id); };
      const auto is_known = [&](std::string_view id) { return profile.is_known_id(id, row); };
      if ((are_numbered_names(ids) || !std::ranges::all_of(ids, is_typical)) &&
          std::ranges::none_of(skipped_row.names, is_known)) {
        skipped_row.has_transfer_form = has_transfer_form(row, profile);
        if (!skipped_row.names.empty() && layout.skipped_rows.size() < kExaminedLineCountMax)
          layout.skipped_rows.push_back(skipped_row);
        continue;
      }
      const auto rows =
          parse_first_rows(rest, layout.dialect, layout.column_count, count_sample_lines(layout));
      if (!rows.empty() && find_possible_size_line(rows, index + 1)) continue;
      examined_offset_ = sample_.size() - rest.size();
      throw Error(ErrorCode::kInvalidInput, "{}",
                  describe_skipped_transfer(spec_, line, "resembles a transfer"));
    }
  }

  // The line that an error refers to.
  uint64_t get_line_number() const { return count_line_ends(sample_.substr(0, examined_offset_)) + 1; }

 private:
  void find_lines(std::string_view delimiters) {
    lines_.clear();
    leading_comments_.clear();
    std::string_view rest = sample_;
    for (uint64_t index = 0; !rest.empty() && lines_.size() < kExaminedLineCountMax; ++index) {
      rest = remove_byte_order_mark(rest);
      const std::string_view line = get_first_line(rest);
      if (index >= spec_.skip_lines() && !is_blank_line(line, delimiters)) {
        const size_t offset = sample_.size() - rest.size();
        if (!is_comment_line(line, delimiters)) {
          lines_.push_back(offset);
        } else if (lines_.empty()) {
          leading_comments_.push_back(offset);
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
    return try_parse_row(sample_.substr(offset), make_text_dialect(spec_, delimiter)).value_or(TextRow{});
  }

  TextLayout make_header_layout(size_t offset, char delimiter, TextRow header) {
    examined_offset_ = offset;
    if (const auto line = std::ranges::find(lines_, offset); line != lines_.end())
      header_index_ = line - lines_.begin();
    TextLayout layout{make_text_dialect(spec_, delimiter), header.fields.size(),
                      select_named_columns(spec_, header.fields), header.fields, offset + header.size};
    check_header_width(layout);
    return layout;
  }

  // R omits the name of its column of row names, and some programs end every row, or only the header, with a
  // delimiter.
  void check_header_width(const TextLayout& layout) const {
    std::vector<TextFields> rows;
    for (const size_t offset : lines_) {
      if (offset < layout.data_offset) continue;
      rows.push_back(parse_row(offset, layout.dialect.delimiter).fields);
      const size_t field_count = rows.back().size();
      if (field_count != rows[0].size() ||
          (field_count != layout.column_count + 1 && field_count + 1 != layout.column_count))
        return;
      const std::string_view line = get_first_line(sample_.substr(offset));
      if (explain_field_count(line, line, layout)) return;
    }
    if (rows.size() < 2) return;
    const auto format_options = [&](uint32_t first_position) {
      std::string options = fmt::format("--skip-lines {} --no-header", get_line_number());
      for (const ColumnRole role : kColumnRoles) {
        if (layout.columns[role])
          options +=
              fmt::format(" --{}-column {}", kColumnRoleNames[role], *layout.columns[role] + first_position);
      }
      return options;
    };
    const bool may_have_row_names =
        rows[0].size() > layout.column_count &&
        std::ranges::any_of(rows, [](const TextFields& row) { return !row.back().empty(); });
    throw Error(
        ErrorCode::kInvalidInput,
        "the header has {} fields, but the rows have {}; pass {}{} if the names start at the first field",
        layout.column_count, rows[0].size(),
        may_have_row_names ? format_options(2) + " if each row starts with a row name, or " : "",
        format_options(1));
  }

  std::optional<TextLayout> find_named_header() {
    for (size_t index = 0; index < lines_.size(); ++index) {
      for (const char delimiter : delimiters_) {
        if (delimiter == ' ' && is_free_text(index)) continue;
        TextRow row = parse_row(lines_[index], delimiter);
        if (!has_endpoint_names(spec_, row.fields) || is_data_with_names(index, delimiter, row)) continue;
        TextLayout layout = make_header_layout(lines_[index], delimiter, std::move(row));
        const auto is_symbol = [](const std::string& name) {
          return !name.empty() && normalize_column_name(name).empty();
        };
        if (delimiter == ' ' &&
            (starts_with_comment_marker(layout.header[0]) || std::ranges::any_of(layout.header, is_symbol)))
          check_words_are_names(layout, get_first_line(sample_.substr(lines_[index])));
        return layout;
      }
    }
    return std::nullopt;
  }

  // The usual names that `row`, on line `index`, contains may be values, as in "1000,payer,1001,payee".
  bool is_data_with_names(size_t index, char delimiter, const TextRow& row) const {
    const auto is_position = [](const std::string& option) { return try_parse_unsigned(option).has_value(); };
    if ((spec_.header() && index == 0) || !std::ranges::all_of(spec_.source_column(), is_position) ||
        !std::ranges::all_of(spec_.target_column(), is_position))
      return false;
    std::vector<TextFields> later_rows;
    for (size_t other = 0; other < lines_.size(); ++other) {
      // The lines above the last one are its only evidence.
      if (other == index || (other < index && index + 1 < lines_.size())) continue;
      TextFields fields = parse_row(lines_[other], delimiter).fields;
      if (fields.size() == row.fields.size()) later_rows.push_back(std::move(fields));
    }
    if (later_rows.empty() && lines_.size() == 1 && !has_endpoint_options(spec_)) return false;
    if (spec_.source_column().empty() || spec_.target_column().empty())
      return are_names_values(row.fields, later_rows);
    TextLayout layout{make_text_dialect(spec_, delimiter), row.fields.size()};
    layout.columns[kSourceColumn] = *try_parse_unsigned(spec_.source_column(0)) - 1;
    layout.columns[kTargetColumn] = *try_parse_unsigned(spec_.target_column(0)) - 1;
    if (std::max(layout.columns[kSourceColumn], layout.columns[kTargetColumn]) >= row.fields.size())
      return false;
    const auto ids = get_endpoints(row.fields, layout);
    if (find_usual_role(ids[0]) || find_usual_role(ids[1])) return are_names_values(row.fields, later_rows);
    return are_names_values(row.fields, later_rows) ||
           (resembles_data(row, layout) && !is_certain_header(row.fields, layout, lines_[index]));
  }

  // `layout` takes the words of `line` as names, but they may be prose.
  void check_words_are_names(const TextLayout& layout, std::string_view line) const {
    const auto rows = parse_first_rows(sample_.substr(layout.data_offset), layout.dialect,
                                       layout.column_count, kWideSampleLineCount);
    if (rows.empty() || has_endpoint_options(spec_)) return;
    const auto comment = parse_comment_names(spec_, line, layout.dialect, rows[0]);
    if (!comment || !comment->is_certain_header) check_named_columns_are_endpoints(rows, layout.columns);
  }

  // Takes the names from the comments above `row`, the first one, unless they contradict each other.
  std::optional<TextLayout> find_comment_header(const TextRow& row, char delimiter) {
    std::optional<TextLayout> layout;
    std::vector<std::pair<size_t, CommentNames>> comments;
    for (const size_t offset : leading_comments_ | std::views::reverse) {
      auto comment = parse_comment_names(spec_, get_first_line(sample_.substr(offset)),
                                         make_text_dialect(spec_, delimiter), row.fields);
      if (comment) comments.emplace_back(offset, *std::move(comment));
    }
    std::ranges::stable_partition(comments, [](const auto& entry) { return entry.second.is_certain_header; });
    for (const auto& [offset, comment] : comments) {
      const bool has_name_per_column = comment.names.size() == row.fields.size();
      if (has_name_per_column && !layout && !spec_.has_header()) {
        layout = make_header_layout(offset, delimiter, {comment.names, lines_[0] - offset});
        check_words_are_names(*layout, get_first_line(sample_.substr(offset)));
        continue;
      }
      const auto columns = layout ? list_part_columns(*layout)[0] : std::array<uint32_t, 2>{0, 1};
      const bool is_contradiction =
          comment.is_certain_header
              ? find_usual_endpoints(comment.names) != columns
              : comment.is_target_first == (columns[kSourceColumn] < columns[kTargetColumn]);
      if (!is_contradiction || has_endpoint_options(spec_)) continue;
      examined_offset_ = offset;
      const auto named_columns =
          comment.is_certain_header ? find_usual_endpoints(comment.names) : std::nullopt;
      const auto other_columns = named_columns.value_or(std::array{columns[1], columns[0]});
      throw Error(
          ErrorCode::kInvalidInput,
          "ambiguous header: the comment {} has the accounts in another order; pass --source-column {} "
          "--target-column {} if it describes the columns, or else --source-column {} --target-column {}",
          quote_excerpt(get_first_line(sample_.substr(offset))), other_columns[0] + 1, other_columns[1] + 1,
          columns[0] + 1, columns[1] + 1);
    }
    return layout;
  }

  // Tells a title such as "Transfers from May to June" from a header delimited by spaces.
  bool is_free_text(size_t index) const {
    if (delimiters_.size() == 1) return false;
    const std::string_view text = sample_.substr(lines_[index], lines_.back() - lines_[index]);
    const std::string_view last_line = get_first_line(sample_.substr(lines_.back()));
    const size_t field_count = parse_row(lines_[index], ' ').fields.size();
    const size_t last_field_count = parse_row(lines_.back(), ' ').fields.size();
    const bool is_short_header = field_count + 1 == last_field_count &&
                                 !has_endpoint_names(spec_, parse_row(lines_[index + 1], ' ').fields);
    return text.find_first_of(kPunctuationDelimiters) != std::string_view::npos ||
           last_line.find_first_of(kPunctuationDelimiters) != std::string_view::npos ||
           (field_count != last_field_count && !is_short_header);
  }

  void check_title(const TextLayout& layout, const SampleProfile& profile) {
    std::vector<std::string_view> title_lines;
    for (const size_t offset : std::span(lines_).first(*header_index_))
      title_lines.push_back(get_first_line(sample_.substr(offset)));
    const auto index = find_transfer_in_title(title_lines, layout, profile);
    if (!index) return;
    const uint64_t header_line_number = get_line_number();
    examined_offset_ = lines_[*index];
    throw Error(ErrorCode::kInvalidInput,
                "ambiguous header: this line could be a transfer, but the header is on line {0}; split the "
                "file before line {0} if the lines above it have transfers, or pass --skip-lines {1} if they "
                "are a title",
                header_line_number, header_line_number - 1);
  }

  char select_delimiter() const {
    std::string candidates;
    for (const char delimiter : delimiters_) {
      if (delimiter == ' ' && !candidates.empty()) continue;
      if (parse_row(lines_[0], delimiter).fields.size() > 1) candidates += delimiter;
    }
    if (candidates.empty()) {
      const std::string_view line = get_first_line(sample_.substr(lines_[0]));
      throw Error(
          ErrorCode::kInvalidInput,
          "{} is not a complete row of two or more fields; pass --delimiter, or --skip-lines for a title{}",
          quote_excerpt(line),
          line.find('"') == std::string_view::npos ? "" : fmt::format("; {}", kEscapeRemedy));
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
    throw_ambiguous_delimiter(candidates[0], candidates[1]);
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
    if (auto layout = find_comment_header(row, delimiter)) return *std::move(layout);
    if (!spec_.has_header() && has_endpoint_options(spec_) && has_required_value_name(spec_, row.fields))
      return make_header_layout(lines_[0], delimiter, std::move(row));
    TextLayout layout{make_text_dialect(spec_, delimiter),
                      row.fields.size(),
                      select_unnamed_columns(spec_, row.fields.size()),
                      {},
                      lines_[0]};
    if (delimiters_.size() > 1) {
      const auto unquoted_rows =
          parse_first_rows(sample_.substr(lines_[0]), {.delimiter = delimiter, .has_quoting = false},
                           row.fields.size(), kExaminedLineCountMax);
      if (!unquoted_rows.empty()) check_delimiter_separates_ids(unquoted_rows, delimiter, layout.columns);
    }
    if (!spec_.has_header() && !resembles_data(row, layout)) {
      if (has_endpoint_options(spec_) && is_certain_header(row.fields, layout, lines_[0]))
        return make_header_layout(lines_[0], delimiter, std::move(row));
      throw Error(
          ErrorCode::kInvalidInput,
          "ambiguous header: {} has no usual source and target column names, and does not resemble a "
          "transfer; pass --source-column and --target-column with names, --header or --no-header, or "
          "--skip-lines for a title",
          quote_excerpt(get_first_line(sample_.substr(lines_[0]))));
    }
    check_headerless_layout(layout);
    return layout;
  }

  // Of a file without a header.
  size_t count_sample_lines(const TextLayout& layout) const {
    return layout.column_count == 2 || has_endpoint_options(spec_) ? kPairSampleLineCount
                                                                   : kWideSampleLineCount;
  }

  void check_headerless_layout(TextLayout& layout) const {
    const auto get_field_count = [&](size_t offset) {
      return parse_row(offset, layout.dialect.delimiter).fields.size();
    };
    if (lines_.size() > 2 && std::ranges::count(lines_, layout.column_count, get_field_count) == 1) {
      throw Error(
          ErrorCode::kInvalidInput,
          "the first row has {} fields, unlike the next ones; pass --skip-lines {} if it is a title, or a "
          "size line as in Matrix Market",
          layout.column_count, get_line_number());
    }
    if (spec_.has_header() && has_endpoint_options(spec_)) return;
    const std::string_view text = sample_.substr(layout.data_offset);
    const auto rows = parse_first_rows(text, layout.dialect, layout.column_count, count_sample_lines(layout));
    if (rows.empty()) return;
    if (!spec_.has_header()) layout.possible_size_line = find_possible_size_line(rows, get_line_number());
    if (!has_endpoint_options(spec_))
      check_leading_columns_are_endpoints(std::span(rows).subspan(layout.possible_size_line ? 1 : 0));
  }

  // True if `row` has no number, and has a word above a column of numbers or the same word above both
  // endpoints.
  bool is_certain_header(const TextFields& row, const TextLayout& layout, size_t offset) const {
    const auto rows =
        parse_first_rows(sample_.substr(offset), layout.dialect, layout.column_count, kExaminedLineCountMax);
    const auto [source, target] = get_endpoints(row, layout);
    bool has_label = false;
    for (size_t column = 0; column < row.size() && rows.size() > 1; ++column) {
      const std::string_view field = trim_spaces(row[column]);
      if (try_parse_time(field)) return false;
      const bool is_label = !field.empty() && !has_digit(field) &&
                            std::ranges::all_of(std::span(rows).subspan(1), [&](const TextFields& later) {
                              return has_digit(later[column]);
                            });
      has_label |= is_label && (source == target || (field != source && field != target));
    }
    return has_label;
  }

  // True if an endpoint of `row` recurs in a later row, or if both have the form of an ID.
  bool resembles_data(const TextRow& row, const TextLayout& layout) const {
    std::vector<std::string> later_ids;
    for (const size_t offset : std::span(lines_).subspan(1)) {
      const TextRow later = parse_row(offset, layout.dialect.delimiter);
      if (later.fields.size() != layout.column_count || later.fields == row.fields) continue;
      for (const ColumnRole role : {kSourceColumn, kTargetColumn}) {
        later_ids.emplace_back(trim_spaces(later.fields[*layout.columns[role]]));
      }
    }
    if (resembles_column_numbers(row.fields, later_ids)) return false;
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
  bool is_whole_file_;
  std::string delimiters_;
  std::vector<size_t> lines_;  // the offsets of the first lines that are neither blank nor comments
  std::vector<size_t> leading_comments_;  // the offsets of those above the first of `lines_`
  std::optional<size_t> header_index_;    // in `lines_`
  size_t examined_offset_ = 0;
};

}  // namespace

std::string describe_skipped_transfer(const InputSpec& spec, std::string_view line,
                                      std::string_view evidence) {
  return fmt::format("--skip-lines {} applies to every file and would drop {}, which {}; {}",
                     spec.skip_lines(), quote_excerpt(line), evidence, format_skipped_line_remedy());
}

std::vector<std::array<uint32_t, 2>> list_part_columns(const TextLayout& layout) {
  std::vector<std::array<uint32_t, 2>> columns{
      {*layout.columns[kSourceColumn], *layout.columns[kTargetColumn]}};
  const auto& [source_parts, target_parts] = layout.columns.further_id_parts;
  for (size_t part = 0; part < source_parts.size(); ++part)
    columns.push_back({source_parts[part], target_parts[part]});
  return columns;
}

bool is_endpoint_column(size_t column, const TextLayout& layout) {
  return column == layout.columns[kSourceColumn] || column == layout.columns[kTargetColumn] ||
         std::ranges::count(layout.columns.further_id_parts | std::views::join, column) > 0;
}

std::array<std::string_view, 2> get_endpoints(const TextFields& row, const TextLayout& layout) {
  const auto get_field = [&](ColumnRole role) {
    return trim_spaces(remove_byte_order_mark(row[*layout.columns[role]]));
  };
  return {get_field(kSourceColumn), get_field(kTargetColumn)};
}

TextDialect make_text_dialect(const InputSpec& spec, char delimiter) {
  const std::string& option = spec.escape();
  if (option.empty() || option == "\"") return {.delimiter = delimiter};
  if (option == "none") return {.delimiter = delimiter, .has_quoting = false};
  if (option == "backslash") return {.delimiter = delimiter, .escape = '\\'};
  if (option.size() > 1 || !std::ispunct(static_cast<unsigned char>(option[0])) || option[0] == delimiter) {
    throw Error(
        ErrorCode::kInvalidInput,
        R"(--escape {} is not "none", "backslash" or one punctuation character other than a delimiter)",
        quote_excerpt(option));
  }
  return {.delimiter = delimiter, .escape = option[0]};
}

std::string get_delimiter_candidates(const InputSpec& spec) {
  const std::string& option = spec.delimiter();
  if (option.empty()) return std::string(kUsualDelimiters);
  if (option == "tab" || option == "\\t") return "\t";
  if (option == "space") return " ";
  if (option == "ctrl-a" || option == "\\x01" || option == "\\001") return "\x01";
  if (option.size() > 1 || option.find_first_of("\"\r\n") == 0) {
    throw Error(
        ErrorCode::kInvalidInput,
        "--delimiter {} is not \"tab\", \"space\", \"ctrl-a\" or one ASCII character other than a quote "
        "or a line end",
        quote_excerpt(option));
  }
  return option;
}

std::optional<TextLayout> select_text_layout(const InputSpec& spec, std::string_view path,
                                             std::string_view sample, bool is_whole_file) {
  std::optional<InputSpec> entry_spec;
  std::optional<LayoutSelector> selector;
  try {
    entry_spec = make_matrix_market_spec(spec, sample);
    auto layout = selector.emplace(entry_spec ? *entry_spec : spec, sample, is_whole_file).select_layout();
    if (!layout) return std::nullopt;
    selector->complete_layout(*layout);
    if (!entry_spec) selector->check_skipped_lines(*layout);
    return layout;
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}: line {}: {}", path, selector ? selector->get_line_number() : 1,
                error.what());
  }
}

}  // namespace roundtrip
