#include "results/accounts/account_digests.h"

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

// The multiplications for one account depend on each other, so those of this many are interleaved.
constexpr size_t kGroupSize = 4;
using AccountGroup = std::array<AccountView, kGroupSize>;

// FNV-1a of accounts that are not integers.
std::array<uint64_t, kGroupSize> hash_texts(const AccountGroup& accounts) {
  std::array<ByteSpan, kGroupSize> texts;
  std::array<uint64_t, kGroupSize> states;
  size_t common_size = SIZE_MAX;
  for (size_t i = 0; i < kGroupSize; ++i) {
    texts[i] = as_bytes(accounts[i].get_non_integer());
    states[i] = kFnvOffsetBasis;
    common_size = std::min(common_size, texts[i].size());
  }
  for (size_t offset = 0; offset < common_size; ++offset) {
    for (size_t i = 0; i < kGroupSize; ++i) states[i] = (states[i] ^ texts[i][offset]) * kFnvPrime;
  }
  for (size_t i = 0; i < kGroupSize; ++i) {
    for (const uint8_t byte : texts[i].subspan(common_size)) states[i] = (states[i] ^ byte) * kFnvPrime;
  }
  return states;
}

}  // namespace

// The last account fills up the last group, whose further digests go into the padding of the result.
Array<uint64_t> digest_accounts(const AccountList& accounts) {
  Array<uint64_t> digests(accounts.size());
  const auto finish_digest = [](uint64_t state) { return mix_bits(state); };
  for (size_t first = 0; first < digests.size(); first += kGroupSize) {
    const auto get_account = [&](size_t offset) {
      return accounts[std::min(first + offset, digests.size() - 1)];
    };
    const AccountGroup group = {get_account(0), get_account(1), get_account(2), get_account(3)};
    const size_t integer_count = std::ranges::count_if(group, &AccountView::is_integer);
    if (integer_count == kGroupSize) {
      std::array<uint64_t, kGroupSize> values;
      std::ranges::transform(group, values.begin(), &AccountView::get_integer);
      std::ranges::transform(hash_digits<7>(values), &digests[first], finish_digest);
    } else if (integer_count == 0) {
      std::ranges::transform(hash_texts(group), &digests[first], finish_digest);
    } else {
      std::ranges::transform(group, &digests[first], digest_account);
    }
  }
  return digests;
}

}  // namespace roundtrip
