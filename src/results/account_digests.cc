#include "results/account_digests.h"

#include "graph/digest.h"

// Highway compiles this file once for each instruction set and selects one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "results/account_digests.cc"
#include <hwy/foreach_target.h>

#include "results/mix_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {

// An integer is divided into three groups of decimal digits. A group divided by 10^6 is held as a fixed-point
// number: its integer part is the next digit, and its fraction times 10 has the following ones. Rounding the
// scale up adds less than 10^7 units, and the last digit is worth over 10^11.
constexpr unsigned kGroupDigitCount = 7;
constexpr uint64_t kGroupBase = 10'000'000;
constexpr int kFractionBits = 57;
constexpr uint64_t kGroupScale = (uint64_t{1} << kFractionBits) / (kGroupBase / 10) + 1;
// Whole vectors of every width, and enough of them to hide the latency of the multiplications.
constexpr size_t kChunkSize = 256;

using DigitGroups = std::array<std::array<uint64_t, kChunkSize>, 3>;  // the most significant first

// Replaces the last group of each integer with its digest.
void digest_digit_groups(DigitGroups& groups, size_t first_group, size_t count) {
  const simd::ScalableTag<uint64_t> tag;
  const auto fraction_mask = simd::Set(tag, (uint64_t{1} << kFractionBits) - 1);
  for (size_t first = 0; first < count; first += simd::Lanes(tag)) {
    auto state = simd::Set(tag, kFnvOffsetBasis);
    auto seen_digits = simd::Zero(tag);  // zero during the leading zeros
    for (size_t group = first_group; group < groups.size(); ++group) {
      auto value = simd::Mul(simd::LoadU(tag, &groups[group][first]), simd::Set(tag, kGroupScale));
      for (unsigned position = 1; position <= kGroupDigitCount; ++position) {
        const auto digit = simd::ShiftRight<kFractionBits>(value);
        const auto character = simd::Or(digit, simd::Set(tag, '0'));
        const bool is_last = group + 1 == groups.size() && position == kGroupDigitCount;
        seen_digits = simd::Or(seen_digits, is_last ? character : digit);
        state = simd::IfThenElse(simd::Eq(seen_digits, simd::Zero(tag)), state,
                                 simd::Mul(simd::Xor(state, character), simd::Set(tag, kFnvPrime)));
        value = simd::And(value, fraction_mask);
        value = simd::Add(simd::ShiftLeft<3>(value), simd::Add(value, value));
      }
    }
    simd::StoreU(mix_lanes(tag, state), tag, &groups.back()[first]);
  }
}

void digest_accounts_by_lanes(const AccountList& accounts, uint64_t* digests) {
  DigitGroups groups{};
  for (size_t first = 0; first < accounts.size(); first += kChunkSize) {
    const size_t count = std::min(kChunkSize, accounts.size() - first);
    uint64_t integer_max = 0;
    size_t integer_count = 0;
    for (size_t i = 0; i < count; ++i) {
      const AccountView account = accounts[first + i];
      const uint64_t integer = account.is_integer() ? account.get_integer() : 0;
      groups[0][i] = integer / kGroupBase / kGroupBase;
      groups[1][i] = integer / kGroupBase - groups[0][i] * kGroupBase;
      groups[2][i] = integer % kGroupBase;
      integer_max = std::max(integer_max, integer);
      integer_count += account.is_integer();
    }
    const size_t zero_group_count = (integer_max < kGroupBase) + (integer_max < kGroupBase * kGroupBase);
    if (integer_count > 0) digest_digit_groups(groups, zero_group_count, count);
    std::copy_n(groups.back().data(), count, digests + first);
    for (size_t i = first; integer_count < count && i < first + count; ++i) {
      if (!accounts[i].is_integer()) digests[i] = digest_account(accounts[i]);
    }
  }
}

}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(digest_accounts_by_lanes);

void digest_accounts(const AccountList& accounts, Array<uint64_t>& digests) {
  digests.resize(accounts.size());
  HWY_DYNAMIC_DISPATCH(digest_accounts_by_lanes)(accounts, digests.data());
}

}  // namespace roundtrip
#endif
