// A file without a header is read from columns 1 and 2, unless an option selects its endpoints. That
// default holds only if no other file of the input contradicts it. Likewise, a line that --skip-lines drops
// is a header or a title, and no transfer, only if the other files start alike.
#pragma once

#include <span>
#include <string>

#include "input/schema/column_choice.pb.h"
#include "input/schema/columns.h"

namespace roundtrip {

// Ends the error for a transfer that --skip-lines would drop.
std::string format_skipped_line_remedy();

// `names` is empty for a file without a header.
ColumnChoice make_column_choice(const InputSpec& spec, const std::string& path,
                                std::span<const std::string> names, size_t column_count,
                                const ColumnIndices& columns);

// Adds `choice` unless `choices` has the same one for another path.
void add_column_choice(ColumnChoices& choices, const ColumnChoice& choice);

// Throws kInvalidInput, naming both files, if a file contradicts the default choice or the skipped line of
// another.
void check_column_agreement(const ColumnChoices& choices);

}  // namespace roundtrip
