#pragma once

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <string>

namespace roundtrip {

// Keeps keys in insertion order.
using Json = nlohmann::ordered_json;

// Ends with a newline; a negative `indent` gives one line. Bytes that are not UTF-8 become U+FFFD.
inline std::string format_json(const Json& value, int indent = -1) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace) + '\n';
}

inline std::string format_digest(uint64_t digest) { return fmt::format("{:016x}", digest); }

}  // namespace roundtrip
