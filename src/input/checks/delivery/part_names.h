// File names that state a part's number and the part count, as "out-00002-of-00004.csv" does. Pure.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace roundtrip {

// Views of one path.
struct PartName {
  std::string_view prefix;  // up to the number, with the directory
  uint64_t number;
  size_t number_width;
  uint64_t count;
  std::string_view hash;    // hexadecimal digits after the count, with their separator; may be empty
  std::string_view suffix;  // the rest
  bool is_from_writer;      // padded or with a word such as "part", so prefixes differ at most in a time
};

// Removes the digits of the file name in a PartName::prefix if they may include a time of day. A date alone
// stays.
std::string remove_time_digits(std::string prefix);

// Concatenates the dates in `text`, a part of a path, that no time of day follows.
std::string find_path_dates(std::string_view text);

// Absent for a name that announces no other files, such as "report-3-of-2026.csv".
std::optional<PartName> try_parse_part_name(std::string_view path);

}  // namespace roundtrip
