// A file without a header states nothing about itself. Its default reading, one transfer per row from column
// 1 to column 2, is taken only if the first rows allow no other. Pure.
//
// Each function throws kInvalidInput, naming the other reading and the options that select one. `rows` are
// the first well-formed rows of the file, at least one.
#pragma once

#include <span>

#include "input/schema/columns.h"
#include "input/text/text_rows.h"

namespace roundtrip {

// Another delimiter occurs in an endpoint of every row. `rows` were split without regard to quotes.
void check_delimiter_separates_ids(std::span<const TextFields> rows, char delimiter,
                                   const ColumnIndices& columns);

// Columns 1 and 2 hold different kinds of value, or two other columns could as well be the endpoints.
void check_leading_columns_are_endpoints(std::span<const TextFields> rows);

// Words that may be prose select `columns`, but those share no more values than columns 1 and 2.
void check_named_columns_are_endpoints(std::span<const TextFields> rows, const ColumnIndices& columns);

}  // namespace roundtrip
