#include "input/schema/column_agreement.h"

#include <algorithm>
#include <tuple>

#include "base/error.h"
#include "input/checks/check_table.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

auto get_indices(const ColumnChoice& choice) {
  return std::pair(choice.source_index(), choice.target_index());
}

void check_default_choice(const ColumnChoice& choice, const ColumnChoice& named) {
  if (choice.column_count() == named.column_count() && get_indices(choice) != get_indices(named)) {
    throw Error(
        ErrorCode::kInvalidInput,
        "{0}: the file has no header, and the header of {1} has the accounts in columns {2} and {3}; pass "
        "--source-column {2} --target-column {3} if all files have that order, or else add a header to each",
        choice.path(), named.path(), named.source_index() + 1, named.target_index() + 1);
  }
}

bool has_other_skipped_line(const ColumnChoice& choice, const ColumnChoice& other) {
  return choice.has_skipped_line() && other.has_skipped_line() &&
         !is_equal_ignoring_case(choice.skipped_line().source(), other.skipped_line().source());
}

}  // namespace

std::string format_skipped_line_remedy() {
  return format_check_failure(InputCheck::kSkippedLine,
                              "omit the option and remove the unwanted lines from the files that have them");
}

ColumnChoice make_column_choice(const InputSpec& spec, const std::string& path,
                                std::span<const std::string> names, size_t column_count,
                                const ColumnIndices& columns) {
  ColumnChoice choice;
  choice.set_path(path);
  choice.set_column_count(column_count);
  choice.set_source_index(*columns[kSourceColumn]);
  choice.set_target_index(*columns[kTargetColumn]);
  choice.set_has_names(!names.empty());
  if (!names.empty()) {
    choice.set_source_name(names[choice.source_index()]);
    choice.set_target_name(names[choice.target_index()]);
  }
  choice.set_is_default(names.empty() && !has_endpoint_options(spec));
  return choice;
}

void add_column_choice(ColumnChoices& choices, const ColumnChoice& choice) {
  const auto get_key = [](const ColumnChoice& entry) {
    return std::tuple(entry.column_count(), get_indices(entry), entry.has_names(), entry.has_skipped_line(),
                      entry.skipped_line().text().empty());
  };
  const ColumnChoice* same_choice = nullptr;
  for (const ColumnChoice& entry : choices.choices()) {
    if (get_key(entry) != get_key(choice)) continue;
    // Two different skipped lines suffice for the check.
    if (same_choice != nullptr) return;
    same_choice = &entry;
  }
  if (same_choice == nullptr || has_other_skipped_line(choice, *same_choice)) *choices.add_choices() = choice;
}

void check_column_agreement(const ColumnChoices& choices) {
  for (const ColumnChoice& choice : choices.choices()) {
    for (const ColumnChoice& other : choices.choices()) {
      if (choice.is_default() && other.has_names()) check_default_choice(choice, other);
      if (choice.skipped_line().text().empty() || !has_other_skipped_line(choice, other)) continue;
      throw Error(
          ErrorCode::kInvalidInput,
          "{}: --skip-lines applies to every file and would drop {}, which could be a transfer, because {} "
          "has no such line; {}",
          choice.path(), quote_excerpt(choice.skipped_line().text()), other.path(),
          format_skipped_line_remedy());
    }
  }
}

}  // namespace roundtrip
