#include "input/text/headerless_checks.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cctype>

#include "base/error.h"
#include "input/values/field_text.h"
#include "input/values/time_filter.h"

namespace roundtrip {
namespace {

constexpr size_t kComparedColumnCountMax = 16;

// The punctuation and control characters of `value`: "--" for a date, "." for 5.25, nothing for 5.0.
std::string get_punctuation(std::string_view value) {
  if (value.ends_with(".0")) value.remove_suffix(2);
  std::string punctuation;
  for (size_t index = 0; index < value.size(); ++index) {
    const unsigned char byte = value[index];
    // After a digit, a character outside ASCII is more likely a delimiter than a letter.
    if (std::ispunct(byte) || std::iscntrl(byte) || (byte >= 0x80 && index > 0 && is_digit(value[index - 1])))
      punctuation += value[index];
  }
  return punctuation;
}

struct ColumnSample {
  boost::unordered_flat_set<std::string_view> values;
  boost::unordered_flat_set<std::string> punctuations;
  bool has_digits = false;
  bool is_time = true;     // whether the values are Unix times or dates such as 20260105
  bool is_counter = true;  // whether the values are strictly increasing integers
};

ColumnSample sample_column(std::span<const TextFields> rows, size_t column) {
  ColumnSample sample;
  std::optional<uint64_t> previous_number;
  for (const TextFields& row : rows) {
    const std::string_view value = trim_spaces(row[column]);
    const auto number = try_parse_unsigned(value);
    sample.is_counter &= number > previous_number;
    previous_number = number;
    sample.is_time =
        sample.is_time && number && try_convert_to_calendar({{false, static_cast<long double>(*number)}});
    sample.has_digits |= has_digit(value);
    if (value.empty()) continue;
    if (sample.values.insert(value).second) sample.punctuations.insert(get_punctuation(value));
  }
  return sample;
}

template <class Set>
size_t count_shared(const Set& left, const Set& right) {
  return std::ranges::count_if(left, [&](const auto& value) { return right.contains(value); });
}

// Accounts both send and receive, so the endpoint columns are the pair that shares the most values.
bool has_other_endpoint_pair(std::span<const ColumnSample> columns, size_t row_count) {
  const size_t shared_count = count_shared(columns[0].values, columns[1].values);
  const bool is_first_unique = columns[0].values.size() == row_count;
  // Row numbers equal some small account numbers by chance; the sources of a chain or ring equal most
  // targets.
  const bool has_evidence = shared_count > 0 && (!columns[0].is_counter || 2 * shared_count >= row_count);
  // A number of eight or more digits may be an account only beside others of that size.
  constexpr size_t kTimeDigitCountMin = 8;
  const bool has_long_id = std::ranges::any_of(
      columns[1].values, [](std::string_view id) { return id.size() >= kTimeDigitCountMin; });
  for (size_t right = 2; right < columns.size(); ++right) {
    const bool is_constant = columns[right].values.size() == 1 && row_count > 2;
    if (is_constant && shared_count > 0) continue;
    const bool has_id_form = columns[1].has_digits == columns[right].has_digits &&
                             (!columns[right].is_time || has_long_id) &&
                             count_shared(columns[1].punctuations, columns[right].punctuations) > 0;
    if (!has_evidence && has_id_form) return true;
    for (size_t left = 0; left < right; ++left) {
      const size_t other_count = count_shared(columns[left].values, columns[right].values);
      if (other_count > shared_count || (other_count > 0 && left > 0 && is_first_unique)) return true;
    }
  }
  return false;
}

}  // namespace

void check_delimiter_separates_ids(std::span<const TextFields> rows, char delimiter,
                                   const ColumnIndices& columns) {
  for (const char other : kUsualDelimiters) {
    const auto has_other = [&](const TextFields& row, ColumnRole role) {
      const std::string_view field = trim_spaces(row[*columns[role]]);
      return field.find(other) != std::string_view::npos && !field.starts_with('"') && !try_parse_time(field);
    };
    if (std::ranges::all_of(rows, [&](const TextFields& row) {
          return has_other(row, kSourceColumn) || has_other(row, kTargetColumn);
        })) {
      throw_ambiguous_delimiter(delimiter, other);
    }
  }
}

void check_leading_columns_are_endpoints(std::span<const TextFields> rows) {
  std::vector<ColumnSample> columns;
  for (size_t column = 0; column < std::min(rows[0].size(), kComparedColumnCountMax); ++column)
    columns.push_back(sample_column(rows, column));
  const bool has_different_forms = !columns[0].values.empty() && !columns[1].values.empty() &&
                                   count_shared(columns[0].punctuations, columns[1].punctuations) == 0;
  if (!has_different_forms && !has_other_endpoint_pair(columns, rows.size())) return;
  throw Error(ErrorCode::kInvalidInput,
              "the file has no header, and columns 1 and 2 ({} and {}) {}; pass --source-column and "
              "--target-column with the positions of the accounts{}",
              quote_excerpt(rows[0][0]), quote_excerpt(rows[0][1]),
              has_different_forms ? "hold different kinds of value"
                                  : "are not the only ones that could be the accounts",
              has_different_forms ? ", or --delimiter if the fields are split wrongly" : "");
}

void check_named_columns_are_endpoints(std::span<const TextFields> rows, const ColumnIndices& columns) {
  const auto count_shared_values = [&](size_t left, size_t right) {
    return count_shared(sample_column(rows, left).values, sample_column(rows, right).values);
  };
  const size_t source = *columns[kSourceColumn];
  const size_t target = *columns[kTargetColumn];
  if (std::max(source, target) == 1 || count_shared_values(source, target) > count_shared_values(0, 1))
    return;
  throw Error(
      ErrorCode::kInvalidInput,
      "ambiguous header: pass --source-column {} --target-column {} if the words of this line name the "
      "columns, or else --source-column 1 --target-column 2",
      source + 1, target + 1);
}

}  // namespace roundtrip
