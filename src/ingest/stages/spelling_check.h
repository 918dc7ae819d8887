// Finds two accounts that are probably one, because their IDs have the same normalized form, or such a pair
// of an account and an excluded account. See journal/account-ids.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "graph/account.h"
#include "ingest/stages/tasks.h"
#include "input/checks/ids/column_forms.h"

namespace roundtrip {

// One run of route_spellings and compare_spellings. By default it compares the normalized forms.
struct IdComparison {
  uint32_t ignored_features = 0;  // as in IngestParameters
  std::optional<LabelledPart> labelled_part = std::nullopt;
};

// The comparisons that the enabled checks need. `input` is the sum of the read stage. `spelling_features` is
// the union of find_spelling_features; if it is absent, the result has every comparison that may be needed.
std::vector<IdComparison> list_id_comparisons(const IngestTaskResult& input, const InputSpec& spec,
                                              std::optional<uint32_t> spelling_features);

// A set of flags. Their union over all accounts, excluded ones too, shows whether two could be spellings of
// one.
uint32_t find_spelling_features(AccountView account);

// Reads the accounts of one shard from input 0, and writes each to the shard of its normalized form. Task 0
// adds the excluded accounts, unless the parameters have `ignored_id_features` or a `labelled_part`.
IngestTaskResult route_spellings(TaskContext& context, const IngestParameters& parameters);

// Returns the conflict with the least hash, if there is any. The least of all shards does not depend on their
// number.
IngestTaskResult compare_spellings(TaskContext& context, const IngestParameters& parameters);

// Throws kInvalidInput if `results`, those of compare_spellings, show accounts that could be the same ones.
void check_no_id_conflict(std::span<const IngestTaskResult> results, const IdComparison& comparison,
                          uint64_t account_count);

}  // namespace roundtrip
