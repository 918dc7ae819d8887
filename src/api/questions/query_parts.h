// The parts that answer a question about accounts, on the nodes that store the segments.
#pragma once

#include "api/bulk/part.pb.h"
#include "storage/blob_access.h"

namespace roundtrip {

// PART_SELECT_CYCLES: the matching cycles from `start` on, as the records of a CyclePage. The result has a
// continuation if those exceed `bytes_max`.
PartResult select_first_cycles(BlobSource& blobs, const PartRequest& request);

// PART_LIST_CYCLES: the rows of the matching cycles from `start` on, in the order of the blocks. It continues
// likewise.
PartResult list_matching_cycles(BlobSource& blobs, const PartRequest& request);

// PART_COUNT_ACCOUNTS: the rows of the accounts whose hash is in [hash_first, hash_last]. The result has a
// lower `hash_last` if those need more than `bytes_max` of memory.
PartResult count_account_cycles(BlobSource& blobs, const PartRequest& request);

}  // namespace roundtrip
