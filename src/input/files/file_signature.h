// Recognizes, by their first bytes, the binary formats that are delivered in place of delimited text. Pure.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace roundtrip {

// Names the format of the file that starts with `prefix`, and how to make it readable.
std::optional<std::string> describe_binary_format(std::string_view prefix);

}  // namespace roundtrip
