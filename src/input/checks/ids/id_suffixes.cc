#include "input/checks/ids/id_suffixes.h"

#include <utf8proc.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>

#include "input/values/account_spelling.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

constexpr size_t kEndingBytesMax = 10;  // as in "\U0000000D"
constexpr size_t kSuffixBytesMax = 2 * kEndingBytesMax;
// A column with more distinct endings has no suffix.
constexpr size_t kEndingCountMax = 4;
constexpr uint64_t kIdsPerException = 10;
// Escapes of line ends, spaces and NUL, in any letter case, and a final delimiter. They mark no kind of
// account, so other endings of their class are no evidence against them.
constexpr std::string_view kControlEndings[] = {
    "\\x00",   "\\x09",   "\\x0a",   "\\x0b",       "\\x0c",       "\\x0d",   "\\x1a",   "\\x1e",   "\\x20",
    "\\x85",   "\\xa0",   "\\xa",    "\\xd",        "\\u0000",     "\\u0009", "\\u0020", "\\u0085", "\\u00a0",
    "\\u200b", "\\u2028", "\\ufeff", "\\U0000000a", "\\U0000000d", "\\000",   "\\011",   "\\012",   "\\015",
    "\\t",     "%00",     "%09",     "%20",         "=09",         "=0a",     "=0d",     "^i",      "^j",
    ";",       "&#0;",    "&#9;",    "&#10;",       "&#13;",       "&#32;",   "&#160;",  "&#x9;",   "&#xa;",
    "&#xd;",   "&#x0a;",  "&#x0d;",  "&#x20;",      "&#xa0;",      "&nbsp;"};
// EndingSummary::common_endings has kControlEndings[N] under the key kClassCount + N.
constexpr uint32_t kClassCount = 64;

bool can_start_suffix(char character) {
  return character > ' ' && character <= '~' && !is_ascii_alphanumeric(character) &&
         std::string_view("-./:@+()").find(character) == std::string_view::npos;
}

// As "&#1072;" and "&#x430;" are. `text` ends with a semicolon.
bool is_letter_reference(std::string_view text) {
  if (!text.starts_with("&#")) return false;
  const bool is_hexadecimal = (text[2] | ' ') == 'x';
  utf8proc_int32_t code_point = 0;
  const char* end =
      std::from_chars(&text[is_hexadecimal ? 3 : 2], &text.back(), code_point, is_hexadecimal ? 16 : 10).ptr;
  const utf8proc_category_t category = utf8proc_category(code_point);
  return end == &text.back() && category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_LO;
}

// Empty if `id` has none.
std::string_view find_ending(std::string_view id) {
  // The reference to a control character, such as "&#13;", is another ending than that to a letter.
  if (const size_t index = id.ends_with(';') ? id.rfind('&') : id.npos; index != id.npos && index > 0) {
    for (const std::string_view ending : kControlEndings)
      if (is_equal_ignoring_case(id.substr(index), ending)) return ending;
    if (is_letter_reference(id.substr(index))) return {};
  }
  for (size_t size = 1; size <= kEndingBytesMax && size < id.size(); ++size) {
    const char character = id[id.size() - size];
    if (is_ascii_alphanumeric(character)) continue;
    // An underscore is a separator, unless it is last as in "_x0009_".
    if (!can_start_suffix(character) || (character == '_' && size > 1)) break;
    return id.substr(id.size() - size);
  }
  return {};
}

// A bit index that depends only on the punctuation character and its distance from the end.
uint32_t compute_ending_class(std::string_view ending) {
  return (ending.front() * kEndingBytesMax + ending.size()) % kClassCount;
}

void add_common_ending(const std::string& ending, EndingSummary& summary) {
  const uint32_t ending_class = compute_ending_class(ending);
  if (summary.mutable_common_endings()->try_emplace(ending_class, ending).first->second != ending)
    summary.set_mixed_classes(summary.mixed_classes() | uint64_t{1} << ending_class);
}

// An escape sequence marks no kind of account.
IdLabelKind classify_suffix(std::string_view suffix) {
  return suffix.find_first_of("\\%^&<=") == 0 || suffix.starts_with("_x") ? IdLabelKind::kAccount
                                                                          : IdLabelKind::kOther;
}

// As in "\x0d", "<CR>" and "&#13;".
bool is_escape_ending(std::string_view ending) {
  return classify_suffix(ending) == IdLabelKind::kAccount || ending == ">" || ending == ";";
}

}  // namespace

void count_id_ending(std::string_view id, EndingCounts& counts) {
  if (may_have_id_protection(id)) {
    const std::string_view content = remove_id_protection(id);
    if (id.ends_with("\\N")) {
      counts.set_has_kept_line_feed(true);
    } else if (content.size() < id.size() && (id.find("\\n") != id.npos || id.find("\\N") != id.npos)) {
      counts.set_has_removed_line_feed(true);
    }
    id = content;
  }
  counts.set_id_count(counts.id_count() + 1);
  const std::string_view ending = find_ending(id);
  if (ending.empty()) return;
  counts.set_classes(counts.classes() | uint64_t{1} << compute_ending_class(ending));
  if (counts.counts_by_ending().size() <= kEndingCountMax) ++(*counts.mutable_counts_by_ending())[ending];
}

void add_ending_counts(EndingCounts& sum, const EndingCounts& part) {
  sum.set_id_count(sum.id_count() + part.id_count());
  sum.set_classes(sum.classes() | part.classes());
  for (const auto& [ending, count] : part.counts_by_ending())
    (*sum.mutable_counts_by_ending())[ending] += count;
  if (part.has_kept_line_feed()) sum.set_has_kept_line_feed(true);
  if (part.has_removed_line_feed()) sum.set_has_removed_line_feed(true);
}

void summarize_endings(const EndingCounts& counts, bool is_target, EndingSummary& summary) {
  if (counts.id_count() == 0) return;
  uint64_t mixed_classes = counts.classes();
  for (const auto& [ending, count] : counts.counts_by_ending()) {
    // The last row may lack its line end. Any other ending on one of two IDs marks a kind of account.
    const uint64_t exception_count_max = std::max<uint64_t>(
        counts.id_count() > 2 || is_escape_ending(ending) ? 1 : 0, counts.id_count() / kIdsPerException);
    if (counts.counts_by_ending().size() > kEndingCountMax || count + exception_count_max < counts.id_count())
      continue;
    add_common_ending(ending, summary);
    const uint64_t class_bit = uint64_t{1} << compute_ending_class(ending);
    mixed_classes &= ~class_bit;
    is_target ? summary.set_target_classes(summary.target_classes() | class_bit)
              : summary.set_source_classes(summary.source_classes() | class_bit);
    if (count > 1) summary.set_repeated_classes(summary.repeated_classes() | class_bit);
    for (uint32_t index = 0; count > 1 && index < std::size(kControlEndings); ++index) {
      if (is_equal_ignoring_case(ending, kControlEndings[index]))
        (*summary.mutable_common_endings())[kClassCount + index] = kControlEndings[index];
    }
    if (count >= kIdsPerException)
      summary.set_large_column_classes(summary.large_column_classes() | class_bit);
  }
  summary.set_mixed_classes(summary.mixed_classes() | mixed_classes);
  summary.set_absent_classes(summary.absent_classes() | ~counts.classes());
  if (counts.has_kept_line_feed()) summary.set_has_kept_line_feed(true);
  if (counts.has_removed_line_feed()) summary.set_has_removed_line_feed(true);
}

void add_ending_summary(EndingSummary& sum, const EndingSummary& part) {
  for (const auto& [ending_class, ending] : part.common_endings()) {
    if (ending_class < kClassCount) {
      add_common_ending(ending, sum);
    } else {
      (*sum.mutable_common_endings())[ending_class] = ending;
    }
  }
  sum.set_mixed_classes(sum.mixed_classes() | part.mixed_classes());
  sum.set_absent_classes(sum.absent_classes() | part.absent_classes());
  sum.set_source_classes(sum.source_classes() | part.source_classes());
  sum.set_target_classes(sum.target_classes() | part.target_classes());
  sum.set_repeated_classes(sum.repeated_classes() | part.repeated_classes());
  sum.set_large_column_classes(sum.large_column_classes() | part.large_column_classes());
  if (part.has_kept_line_feed()) sum.set_has_kept_line_feed(true);
  if (part.has_removed_line_feed()) sum.set_has_removed_line_feed(true);
}

std::vector<std::string> list_conflicting_endings(const EndingSummary& summary) {
  const uint64_t classes =
      (summary.large_column_classes() & summary.absent_classes() & ~summary.mixed_classes()) |
      (summary.repeated_classes() & (summary.source_classes() ^ summary.target_classes()));
  std::vector<std::string> endings;
  for (const auto& [ending_class, ending] : summary.common_endings()) {
    if (ending_class >= kClassCount || (classes >> ending_class & 1) != 0) endings.push_back(ending);
  }
  std::ranges::sort(endings);
  endings.erase(std::ranges::unique(endings).begin(), endings.end());
  return endings;
}

std::vector<UnlabelledId> list_suffix_forms(std::string_view id, const IngestParameters& parameters) {
  const InputSpec& spec = parameters.spec();
  std::string part;
  const auto remove_suffix = [&](size_t suffix_size) {
    uint32_t index = 0;
    return transform_id_parts(id, spec, [&](std::string_view original_part) {
      std::string normalized =
          normalize_id_part(remove_id_protection(original_part), spec.decimal_separator());
      if (index++ != parameters.labelled_part()) return normalized;
      part = std::move(normalized);
      return normalize_id_part(
          remove_id_protection(std::string_view(part).substr(0, part.size() - suffix_size)),
          spec.decimal_separator());
    });
  };
  std::vector<UnlabelledId> forms{{remove_suffix(0)}};
  const auto is_ending = [&](const std::string& ending) { return boost::iends_with(part, ending); };
  if (std::ranges::none_of(parameters.id_endings(), is_ending)) return forms;
  for (size_t size = 1; size <= kSuffixBytesMax && size < part.size(); ++size) {
    const std::string suffix = part.substr(part.size() - size);
    if (!can_start_suffix(suffix.front())) continue;
    if (std::string form = remove_suffix(size); form != forms[0].form)
      forms.push_back({std::move(form), classify_suffix(suffix)});
  }
  return forms;
}

}  // namespace roundtrip
