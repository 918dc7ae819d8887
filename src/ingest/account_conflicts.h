// Finds two accounts that are probably one, because their IDs have the same normalized form.
#pragma once

#include "exchange/worker_context.h"
#include "ingest/account_dictionary.h"
#include "ingest/ingest.pb.h"

namespace roundtrip {

// Collective. Unless `spec` has `ids`, throws kInvalidInput on every worker if two accounts of the group's
// dictionaries conflict, or one of them and an excluded account. The pair named does not depend on the worker
// count. Needs 8 bytes per account, which AccountDictionary::get_peak_memory_bytes covers.
void check_account_spellings(WorkerContext& context, const InputSpec& spec,
                             const AccountDictionary& accounts);

}  // namespace roundtrip
