#pragma once

#include "graph/account.h"

namespace roundtrip {

// Replaces `digests` with the digest_account (graph/digest.h) of each account.
void digest_accounts(const AccountList& accounts, Array<uint64_t>& digests);

}  // namespace roundtrip
