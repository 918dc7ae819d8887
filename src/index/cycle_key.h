// The order of an account's cycles: shortest first, and then by the IDs of the canonical rotation. A cycle's
// key is a string whose byte order is that order. The empty key precedes every cycle.
//
//   key  = length:u8 (size id)*
//   size = u8 below 255, or 255 and then a big-endian u16
#pragma once

#include <compare>
#include <span>
#include <string>
#include <vector>

#include "graph/account.h"

namespace roundtrip {

// `cycle` has indexes into `accounts`.
void append_cycle_key(std::string& key, const AccountList& accounts, std::span<const uint32_t> cycle);

inline unsigned get_key_length(std::string_view key) { return key.empty() ? 0 : as_bytes(key)[0]; }

// Appends the accounts of the cycle. Throws kCorrupt unless `key` is empty or a result of append_cycle_key.
void decode_cycle_key(std::string_view key, AccountList& accounts);

// Compares `cycle` with the cycle whose accounts are `other`, without building a key.
inline std::strong_ordering compare_cycle(const AccountList& accounts, std::span<const uint32_t> cycle,
                                          const AccountList& other) {
  std::strong_ordering order = cycle.size() <=> other.size();
  for (size_t position = 0; std::is_eq(order) && position < cycle.size(); ++position)
    order = accounts[cycle[position]] <=> other[position];
  return order;
}

}  // namespace roundtrip
