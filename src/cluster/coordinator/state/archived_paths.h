// A long list of input paths is stored beside an archived job's record, so that it stays out of memory.
#pragma once

#include <span>
#include <string>

#include "cluster/records.pb.h"
#include "metadata/key_value_store.h"

namespace roundtrip {

// Moves the input paths out of `archive` and returns their stored form. If they are short, they stay and the
// result is empty.
std::string extract_archived_paths(JobArchive& archive);
// Sets `input.paths()` from the entries under get_paths_prefix. Throws kCorrupt.
void restore_archived_paths(const JobRecord& record, std::span<const KeyValue> entries, InputSpec& input);

}  // namespace roundtrip
