// Results go to stdout, and everything else to stderr.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>
#include <vector>

#include "api/protocol/json.h"

namespace roundtrip {

// Unbuffered. Throws if stdout cannot be written, so that a full disk does not pass for success.
void write_output(std::string_view text);
bool has_written_output();
inline void write_json(const Json& document) { write_output(format_json(document, 2)); }

// A line on stderr.
template <class... Arguments>
void print_message(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string line = fmt::format(format, std::forward<Arguments>(arguments)...) + '\n';
  std::fputs(line.c_str(), stderr);
}

// Left-aligned columns.
std::string format_table(const std::vector<std::vector<std::string>>& rows);
// "1,234,567"
std::string format_count(uint64_t count);
// "1 file", "1,234 files"
std::string format_quantity(uint64_t count, std::string_view noun);
// "1.5 GiB"
std::string format_size(uint64_t bytes);
// "0.42 s", "3 min 20 s", "2 h 5 min"
std::string format_duration(double seconds);

}  // namespace roundtrip
