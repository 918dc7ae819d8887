#include "input/checks/ids/number_forms.h"

#include <algorithm>
#include <bit>

#include "input/values/account_spelling.h"
#include "input/values/field_text.h"

namespace roundtrip {

void count_number_form(std::string_view id, NumberForms& forms) {
  if (!is_digit_sequence(id)) return;
  if (id.size() > 1 && id[0] == '0') forms.set_has_leading_zero(true);
  forms.set_digit_counts(forms.digit_counts() | uint64_t{1} << id.size() % 64);
}

void add_number_forms(NumberForms& sum, const NumberForms& part) {
  if (part.has_leading_zero()) sum.set_has_leading_zero(true);
  sum.set_digit_counts(sum.digit_counts() | part.digit_counts());
}

bool may_differ_in_zero_padding(const ColumnForms& forms) {
  return std::ranges::any_of(forms.summaries(), [](const FormSummary& summary) {
    return summary.numbers().has_leading_zero() && !std::has_single_bit(summary.numbers().digit_counts());
  });
}

std::string remove_leading_zeros(std::string_view id, const InputSpec& spec) {
  return transform_id_parts(id, spec, [](std::string_view part) {
    if (is_digit_sequence(part)) part.remove_prefix(std::min(part.find_first_not_of('0'), part.size() - 1));
    return std::string(part);
  });
}

}  // namespace roundtrip
