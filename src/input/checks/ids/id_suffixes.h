// Finds a suffix that a whole endpoint column has, such as a line end in an unknown notation: "\x0d",
// "&#13;". The ending of an ID is its last punctuation character with the ASCII letters and digits that
// follow. The usual separators of a qualifier, as in "1000-01" and "ann@bank.com", start no ending. Pure.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "ingest/stages/tasks.pb.h"
#include "input/checks/ids/id_labels.h"

namespace roundtrip {

// `id` is not empty, and is no missing-value marker.
void count_id_ending(std::string_view id, EndingCounts& counts);
// Both are counts of one column.
void add_ending_counts(EndingCounts& sum, const EndingCounts& part);

// `counts` are those of a whole column.
void summarize_endings(const EndingCounts& counts, bool is_target, EndingSummary& summary);
void add_ending_summary(EndingSummary& sum, const EndingSummary& part);

// The endings that a column has in nearly all IDs, if no column of the other endpoint does, or if another
// column has them in no ID and none mixes them. The escape of a control character needs no condition. Sorted.
std::vector<std::string> list_conflicting_endings(const EndingSummary& summary);

// The normalized form of `id`, with IdLabelKind::kNone. If its `parameters.labelled_part` has one of
// `parameters.id_endings`, the forms without each suffix that includes this ending follow.
std::vector<UnlabelledId> list_suffix_forms(std::string_view id, const IngestParameters& parameters);

}  // namespace roundtrip
