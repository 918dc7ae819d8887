#include "cli/commands/json_stream.h"

#include <ranges>
#include <utility>

#include "api/protocol/json.h"

namespace roundtrip {

const char* JsonElementWriter::take_separator() { return std::exchange(has_elements_, true) ? ",\n" : "\n"; }

std::string JsonElementWriter::convert_json_lines(std::string_view lines) {
  std::string elements;
  for (const auto line : std::views::split(lines, '\n')) {
    if (!line.empty()) elements.append(take_separator()).append(line.begin(), line.end());
  }
  return elements;
}

std::string JsonElementWriter::convert_csv(std::string_view text) {
  std::string elements;
  for (const char character : text) {
    const bool is_doubled_quote = std::exchange(follows_quote_, character == '"') && !is_quoted_;
    if (character == '"') {
      if (is_doubled_quote) fields_.back() += '"';
      is_quoted_ = !is_quoted_;
    } else if (!is_quoted_ && character == ',') {
      fields_.emplace_back();
    } else if (!is_quoted_ && character == '\n') {
      elements += finish_csv_row();
    } else {
      fields_.back() += character;
    }
  }
  return elements;
}

std::string JsonElementWriter::finish_csv_row() {
  std::vector<std::string> fields = std::exchange(fields_, {""});
  if (keys_.empty()) {
    keys_ = std::move(fields);
    return {};
  }
  Json row;
  for (size_t column = 0; column + 1 < fields.size(); ++column) row[keys_.at(column)] = fields[column];
  row[keys_.back()] = std::stoull(fields.back());
  std::string element = take_separator() + format_json(row);
  element.pop_back();
  return element;
}

}  // namespace roundtrip
