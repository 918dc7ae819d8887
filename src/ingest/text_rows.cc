#include "ingest/text_rows.h"

#include <arrow/csv/parser.h>
#include <arrow/memory_pool.h>

#include <algorithm>

namespace roundtrip {

std::string_view get_first_line(std::string_view text) {
  return {text.begin(), std::ranges::find_if(text, [](char byte) { return byte == '\n' || byte == '\r'; })};
}

size_t find_next_line(std::string_view text) {
  const size_t line_size = get_first_line(text).size();
  return std::min(text.size(), line_size + (text.substr(line_size).starts_with("\r\n") ? 2 : 1));
}

uint64_t count_line_ends(std::string_view text) {
  if (text.empty()) return 0;
  uint64_t count = text.back() == '\n' || text.back() == '\r';
  // A one-byte counter lets the compiler use every vector lane.
  constexpr size_t kChunkBytes = 240;
  for (size_t begin = 0; begin + 1 < text.size(); begin += kChunkBytes) {
    const size_t end = std::min(begin + kChunkBytes, text.size() - 1);
    uint8_t chunk_count = 0;
    for (size_t i = begin; i < end; ++i) {
      chunk_count += (text[i] == '\n') | ((text[i] == '\r') & (text[i + 1] != '\n'));
    }
    count += chunk_count;
  }
  return count;
}

bool is_comment_line(std::string_view line, std::string_view delimiters) {
  if (!line.starts_with('#') && !line.starts_with('%')) return false;
  return line.substr(1).starts_with(' ') || line.find_first_of(delimiters) == std::string_view::npos;
}

bool is_blank_line(std::string_view line, std::string_view delimiters) {
  return std::ranges::all_of(line, [&](char byte) {
    return byte == ' ' || byte == '\t' || delimiters.find(byte) != std::string_view::npos;
  });
}

std::optional<TextRow> try_parse_row(std::string_view text, char delimiter) {
  arrow::csv::ParseOptions options;
  options.delimiter = delimiter;
  options.ignore_empty_lines = false;
  arrow::csv::BlockParser parser(arrow::system_memory_pool(), options, /*num_cols=*/-1, /*first_row=*/-1,
                                 /*max_num_rows=*/1);
  uint32_t size = 0;
  if (!parser.Parse(text, &size).ok() || parser.num_rows() == 0) return std::nullopt;
  TextRow row{.size = size};
  const auto add_field = [&](const uint8_t* data, uint32_t field_size, bool) {
    row.fields.emplace_back(reinterpret_cast<const char*>(data), field_size);
    return arrow::Status::OK();
  };
  return parser.VisitLastRow(add_field).ok() ? std::optional(std::move(row)) : std::nullopt;
}

}  // namespace roundtrip
