#include "input/checks/ids/binary_ids.h"

#include <algorithm>

#include "input/checks/check_table.h"

namespace roundtrip {
namespace {

// The least path does not depend on the order of the tasks.
void keep_least_path(std::string& least_path, const std::string& path) {
  if (!path.empty() && (least_path.empty() || path < least_path)) least_path = path;
}

void add_sizes(BinaryIdForms& forms, uint32_t size_min, uint32_t size_max) {
  if (size_max == 0) return;
  forms.set_size_min(forms.size_max() == 0 ? size_min : std::min(forms.size_min(), size_min));
  forms.set_size_max(std::max(forms.size_max(), size_max));
}

}  // namespace

void count_binary_ids(const ColumnValues& values, const std::string& path, BinaryIdForms& forms) {
  if (!values.binary_ids) return forms.set_has_other_type(true);
  add_sizes(forms, values.binary_ids->size_min, values.binary_ids->size_max);
  if (values.binary_ids->has_padded_text) keep_least_path(*forms.mutable_padded_text_path(), path);
  if (values.binary_ids->has_number) keep_least_path(*forms.mutable_number_path(), path);
}

void add_binary_id_forms(BinaryIdForms& sum, const BinaryIdForms& part) {
  add_sizes(sum, part.size_min(), part.size_max());
  keep_least_path(*sum.mutable_padded_text_path(), part.padded_text_path());
  keep_least_path(*sum.mutable_number_path(), part.number_path());
  if (part.has_other_type()) sum.set_has_other_type(true);
}

bool has_only_binary_numbers(const ColumnForms& forms) {
  return !forms.summaries().empty() && std::ranges::all_of(forms.summaries(), [](const FormSummary& summary) {
    const BinaryIdForms& ids = summary.binary_ids();
    return !ids.has_other_type() && !ids.number_path().empty() && ids.size_min() == ids.size_max();
  });
}

void check_binary_ids(const ColumnForms& forms, const InputSpec& spec) {
  if (!is_check_enabled(spec, InputCheck::kBinaryIds)) return;
  for (const FormSummary& summary : forms.summaries()) {
    const BinaryIdForms& ids = summary.binary_ids();
    const bool has_numbers = !ids.number_path().empty();
    const std::string& path = has_numbers ? ids.number_path() : ids.padded_text_path();
    const bool has_one_width = ids.size_min() == ids.size_max();
    if (path.empty() || (has_one_width && (has_numbers || !ids.has_other_type()))) continue;
    throw_check_failure(
        InputCheck::kBinaryIds,
        "{}: a binary ID column has {}, and {}, so one account could have two forms; export the IDs as "
        "strings without padding",
        path, has_numbers ? "values that are no text" : "padded text",
        has_one_width ? "another ID column is not binary"
                      : fmt::format("the binary IDs have {} to {} bytes", ids.size_min(), ids.size_max()));
  }
}

}  // namespace roundtrip
