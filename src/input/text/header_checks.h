// The names in a header are matched without their punctuation, and anywhere in the first lines. These checks
// compare such a match with the rows, so that it neither hides transfers nor leaves punctuation in the IDs.
// Pure.
#pragma once

#include <span>
#include <string_view>

#include "input/checks/rows/sample_profile.h"
#include "input/text/text_layout.h"

namespace roundtrip {

// Whether `field` is a number, a time or an ID with many digits.
bool is_value_field(std::string_view field);

// Whether `text` starts with an ASCII letter or an underscore.
bool starts_like_name(std::string_view text);

// Whether every field of `row` starts like a name and is no value, as "node1" and "_c0" do.
bool has_only_names(const TextFields& row);

// Replaces each run of digits with one "0", so that "ACC17" and "ACC204" have the same pattern.
std::string get_digit_pattern(std::string_view text);

// Whether `ids` are names that differ only in two consecutive numbers of one digit, as "node1" and "node2"
// do.
bool are_numbered_names(const SampleProfile::Endpoints& ids);

// Whether `row`, which contains usual names of both endpoints, is rather data or a title, as
// "1000,payer,1001,payee" is. `later_rows` are the next rows with as many fields.
bool are_names_values(const TextFields& row, std::span<const TextFields> later_rows);

// The index of the first of the `lines` above the header that could be a transfer, with any usual delimiter.
std::optional<size_t> find_transfer_in_title(std::span<const std::string_view> lines,
                                             const TextLayout& layout, const SampleProfile& profile);

// Throws kInvalidInput if `fields`, one line, are several rows with an unknown line end between them.
void check_no_unknown_line_end(const TextFields& fields);

// Throws kInvalidInput if a character at the edge of every source or every target belongs to the delimiter,
// the line end or the row, as in "1~|~2", "1,2;" and "(1, 2)".
void check_no_row_punctuation(const TextLayout& layout, const SampleProfile& profile);

}  // namespace roundtrip
