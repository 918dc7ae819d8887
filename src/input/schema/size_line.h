// A line that states the number of rows is compared with the count over all splits of its file. Pure.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "input/schema/row_reader.h"
#include "input/schema/size_line.pb.h"
#include "input/text/text_rows.h"

namespace roundtrip {

// The size line of a Matrix Market file, or a comment as SNAP and KONECT write it, among the `leading_lines`
// above the data. The first `skipped_line_count` lines do not count.
std::optional<SizeLine> find_stated_size(std::string_view leading_lines, uint64_t skipped_line_count);

// Whether the first of `rows`, in a file without a header, could hold the vertex count and the edge count.
std::optional<SizeLine> find_possible_size_line(std::span<const TextFields> rows, uint64_t line_number);

void add_size_line_rows(const RowBatch& batch, SizeLineReport& report);

// Throws kInvalidInput if a file contradicts its size line, or confirms a possible one. `reports` are those
// of all splits, and `input_row_count` is that of all files.
void check_size_lines(const google::protobuf::RepeatedPtrField<SizeLineReport>& reports,
                      uint64_t input_row_count);

}  // namespace roundtrip
