// The path and query of a request (RFC 3986).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace roundtrip {

using QueryParameters = std::vector<std::pair<std::string, std::string>>;

// Every getter throws kInvalidInput, naming the parameter, if its value is malformed or repeated.
struct RequestTarget {
  std::vector<std::string> path_segments;
  QueryParameters parameters;

  std::vector<std::string> list_values(std::string_view name) const;
  std::optional<std::string> find_text(std::string_view name) const;
  std::string require_text(std::string_view name) const;
  uint64_t get_integer(std::string_view name, uint64_t default_value, uint64_t min_value = 0,
                       uint64_t max_value = UINT64_MAX) const;
  double get_number(std::string_view name, double max_value) const;
  bool get_flag(std::string_view name) const;
};

// Throws kInvalidInput.
RequestTarget parse_request_target(std::string_view text);
std::string format_request_target(const RequestTarget& target);

std::string encode_percent(std::string_view text);
// Throws kInvalidInput.
std::string decode_percent(std::string_view text, char plus_replacement = '+');

}  // namespace roundtrip
