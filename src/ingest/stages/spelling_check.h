// Finds two accounts that are probably one, because their IDs have the same normalized form, or such a pair
// of an account and an excluded account. See journal/account-ids.md.
#pragma once

#include <span>

#include "graph/account.h"
#include "ingest/column_forms.h"
#include "ingest/stages/tasks.h"

namespace roundtrip {

// Columns in different forms are refused if at least this many pairs of accounts differ only in that form.
inline constexpr uint32_t kFormConflictCountMin = 2;

// A set of flags. is_spelling_conflict_possible takes their union over all accounts, excluded ones too.
uint32_t find_spelling_features(AccountView account);
// False if all IDs are printable ASCII in one letter case, without quoting or a separator.
bool is_spelling_conflict_possible(uint32_t features);

// Reads the accounts of one shard from input 0, and writes each to the shard of its normalized form. Task 0
// adds the excluded accounts, unless the parameters have `ignored_id_features` or a `labelled_part`.
IngestTaskResult route_spellings(TaskContext& context, const IngestParameters& parameters);

// Returns the conflict with the least hash, if there is any. The least of all shards does not depend on their
// number.
IngestTaskResult compare_spellings(TaskContext& context, const IngestParameters& parameters);

// Throws kInvalidInput if the accounts with and without a label in `part` could be the same ones. `results`
// are those of compare_spellings.
void check_no_label_conflict(std::span<const IngestTaskResult> results, const LabelledPart& part,
                             uint64_t account_count);

}  // namespace roundtrip
