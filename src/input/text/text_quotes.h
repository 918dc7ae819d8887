// Finds the quotes that show that text was not written according to RFC 4180. A lenient parser would join or
// split rows at them, or change an ID. These checks apply unless --escape states the convention. Pure.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "input/checks/rows/sample_profile.h"
#include "input/text/text_layout.h"

namespace roundtrip {

inline constexpr std::string_view kEscapeRemedy =
    "pass --escape none if quotes are ordinary characters, or --escape '\\' if a backslash escapes them";
inline constexpr std::string_view kPaddedQuoteCause =
    "a space precedes the opening quote of a field that contains a delimiter or a quote; remove such spaces";

struct QuoteProblem {
  size_t offset;
  std::string cause;
};

// `block` consists of complete rows, of which `row_count` are well-formed.
std::optional<QuoteProblem> find_quote_problem(std::string_view block, size_t row_count,
                                               const TextLayout& layout, const SampleProfile& profile);

// The cause and remedy, if another convention explains the wrong field count of `row`, a part of `block`.
std::optional<std::string> explain_field_count(std::string_view block, std::string_view row,
                                               const TextLayout& layout);

}  // namespace roundtrip
