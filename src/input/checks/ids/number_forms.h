// Finds out whether two IDs could differ only in leading zeros, as after a spreadsheet has removed those of
// some rows. Pure.
#pragma once

#include <string>
#include <string_view>

#include "ingest/stages/tasks.pb.h"

namespace roundtrip {

// Fewer numbers than this may occur with different leading zeros, as "7" and "007" do, and are then several
// accounts each.
inline constexpr uint32_t kZeroPaddingConflictCountMin = 10;

// Ignores an `id` that does not consist of digits.
void count_number_form(std::string_view id, NumberForms& forms);
void add_number_forms(NumberForms& sum, const NumberForms& part);

// `forms` is the sum over all splits. False if no number has a leading zero, or if all have one width.
bool may_differ_in_zero_padding(const ColumnForms& forms);

// Removes them from each part of `id` that consists of digits.
std::string remove_leading_zeros(std::string_view id, const InputSpec& spec);

}  // namespace roundtrip
