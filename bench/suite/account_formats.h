// The ID formats of the bank form. Each maps the 12-digit account numbers of graph_model.h one to one.
#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

#include "digest.h"

enum class IdFormat : uint8_t { kInteger, kIban, kUuid, kHex };

inline constexpr size_t kIdBytesMax = 64;

inline std::optional<IdFormat> try_parse_id_format(std::string_view name) {
  if (name == "integer") return IdFormat::kInteger;
  if (name == "iban") return IdFormat::kIban;
  if (name == "uuid") return IdFormat::kUuid;
  if (name == "hex") return IdFormat::kHex;
  return std::nullopt;
}

// Writes the last `digit_count` digits of `value`, and returns their end.
template <uint64_t kBase>
char* write_digits(uint64_t value, int digit_count, char* output) {
  for (int index = digit_count; index-- > 0; value /= kBase)
    output[index] = "0123456789abcdef"[value % kBase];
  return output + digit_count;
}

// A German IBAN with valid check digits, at one of 10,000 banks.
inline char* write_iban(uint64_t account, char* output) {
  constexpr uint64_t kBankCount = 10'000;
  constexpr uint64_t kCountrySuffix = 131'400;  // "DE00"
  const uint64_t bank_code = 10'000'000 + account % kBankCount * 8'999;
  const uint64_t number = account / kBankCount * 100 + mix_bits(account) % 100;
  const uint64_t remainder = ((bank_code * 10'000'000'000 + number) % 97 * 1'000'000 + kCountrySuffix) % 97;
  *output++ = 'D', *output++ = 'E';
  output = write_digits<10>(98 - remainder, 2, output);
  return write_digits<10>(number, 10, write_digits<10>(bank_code, 8, output));
}

// A version 4 UUID. Its last 40 bits are a bijection of those of `account`.
inline char* write_uuid(uint64_t account, char* output) {
  const uint64_t high = (mix_bits(account) & ~0xF000ULL) | 0x4000;
  const uint64_t low =
      (mix_bits(high) >> 2 | 1ULL << 63) >> 40 << 40 | (account * 0x9E3779B97FULL) << 24 >> 24;
  *(output = write_digits<16>(high >> 32, 8, output)) = '-';
  *(output = write_digits<16>(high >> 16, 4, output + 1)) = '-';
  *(output = write_digits<16>(high, 4, output + 1)) = '-';
  *(output = write_digits<16>(low >> 48, 4, output + 1)) = '-';
  return write_digits<16>(low, 12, output + 1);
}

// Writes at most kIdBytesMax characters, and returns their end.
inline char* write_account(uint64_t account, IdFormat format, char* output) {
  if (format == IdFormat::kInteger) return std::to_chars(output, output + kIdBytesMax, account).ptr;
  if (format == IdFormat::kIban) return write_iban(account, output);
  if (format == IdFormat::kUuid) return write_uuid(account, output);
  for (uint64_t word = 0; word < 4; ++word)
    output = write_digits<16>(mix_bits(account << 2 | word), 16, output);
  return output;
}

inline std::string format_account(uint64_t account, IdFormat format) {
  char text[kIdBytesMax];
  return {text, write_account(account, format, text)};
}
