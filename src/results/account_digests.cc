#include "results/account_digests.h"

#include "graph/digest.h"

namespace roundtrip {
namespace {

constexpr uint64_t kGroupBase = 1000;

// By the value of a group of three decimal digits.
constexpr struct GroupTables {
  constexpr GroupTables() {
    for (unsigned value = 0; value < kGroupBase; ++value) {
      leading_states[value] = kFnvOffsetBasis;
      for (unsigned i = 0, power = 100; power > 0; ++i, power /= 10) {
        characters[i][value] = static_cast<uint8_t>('0' + value / power % 10);
        if (value >= power || power == 1)
          leading_states[value] = (leading_states[value] ^ characters[i][value]) * kFnvPrime;
      }
    }
  }

  std::array<uint64_t, kGroupBase> leading_states{};  // of FNV-1a, after the digits without leading zeros
  std::array<std::array<uint8_t, kGroupBase>, 3> characters{};
} kGroupTables;

// FNV-1a of the digits of `value`.
template <unsigned kGroupCountMax = 7>
[[gnu::always_inline]] inline uint64_t hash_digits(uint64_t value) {
  if constexpr (kGroupCountMax > 1) {
    if (value >= kGroupBase) {
      uint64_t state = hash_digits<kGroupCountMax - 1>(value / kGroupBase);
      for (const auto& characters : kGroupTables.characters)
        state = (state ^ characters[value % kGroupBase]) * kFnvPrime;
      return state;
    }
  }
  return kGroupTables.leading_states[value];
}

}  // namespace

void digest_accounts(const AccountList& accounts, Array<uint64_t>& digests) {
  digests.resize(accounts.size());
  for (size_t index = 0; uint64_t& digest : digests) {
    const AccountView account = accounts[index++];
    digest = account.is_integer() ? mix_bits(hash_digits(account.get_integer())) : digest_account(account);
  }
}

}  // namespace roundtrip
