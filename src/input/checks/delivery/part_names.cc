#include "input/checks/delivery/part_names.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/split.hpp>
#include <cctype>
#include <regex>
#include <vector>

#include "input/values/field_text.h"
#include "input/values/time_filter.h"

namespace roundtrip {
namespace {

constexpr const char* kDigits = "0123456789";

// A year or a date. 2000 and 2048 are usual part counts.
bool is_calendar_count(uint64_t count) {
  return (count >= 1900 && count < 2048 && count != 2000) || count >= 100'000;
}

// In lower case. The last is empty if `text` ends with a number.
std::vector<std::string> split_words(std::string_view text) {
  const std::string lower_text = boost::to_lower_copy(
      std::string(text.substr(0, text.find_last_not_of("-_ .") + 1)), std::locale::classic());
  std::vector<std::string> words;
  boost::split(words, lower_text, [](char character) { return character < 'a' || character > 'z'; });
  return words;
}

bool has_part_word(std::string_view name_prefix) {
  constexpr std::string_view kWords[] = {"part", "shard", "chunk", "split", "piece", "partition"};
  return std::ranges::any_of(split_words(name_prefix), [&](std::string_view word) {
    if (word.ends_with('s')) word.remove_suffix(1);
    return std::ranges::any_of(kWords, [&](std::string_view ending) { return word.ends_with(ending); });
  });
}

// A longer count is a date.
bool is_writer_name(std::string_view name_prefix, std::string_view digits) {
  return (digits.size() > 2 && digits.starts_with('0')) || digits.size() == 5 || has_part_word(name_prefix);
}

// Whether `from_count`, which starts with `count`, is a date, as in "run-1-of-05-01-2026".
bool is_date(uint64_t count, std::string_view from_count) {
  constexpr size_t kDateBytes = 10;
  return is_calendar_count(count) || has_date_form(from_count.substr(0, kDateBytes));
}

// A date or a word is no hash.
std::string_view find_leading_hash(std::string_view text) {
  constexpr size_t kDigitCountMin = 4;
  const std::string_view token = text.substr(0, text.find('.', 1));
  const bool is_hash = token.size() > kDigitCountMin && has_digit(token) &&
                       token.find_first_not_of("0123456789abcdef", 1) == token.npos &&
                       token.find_first_not_of(kDigits, 1) != token.npos;
  return token.substr(0, is_hash ? token.size() : 0);
}

}  // namespace

std::string remove_time_digits(std::string prefix) {
  constexpr int kTimeDigitCount = 6;
  constexpr int kUnixTimeDigitCount = 10;
  const auto name_begin = prefix.begin() + (prefix.rfind('/') + 1);
  const auto digit_count = std::count_if(name_begin, prefix.end(), is_digit);
  if (digit_count == kTimeDigitCount || digit_count >= kUnixTimeDigitCount)
    prefix.erase(std::remove_if(name_begin, prefix.end(), is_digit), prefix.end());
  return prefix;
}

std::string find_path_dates(std::string_view text) {
  static const std::regex date_pattern(
      R"((?:^|\D)(20\d\d[-_./]?[01]\d[-_./]?[0-3]\d|[0-3]\d[-_.]?[0-3]\d[-_.]?20\d\d|day=\d+))"
      R"((?!\d|[-_.T ]\d\d[-_:.%]?\d\d))");
  std::string dates;
  for (std::cregex_iterator match(text.begin(), text.end(), date_pattern); match != std::cregex_iterator();
       ++match)
    dates += match->str(1);
  return dates;
}

std::optional<PartName> try_parse_part_name(std::string_view path) {
  const size_t name_begin = path.rfind('/') + 1;
  // The last "of" between two numbers counts, in any letter case.
  for (size_t word_begin = path.size(); word_begin-- > name_begin + 1;) {
    if (!is_equal_ignoring_case(path.substr(word_begin, 2), "of")) continue;
    const size_t separator_size = std::string_view("-_ .").find(path[word_begin - 1]) == path.npos ? 0 : 1;
    const size_t number_end = word_begin - separator_size;
    const size_t count_begin = word_begin + 2 + separator_size;
    if (count_begin >= path.size() || (separator_size > 0 && path[count_begin - 1] != path[number_end]))
      continue;
    const size_t number_begin = path.substr(0, number_end).find_last_not_of(kDigits) + 1;
    const size_t count_end = std::min(path.find_first_not_of(kDigits, count_begin), path.size());
    const std::string_view digits = path.substr(count_begin, count_end - count_begin);
    const std::string_view rest = path.substr(count_end);
    const auto number = try_parse_unsigned(path.substr(number_begin, number_end - number_begin));
    const auto count = try_parse_unsigned(digits);
    if (!number || !count || *number > *count) continue;
    // "x1of3k" may be random.
    const auto is_letter = [](unsigned char character) { return std::isalpha(character) != 0; };
    const std::string_view name_prefix = path.substr(name_begin, number_begin - name_begin);
    const bool is_inside_word =
        (!rest.empty() && is_letter(rest[0])) ||
        (!name_prefix.empty() && is_letter(name_prefix.back()) && !has_part_word(name_prefix));
    if (separator_size == 0 && is_inside_word) continue;
    const bool is_from_writer = is_writer_name(name_prefix, digits);
    if (!is_from_writer && is_date(*count, path.substr(count_begin))) continue;
    const std::string_view hash = find_leading_hash(rest);
    return PartName{.prefix = path.substr(0, number_begin),
                    .number = *number,
                    .number_width = number_end - number_begin,
                    .count = *count,
                    .hash = hash,
                    .suffix = rest.substr(hash.size()),
                    .is_from_writer = is_from_writer};
  }
  return std::nullopt;
}

}  // namespace roundtrip
