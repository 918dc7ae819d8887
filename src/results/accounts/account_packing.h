// A compact encoding of a list of accounts, for segment blocks and for answers to account queries. The IDs of
// a bank have few forms, so IDs of one length are a group, which stores their common characters once and each
// hexadecimal digit in four bits. The encoding is lossless for any IDs.
//
//   list    = count:varint 0xFF group_count:varint [group_index:u8 * count] group*
//           | the bytes of AccountList::append_encoded
//                                   the indexes are present if there are several groups
//   group   = 0:varint AccountList  its integer accounts, as AccountList::append_encoded writes them
//           | length:varint letter:u8 run* record*
//                                   the runs cover the length, and `letter` is the digit 10: 'a' or 'A'
//   run     = varint(4 * size) character*size       common to all IDs of the group
//           | varint(4 * size + 1)                  digits
//           | varint(4 * size + 2)                  other characters
//   record  = one ID: with n digits and h = ceil(n / 2), h bytes, of which byte i has digit i in its low half
//             and digit h + i, if any, in its high half; then the other characters
#pragma once

#include "graph/account.h"

namespace roundtrip {

void pack_accounts(const AccountList& accounts, Buffer& buffer);

// Appends to `accounts`. Throws kCorrupt.
void unpack_accounts(ByteReader& reader, AccountList& accounts);

}  // namespace roundtrip
