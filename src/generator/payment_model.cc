#include "generator/payment_model.h"

#include <algorithm>

#include "base/hash.h"

namespace roundtrip {
namespace {

constexpr uint64_t kHour = 3600;
constexpr uint64_t kDay = 24 * kHour;
constexpr uint64_t kPeriodSeconds = 35 * kDay;
constexpr int64_t kFirstUnixSeconds = 1'796'083'200;  // 2026-12-01T00:00:00Z
constexpr uint64_t kPersonsPerPart = 25'000;
constexpr uint64_t kFirmsPerPart = 1'000;
constexpr uint64_t kPartsPerRegion = 20;
constexpr uint64_t kIdsPerPart = 1'000'000;

// The order of the draws defines the output, whose answers are recorded. So no expression has two draws
// whose order the language leaves open.
class PartModel {
 public:
  PartModel(const PaymentModelOptions& options, uint32_t part)
      : part_(part),
        part_count_(options.part_count),
        state_(mix_bits(part_ + 1 + ((options.seed - 1) << 32))) {}

  PaymentPart draw_part() && {
    for (uint64_t index = 0; index < kPersonsPerPart; ++index) add_person(part_ * kPersonsPerPart + index);
    for (uint64_t index = 0; index < 10 * kFirmsPerPart; ++index) add_trade();
    add_ring(3 + part_ % 8);
    return std::move(result_);
  }

 private:
  struct Draft {
    uint64_t source;
    uint64_t target;
    uint64_t seconds;  // since the start of the period
    uint64_t cents;
  };

  static uint64_t get_person_account(uint64_t person) { return 2 * person; }

  uint64_t draw_bits() { return mix_bits(state_ += 0x9E3779B97F4A7C15); }
  uint64_t draw_below(uint64_t bound) { return select_bucket(draw_bits(), bound); }
  uint64_t draw_person() { return get_person_account(draw_below(part_count_ * kPersonsPerPart)); }

  // Roughly log-normal: `typical_cents` times eight uniform factors between 0.5 and 1.6.
  uint64_t draw_cents(uint64_t typical_cents) {
    uint64_t cents = typical_cents;
    for (int index = 0; index < 8; ++index) cents = cents * (500 + draw_below(1100)) / 1000;
    return std::max<uint64_t>(cents, 1);
  }

  // Firm sizes follow a power law. Three keys in four select a firm of this part's region.
  uint64_t select_firm(uint64_t key) const {
    const uint64_t fraction = mix_bits(key);
    const uint64_t square = select_bucket(fraction, fraction);
    const bool is_regional = fraction % 4 != 0;
    const uint64_t first_part = is_regional ? part_ / kPartsPerRegion * kPartsPerRegion : 0;
    const uint64_t end_part = is_regional ? std::min(first_part + kPartsPerRegion, part_count_) : part_count_;
    const uint64_t firm =
        select_bucket(select_bucket(square, square), (end_part - first_part) * kFirmsPerPart);
    return 2 * (first_part * kFirmsPerPart + firm) + 1;
  }

  void add_payment(const Draft& draft) {
    if (draft.seconds >= kPeriodSeconds) return;
    result_.payments.push_back({(part_ + 1) * kIdsPerPart + result_.payments.size(), draft.source,
                                draft.target, kFirstUnixSeconds + static_cast<int64_t>(draft.seconds),
                                draft.cents});
  }
  void add_repayment(const Draft& original, uint64_t delay_seconds) {
    add_payment({original.target, original.source, original.seconds + delay_seconds, original.cents});
  }

  void add_person(uint64_t person) {
    const uint64_t account = get_person_account(person);
    const uint64_t firm_key = mix_bits(person + 77);
    if (draw_below(10) < 7) add_salaries(select_firm(firm_key), account);
    for (uint64_t count = draw_below(31); count > 0; --count) add_purchase(account, firm_key);
    for (uint64_t count = draw_below(5); count > 0; --count) add_loan(person);
    if (draw_below(3) == 0) add_rents(account);
  }

  void add_salaries(uint64_t employer, uint64_t employee) {
    const uint64_t cents = draw_cents(260'000);
    for (const uint64_t day : {0, 30})
      add_payment({employer, employee, (mix_bits(employer) % 28 + day) * kDay, cents});
  }

  // A customer prefers the first few of 12 firms.
  void add_purchase(uint64_t customer, uint64_t firm_key) {
    const Draft purchase{customer, select_firm(firm_key + 1 + draw_below(1 + draw_below(12))),
                         draw_below(kPeriodSeconds), draw_cents(3'000)};
    add_payment(purchase);
    if (draw_below(70) == 0) add_repayment(purchase, kDay + draw_below(9 * kDay));
  }

  // Seven loans in eight stay in a group of eight friends.
  void add_loan(uint64_t person) {
    const uint64_t borrower =
        draw_below(8) != 0 ? get_person_account(person ^ (1 + draw_below(7))) : draw_person();
    const Draft loan{get_person_account(person), borrower, draw_below(kPeriodSeconds), draw_cents(5'000)};
    add_payment(loan);
    if (draw_below(3) == 0) add_repayment(loan, kHour + draw_below(7 * kDay));
  }

  void add_rents(uint64_t tenant) {
    const uint64_t landlord = draw_person() / 32 * 32;
    const uint64_t cents = draw_cents(90'000);
    for (const uint64_t day : {1, 31})
      add_payment({tenant, landlord, day * kDay + draw_below(2 * kDay), cents});
  }

  // A firm has six suppliers.
  void add_trade() {
    const uint64_t payer = select_firm(draw_bits());
    add_payment({payer, select_firm(mix_bits(payer) + draw_below(6)), draw_below(kPeriodSeconds),
                 draw_cents(400'000)});
  }

  // Every third ring passes through a firm.
  void add_ring(uint64_t length) {
    const uint64_t first_account = draw_person();
    Draft hop{first_account, first_account, draw_below(25 * kDay), draw_cents(1'000'000)};
    for (uint64_t hop_number = 1; hop_number <= length; ++hop_number) {
      uint64_t target = first_account;
      if (hop_number < length)
        target = hop_number == 1 && part_ % 3 == 0 ? select_firm(draw_bits()) : draw_person();
      hop = {hop.target, target, hop.seconds + 2 * kHour + draw_below(18 * kHour),
             hop.cents * (960 + draw_below(30)) / 1000};
      add_payment(hop);
      result_.ring_accounts.push_back(hop.source);
    }
  }

  uint64_t part_;
  uint64_t part_count_;
  uint64_t state_;
  PaymentPart result_;
};

}  // namespace

PaymentPart draw_payment_part(const PaymentModelOptions& options, uint32_t part) {
  return PartModel(options, part).draw_part();
}

uint64_t get_account_number(uint64_t account) {
  constexpr uint64_t kMask = (uint64_t{1} << 39) - 1;
  uint64_t bits = (account + 1) * 0x5851F42D4D & kMask;
  bits = (bits ^ (bits >> 19)) * 0x2545F4914F & kMask;
  return 100'000'000'000 + (bits ^ (bits >> 20));
}

}  // namespace roundtrip
