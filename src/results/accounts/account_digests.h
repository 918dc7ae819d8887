#pragma once

#include "graph/account.h"

namespace roundtrip {

// Returns the digest_account (graph/digest.h) of each account.
Array<uint64_t> digest_accounts(const AccountList& accounts);

}  // namespace roundtrip
