#include "api/protocol/url.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <ranges>

#include "base/error.h"

namespace roundtrip {
namespace {

template <class Number, class... Base>
bool try_parse_number(std::string_view text, Number& value, Base... base) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base...);
  return error == std::errc() && end == text.end();
}

std::pair<std::string_view, std::string_view> split_once(std::string_view text, char separator) {
  const size_t position = text.find(separator);
  return {text.substr(0, position), position == std::string_view::npos ? "" : text.substr(position + 1)};
}

template <class Number>
Number parse_parameter(std::string_view name, std::string_view text, Number min_value, Number max_value) {
  Number value = 0;
  if (!try_parse_number(text, value) || !(value >= min_value && value <= max_value)) {
    throw Error(ErrorCode::kInvalidInput, "parameter {} must be a number from {} to {}, not '{}'", name,
                min_value, max_value, text);
  }
  return value;
}

}  // namespace

std::string decode_percent(std::string_view text, char plus_replacement) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index] == '+' ? plus_replacement : text[index];
      continue;
    }
    uint8_t byte = 0;
    if (index + 2 >= text.size() || !try_parse_number(text.substr(index + 1, 2), byte, 16)) {
      throw Error(ErrorCode::kInvalidInput, "malformed percent-encoding '{}' in the URL",
                  text.substr(index, 3));
    }
    decoded += static_cast<char>(byte);
    index += 2;
  }
  return decoded;
}

std::vector<std::string> RequestTarget::list_values(std::string_view name) const {
  std::vector<std::string> values;
  for (const auto& [key, value] : parameters) {
    if (key == name) values.push_back(value);
  }
  return values;
}

std::optional<std::string> RequestTarget::find_text(std::string_view name) const {
  std::vector<std::string> values = list_values(name);
  if (values.size() > 1) throw Error(ErrorCode::kInvalidInput, "parameter {} is repeated", name);
  return values.empty() ? std::nullopt : std::optional(std::move(values[0]));
}

std::string RequestTarget::require_text(std::string_view name) const {
  std::optional<std::string> text = find_text(name);
  if (!text) throw Error(ErrorCode::kInvalidInput, "parameter {} is required", name);
  return std::move(*text);
}

uint64_t RequestTarget::get_integer(std::string_view name, uint64_t default_value, uint64_t min_value,
                                    uint64_t max_value) const {
  const std::optional<std::string> text = find_text(name);
  return text ? parse_parameter(name, *text, min_value, max_value) : default_value;
}

double RequestTarget::get_number(std::string_view name, double max_value) const {
  return parse_parameter(name, find_text(name).value_or("0"), 0.0, max_value);
}

bool RequestTarget::get_flag(std::string_view name) const {
  const std::string text = find_text(name).value_or("false");
  if (text == "true" || text == "1") return true;
  if (text == "false" || text == "0") return false;
  throw Error(ErrorCode::kInvalidInput, "parameter {} must be true or false, not '{}'", name, text);
}

RequestTarget parse_request_target(std::string_view text) {
  const auto [path, query] = split_once(text, '?');
  RequestTarget target;
  for (const auto segment : std::views::split(path, '/')) {
    if (!segment.empty())
      target.path_segments.push_back(decode_percent({segment.begin(), segment.end()}, '+'));
  }
  for (const auto parameter : std::views::split(query, '&')) {
    if (parameter.empty()) continue;
    const auto [name, value] = split_once({parameter.begin(), parameter.end()}, '=');
    target.parameters.emplace_back(decode_percent(name, ' '), decode_percent(value, ' '));
  }
  return target;
}

std::string encode_percent(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    if (std::isalnum(byte) != 0 || byte == '-' || byte == '.' || byte == '_') {
      encoded += static_cast<char>(byte);
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  return encoded;
}

std::string format_request_target(const RequestTarget& target) {
  std::string text = target.path_segments.empty() ? "/" : "";
  for (const std::string& segment : target.path_segments) text += '/' + encode_percent(segment);
  char separator = '?';
  for (const auto& [name, value] : target.parameters) {
    text += std::exchange(separator, '&') + encode_percent(name) + '=' + encode_percent(value);
  }
  return text;
}

}  // namespace roundtrip
