// The terms of the order-independent result digests; all sums are modulo 2^64.
//
//   cycle digest     = sum over cycles of mix_bits(sum of digest_edge over the cycle's edges)
//   component digest = sum over accounts of digest_edge(account, component label)
#pragma once

#include "base/hash.h"
#include "graph/account.h"

namespace roundtrip {

inline constexpr uint64_t kFnvOffsetBasis = 0xCBF29CE484222325;
inline constexpr uint64_t kFnvPrime = 0x100000001B3;

// FNV-1a of the account's text, then mix_bits.
inline uint64_t digest_account(AccountView account) {
  AccountView::DigitBuffer digits;
  uint64_t state = kFnvOffsetBasis;
  for (const uint8_t byte : as_bytes(account.get_text(digits))) state = (state ^ byte) * kFnvPrime;
  return mix_bits(state);
}

inline uint64_t digest_edge(uint64_t source_digest, uint64_t target_digest) {
  return mix_bits(source_digest + 3 * target_digest);
}

}  // namespace roundtrip
