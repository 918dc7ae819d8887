// Seeded payments of 35 days: salaries, purchases with refunds, loans between friends, rent, and trade
// between firms. Each part also has one planted ring of 3 to 10 accounts, in which each hop takes 2 to 20
// hours and loses 1 to 4% of the amount. A part is a pure function of the options and its index, in integer
// arithmetic, so any machine can produce any share.
#pragma once

#include <cstdint>
#include <vector>

namespace roundtrip {

// The mean over many parts is about 2% lower.
inline constexpr uint64_t kPaymentsPerPart = 500'000;

struct PaymentModelOptions {
  uint64_t seed = 1;
  uint32_t part_count = 2;
};

struct Payment {
  uint64_t id;
  // Persons are even and firms odd. Both are below 50,000 times the part count.
  uint64_t source;
  uint64_t target;
  int64_t unix_seconds;
  uint64_t cents;
};

struct PaymentPart {
  std::vector<Payment> payments;
  std::vector<uint64_t> ring_accounts;  // from the source of the ring's first payment
};

PaymentPart draw_payment_part(const PaymentModelOptions& options, uint32_t part);

// Maps the accounts one to one onto sparse numbers of 12 digits, which reveal no region.
uint64_t get_account_number(uint64_t account);

}  // namespace roundtrip
