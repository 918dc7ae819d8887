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

// FNV-1a of the digits of each value. The multiplications for one value depend on each other, so those of
// several are interleaved while their digit counts allow.
template <unsigned kGroupCountMax, size_t kCount>
[[gnu::always_inline]] inline std::array<uint64_t, kCount> hash_digits(std::array<uint64_t, kCount> values) {
  std::array<uint64_t, kCount> states;
  if constexpr (kGroupCountMax > 1) {
    bool has_groups = true;
    for (size_t i = 0; i < kCount; ++i) has_groups = (states[i] = values[i] / kGroupBase) > 0 && has_groups;
    if (has_groups) {
      states = hash_digits<kGroupCountMax - 1>(states);
      for (const auto& characters : kGroupTables.characters) {
        for (size_t i = 0; i < kCount; ++i)
          states[i] = (states[i] ^ characters[values[i] % kGroupBase]) * kFnvPrime;
      }
      return states;
    }
  }
  for (size_t i = 0; i < kCount; ++i) {
    if constexpr (kCount > 1) {
      states[i] = hash_digits<kGroupCountMax, 1>({values[i]})[0];
    } else {
      states[i] = kGroupTables.leading_states[values[i]];
    }
  }
  return states;
}

}  // namespace

void digest_accounts(const AccountList& accounts, Array<uint64_t>& digests) {
  digests.resize(accounts.size());
  for (size_t i = 0; i < digests.size(); i += 2) {
    const std::array pair = {accounts[i], accounts[std::min(i + 1, digests.size() - 1)]};
    if (pair[0].is_integer() && pair[1].is_integer()) {
      std::ranges::transform(hash_digits<7, 2>({pair[0].get_integer(), pair[1].get_integer()}), &digests[i],
                             [](uint64_t x) { return mix_bits(x); });
    } else {
      std::ranges::transform(pair, &digests[i], digest_account);
    }
  }
}

}  // namespace roundtrip
