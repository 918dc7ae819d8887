#include "ingest/field_text.h"

#include <arrow/util/value_parsing.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>

namespace roundtrip {
namespace {

template <class T>
std::optional<T> try_parse_whole(std::string_view text) {
  T value;
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value);
  return result.ec == std::errc() && result.ptr == end ? std::optional(value) : std::nullopt;
}

}  // namespace

std::string quote_excerpt(std::string_view text) {
  constexpr size_t kExcerptBytesMax = 100;
  return fmt::format("{:?}{}", text.substr(0, kExcerptBytesMax), text.size() > kExcerptBytesMax ? "..." : "");
}

std::optional<uint64_t> try_parse_unsigned(std::string_view text) { return try_parse_whole<uint64_t>(text); }

std::optional<double> try_parse_number(std::string_view text) {
  const auto value =
      try_parse_whole<double>(text.substr(text.starts_with('+') && !text.starts_with("+-") ? 1 : 0));
  return value && std::isfinite(*value) ? value : std::nullopt;
}

std::optional<TimeValue> try_parse_time(std::string_view text) {
  int64_t nanoseconds = 0;
  if (arrow::internal::ParseTimestampISO8601(text.data(), text.size(), arrow::TimeUnit::NANO, &nanoseconds)) {
    return TimeValue{true, static_cast<long double>(nanoseconds)};
  }
  if (const auto integer = try_parse_whole<int64_t>(text))
    return TimeValue{false, static_cast<long double>(*integer)};
  if (const auto number = try_parse_number(text)) return TimeValue{false, *number};
  return std::nullopt;
}

}  // namespace roundtrip
