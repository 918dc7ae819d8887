// A file whose endpoints are neither named nor selected by an option is read from columns 1 and 2. That
// default holds only if no other file of the input contradicts it. Likewise, a line that --skip-lines drops
// is a header or a title, and no transfer, only if the other files start alike.
#pragma once

#include <span>
#include <string>

#include "ingest/column_choice.pb.h"
#include "ingest/columns.h"

namespace roundtrip {

inline constexpr std::string_view kSkippedLineRemedy =
    "omit the option and remove the unwanted lines from the files that have them, or pass --ids exact if "
    "that "
    "line is no transfer";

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
