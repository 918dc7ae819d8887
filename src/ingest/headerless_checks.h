// A file without a header states nothing about itself. Its default reading, one transfer per row from column
// 1 to column 2, is taken only if the first rows allow no other. Pure.
//
// Each function throws kInvalidInput, naming the other reading and the options that select one. `rows` are
// the first well-formed rows of the file, at least one.
#pragma once

#include <optional>
#include <span>

#include "ingest/columns.h"
#include "ingest/text_rows.h"

namespace roundtrip {

// Another delimiter occurs in an endpoint of every row. `rows` were split without regard to quotes.
void check_delimiter_separates_ids(std::span<const TextFields> rows, char delimiter,
                                   const ColumnIndices& columns);

// The first row holds the vertex count and the edge count. `row_count` is that of the file, if it is known.
void check_no_size_line(std::span<const TextFields> rows, std::optional<uint64_t> row_count,
                        uint64_t line_number);

// Columns 1 and 2 hold different kinds of value, or two other columns could as well be the endpoints.
void check_leading_columns_are_endpoints(std::span<const TextFields> rows);

}  // namespace roundtrip
