#include "results/account_digests.h"

#include "graph/digest.h"

namespace roundtrip {
namespace {

constexpr uint64_t kTripleBase = 1000;

// By the value of three decimal digits.
constexpr struct TripleTables {
  constexpr TripleTables() {
    for (unsigned value = 0; value < kTripleBase; ++value) {
      leading_states[value] = kFnvOffsetBasis;
      for (unsigned i = 0, power = 100; power > 0; ++i, power /= 10) {
        characters[i][value] = static_cast<uint8_t>('0' + value / power % 10);
        if (value >= power || power == 1)
          leading_states[value] = (leading_states[value] ^ characters[i][value]) * kFnvPrime;
      }
    }
  }

  std::array<uint64_t, kTripleBase> leading_states{};  // of FNV-1a, after the digits without leading zeros
  std::array<std::array<uint8_t, kTripleBase>, 3> characters{};
} kTripleTables;

// FNV-1a of the digits of each value. The multiplications for one value depend on each other, so those of
// several are interleaved while their digit counts allow.
template <unsigned kTripleCountMax, size_t kCount>
[[gnu::always_inline]] inline std::array<uint64_t, kCount> hash_digits(std::array<uint64_t, kCount> values) {
  std::array<uint64_t, kCount> states;
  if constexpr (kTripleCountMax > 1) {
    bool has_more_digits = true;
    for (size_t i = 0; i < kCount; ++i)
      has_more_digits = (states[i] = values[i] / kTripleBase) > 0 && has_more_digits;
    if (has_more_digits) {
      states = hash_digits<kTripleCountMax - 1>(states);
      for (const auto& characters : kTripleTables.characters) {
        for (size_t i = 0; i < kCount; ++i)
          states[i] = (states[i] ^ characters[values[i] % kTripleBase]) * kFnvPrime;
      }
      return states;
    }
  }
  for (size_t i = 0; i < kCount; ++i) {
    if constexpr (kCount > 1) {
      states[i] = hash_digits<kTripleCountMax, 1>({values[i]})[0];
    } else {
      states[i] = kTripleTables.leading_states[values[i]];
    }
  }
  return states;
}

}  // namespace

// An odd last account is digested twice, into the padding of `digests`.
void digest_accounts(const AccountList& accounts, Array<uint64_t>& digests) {
  digests.resize(accounts.size());
  for (size_t i = 0; i < digests.size(); i += 2) {
    const std::array pair = {accounts[i], accounts[std::min(i + 1, digests.size() - 1)]};
    if (pair[0].is_integer() && pair[1].is_integer()) {
      std::ranges::transform(hash_digits<7, 2>({pair[0].get_integer(), pair[1].get_integer()}), &digests[i],
                             [](uint64_t state) { return mix_bits(state); });
    } else {
      std::ranges::transform(pair, &digests[i], digest_account);
    }
  }
}

}  // namespace roundtrip
