#include "input/schema/size_line.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "base/error.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

// With fewer rows, the first may have the two largest IDs by chance.
constexpr uint64_t kBoundedRowCountMin = 16;

SizeLine make_size_line(SizeLine::Kind kind, uint64_t line_number, uint64_t edge_count) {
  SizeLine size_line;
  size_line.set_kind(kind);
  size_line.set_line_number(line_number);
  size_line.set_edge_count(edge_count);
  return size_line;
}

void check_possible_size_line(const SizeLineReport& file) {
  const SizeLine& line = file.size_line();
  // Then the edge count is the only ID above the vertex count, also if rows are missing.
  const bool is_only_large_id = line.bounds_ids() && line.edge_count() > line.vertex_count() + 1 &&
                                file.large_id_count() == (line.has_three_fields() ? 0 : 1) &&
                                file.row_count() > kBoundedRowCountMin;
  if (file.row_count() != line.edge_count() + 1 && !is_only_large_id) return;
  throw Error(ErrorCode::kInvalidInput,
              "{}: line {}: the first row could be a size line, as in Matrix Market, for {} vertices and {} "
              "edges, and {} rows follow it; pass --skip-lines {} if it is and the file is complete, or "
              "--no-header if it is a transfer",
              file.path(), line.line_number(), line.vertex_count(), line.edge_count(), file.row_count() - 1,
              line.line_number());
}

}  // namespace

std::optional<SizeLine> find_stated_size(std::string_view leading_lines, uint64_t skipped_line_count) {
  std::string_view rest = remove_byte_order_mark(leading_lines);
  const std::string_view banner = get_first_line(rest);
  const bool is_matrix_market = banner.starts_with('%') && boost::icontains(banner, "%MatrixMarket");
  const bool is_konect =
      banner.starts_with("% sym ") || banner.starts_with("% asym ") || banner.starts_with("% bip ");
  for (uint64_t line_number = 1; !rest.empty(); ++line_number, rest.remove_prefix(find_next_line(rest))) {
    if (line_number <= skipped_line_count) continue;
    const std::string_view line = get_first_line(rest);
    const TextFields words = split_words(line, " \t,");
    std::optional<uint64_t> count;
    if (is_matrix_market) {
      if (!line.starts_with('%') && words.size() == 3) count = try_parse_unsigned(words[2]);
    } else if (is_konect) {
      if (line_number == 2 && words.size() == 4 && words[0] == "%") count = try_parse_unsigned(words[1]);
    } else if (words.size() == 5 && is_equal_ignoring_case(words[1], "nodes:") &&
               is_equal_ignoring_case(words[3], "edges:")) {
      count = try_parse_unsigned(words[4]);
    }
    if (count)
      return make_size_line(is_matrix_market ? SizeLine::MATRIX_MARKET : SizeLine::COMMENT, line_number,
                            *count);
  }
  return std::nullopt;
}

std::optional<SizeLine> find_possible_size_line(std::span<const TextFields> rows, uint64_t line_number) {
  const TextFields& first = rows[0];
  const auto vertex_count = try_parse_unsigned(trim_spaces(first[0]));
  const auto edge_count = try_parse_unsigned(trim_spaces(first.back()));
  if (!vertex_count || !edge_count || rows.size() < 3 || first.size() > 3 ||
      first[0] != first[first.size() - 2])
    return std::nullopt;
  boost::unordered_flat_set<std::string_view> ids;
  uint64_t id_max = 0;
  bool has_shorter_source = true;
  for (const TextFields& row : rows.subspan(1)) {
    for (const std::string& field : std::span(row).first(2)) {
      const std::string_view id = trim_spaces(field);
      const auto number = try_parse_unsigned(id);
      ids.insert(id);
      id_max = std::max(id_max, number.value_or(UINT64_MAX));
      has_shorter_source &= !number || id.size() > first[0].size();
    }
  }
  const bool could_count_ids =
      ids.size() == *vertex_count || (has_shorter_source && ids.size() < *vertex_count);
  if (id_max > *vertex_count && !could_count_ids) return std::nullopt;
  SizeLine size_line = make_size_line(SizeLine::FIRST_ROW, line_number, *edge_count);
  size_line.set_vertex_count(*vertex_count);
  size_line.set_bounds_ids(id_max <= *vertex_count);
  size_line.set_has_three_fields(first.size() == 3);
  return size_line;
}

void add_size_line_rows(const RowBatch& batch, SizeLineReport& report) {
  report.set_row_count(report.row_count() + batch.size - batch.ignored_rows.size() +
                       batch.malformed_rows.size());
  if (!report.size_line().bounds_ids() || report.large_id_count() > 1) return;
  for (const ColumnRole role : {kSourceColumn, kTargetColumn}) {
    const ColumnValues& values = batch.columns[role];
    for (size_t index = 0; index < batch.size; ++index) {
      const uint64_t id = values.integers.empty()
                              ? try_parse_unsigned(trim_spaces(values.texts[index])).value_or(0)
                              : values.integers[index];
      if (id > report.size_line().vertex_count()) report.set_large_id_count(report.large_id_count() + 1);
    }
  }
}

void check_size_lines(const google::protobuf::RepeatedPtrField<SizeLineReport>& reports,
                      uint64_t input_row_count) {
  std::map<uint32_t, SizeLineReport> files;
  for (const SizeLineReport& report : reports) {
    const auto [entry, is_new] = files.emplace(report.file_index(), report);
    if (is_new) continue;
    SizeLineReport& file = entry->second;
    file.set_row_count(file.row_count() + report.row_count());
    file.set_large_id_count(file.large_id_count() + report.large_id_count());
  }
  // If a file was divided into parts, only the first has the size line, and the others have its rows.
  uint64_t other_row_count = input_row_count;
  for (const auto& [index, file] : files) {
    if (file.size_line().kind() != SizeLine::FIRST_ROW)
      other_row_count -= std::min(other_row_count, file.row_count());
  }
  for (const auto& [index, file] : files) {
    const SizeLine& line = file.size_line();
    if (line.kind() == SizeLine::FIRST_ROW) {
      check_possible_size_line(file);
      continue;
    }
    const bool is_short = file.row_count() < line.edge_count();
    if (is_short ? file.row_count() + other_row_count == line.edge_count()
                 : file.row_count() == line.edge_count() || line.kind() == SizeLine::COMMENT)
      continue;
    throw Error(
        ErrorCode::kInvalidInput,
        "{}: line {}: the size line states {} edges, but the file has {} rows; deliver the {} file, or "
        "pass --skip-lines {} if the size line is wrong",
        file.path(), line.line_number(), line.edge_count(), file.row_count(),
        is_short ? "complete" : "original", line.line_number());
  }
}

}  // namespace roundtrip
