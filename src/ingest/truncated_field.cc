#include "ingest/truncated_field.h"

#include <fmt/format.h>
#include <algorithm>
#include <bit>
#include <boost/algorithm/string/predicate.hpp>
#include <string>

#include "ingest/field_text.h"

namespace roundtrip {
namespace {

// With fewer values or shorter IDs, a common size or format may be a coincidence.
constexpr size_t kFixedIdCountMin = 3;
constexpr size_t kFixedIdBytesMin = 4;
constexpr size_t kValueCountMin = 32;
constexpr size_t kMissingBytesMin = 2;
constexpr size_t kAccountCodeBytesMax = 10;
// An integer of fixed size with this many digits is a time or a reference, and no amount.
constexpr size_t kFixedIntegerDigitCountMin = 8;

constexpr size_t kCountryCodeBytes = 2;
constexpr size_t kIbanBytesMin = 15;
constexpr size_t kPrintedIbanBytesMax = 42;
// Codes of one kind, such as VAT numbers, differ in size by up to this much.
constexpr size_t kCodeSizeDifferenceMax = 4;
// With this many codes, a prefix that all of them have is no coincidence.
constexpr uint64_t kFixedPrefixCountMin = 8;

// Each country code of the IBAN registry, followed by the size of its IBANs.
constexpr std::string_view kIbanSizesByCountry =
    "AD24AE23AL28AT20AZ28BA20BE16BG22BH22BI27BR29BY28CH21CR22CY28CZ24DE22DJ27DK18DO28EE20EG29ES24FI18FK18"
    "FO18FR27GB22GE22GI23GL18GR27GT28HR21HU28IE22IL23IQ23IS26IT27JO30KW30KZ20LB28LC32LI21LT20LU20LV21LY25"
    "MC27MD24ME22MK19MN20MR27MT31MU30NI28NL18NO15OM23PK24PL28PS29PT25QA29RO24RS22RU33SA24SC31SD18SE24SI19"
    "SK24SM27SO23ST25SV28TL23TN24TR26UA29VA22VG24XK20";

// The size of the IBANs of the country whose code starts `id`, minus the size of `id` without spaces.
// Nothing if `id` does not start with a country code and a digit.
std::optional<ptrdiff_t> count_missing_iban_characters(std::string_view id) {
  if (id.size() < 3 || !is_digit(id[2])) return std::nullopt;
  for (std::string_view rest = kIbanSizesByCountry; !rest.empty(); rest.remove_prefix(4)) {
    if (is_equal_ignoring_case(rest.substr(0, 2), id.substr(0, 2)))
      return 10 * (rest[2] - '0') + (rest[3] - '0') - (std::ssize(id) - std::ranges::count(id, ' '));
  }
  return std::nullopt;
}

bool starts_like_iban(std::string_view id) {
  return id.size() >= 3 && is_ascii_letter(id[0]) && is_ascii_letter(id[1]) && is_digit(id[2]);
}

// Whether `id` starts like an IBAN, and all `values` of its country are longer.
bool is_shortest_of_country(std::string_view id, std::span<const std::string_view> values) {
  return starts_like_iban(id) && std::ranges::none_of(values, [&](std::string_view value) {
           return is_equal_ignoring_case(value.substr(0, 2), id.substr(0, 2)) && value.size() <= id.size();
         });
}

// For a country without a known size, only another IBAN of that country shows that `id` is complete.
bool could_be_truncated_iban(std::string_view id, std::span<const std::string_view> values) {
  if (const auto missing_count = count_missing_iban_characters(id)) return *missing_count > 0;
  return is_shortest_of_country(id, values);
}

// ISO 7064 MOD 97-10. `iban` has at least four characters, which are letters, digits and spaces.
bool has_valid_check_digits(std::string_view iban) {
  int remainder = 0;
  for (size_t index = 0; index < iban.size(); ++index) {
    const char character = iban[(index + 4) % iban.size()];
    if (is_digit(character)) remainder = (10 * remainder + character - '0') % 97;
    if (is_ascii_letter(character)) remainder = (100 * remainder + (character | ' ') - 'a' + 10) % 97;
  }
  return remainder == 1;
}

bool has_only_iban_characters(std::string_view id) {
  return std::ranges::all_of(
      id, [](char character) { return is_ascii_alphanumeric(character) || character == ' '; });
}

// ISO 9362, as in "DEUTDEFF500".
bool has_bic_form(std::string_view id) {
  // ISO 3166-1, and Kosovo.
  constexpr std::string_view kCountryCodes =
      "AD AE AF AG AI AL AM AO AQ AR AS AT AU AW AX AZ BA BB BD BE BF BG BH BI BJ BL BM BN BO BQ BR BS BT "
      "BV BW BY BZ CA CC CD CF CG CH CI CK CL CM CN CO CR CU CV CW CX CY CZ DE DJ DK DM DO DZ EC EE EG EH "
      "ER ES ET FI FJ FK FM FO FR GA GB GD GE GF GG GH GI GL GM GN GP GQ GR GS GT GU GW GY HK HM HN HR HT "
      "HU ID IE IL IM IN IO IQ IR IS IT JE JM JO JP KE KG KH KI KM KN KP KR KW KY KZ LA LB LC LI LK LR LS "
      "LT LU LV LY MA MC MD ME MF MG MH MK ML MM MN MO MP MQ MR MS MT MU MV MW MX MY MZ NA NC NE NF NG NI "
      "NL NO NP NR NU NZ OM PA PE PF PG PH PK PL PM PN PR PS PT PW PY QA RE RO RS RU RW SA SB SC SD SE SG "
      "SH SI SJ SK SL SM SN SO SR SS ST SV SX SY SZ TC TD TF TG TH TJ TK TL TM TN TO TR TT TV TW TZ UA UG "
      "UM US UY UZ VA VC VE VG VI VN VU WF WS XK YE YT ZA ZM ZW ";
  // The location code follows the country code, and does not start with 0 or 1.
  return (id.size() == 8 || id.size() == 11) && std::ranges::all_of(id.substr(0, 6), is_ascii_letter) &&
         id[6] != '0' && id[6] != '1' &&
         kCountryCodes.find(std::string{static_cast<char>(id[4] & ~' '), static_cast<char>(id[5] & ~' ')}) !=
             std::string_view::npos;
}

bool has_vat_number_size(std::string_view id) {
  // Each country code, followed by a size of its VAT numbers.
  constexpr std::string_view kSizesByCountry =
      "BE12BG11BG12CY11CZ10CZ11CZ12DE11DK10EE11ES11FI10FR13GB11GB14GR11HR13HU10IE10IE11IT13LT11LT14LU10LV13"
      "MT10NL14NO11NO14PL12PT11RO08RO09RO10RO11RO12SE14SI10SK12";
  return boost::icontains(kSizesByCountry,
                          fmt::format("{}{:02}", id.substr(0, kCountryCodeBytes), id.size()));
}

// Whether one of the `sizes` of the codes with `prefix` fits `id`. Bit N of `sizes` stands for N bytes.
bool has_similar_size(std::string_view id, std::string_view prefix, uint64_t sizes) {
  const bool has_same_letter_case =
      std::ranges::all_of(prefix, is_ascii_letter) && (prefix[0] & ' ') == (id[0] & ' ');
  const size_t difference_max = has_same_letter_case ? kCodeSizeDifferenceMax : 0;
  const size_t size_min = id.size() - std::min(id.size(), difference_max);
  return size_min + std::countr_zero(sizes >> size_min) <= id.size() + difference_max;
}

// Replaces each digit with "0". The integer part of a short number counts as one digit.
std::string get_value_format(std::string_view value) {
  if (value.starts_with('-')) value.remove_prefix(1);
  const size_t digit_count = std::min(value.find_first_not_of("0123456789"), value.size());
  if (digit_count > 0 && digit_count < kFixedIntegerDigitCountMin) value.remove_prefix(digit_count - 1);
  std::string format(value);
  std::ranges::replace_if(format, is_digit, '0');
  return format;
}

}  // namespace

bool has_manifest_with_sizes(const InputSpec& spec) {
  return !spec.manifest().empty() && std::ranges::all_of(spec.manifest(), &ManifestEntry::has_size);
}

bool is_truncated_id(std::string_view id, std::span<const std::string_view> values) {
  if (values.size() < kFixedIdCountMin) return false;
  const auto is_iban = [](std::string_view value) { return count_missing_iban_characters(value) == 0; };
  const auto has_same_country = [&](std::string_view value) { return value.starts_with(id.substr(0, 2)); };
  // A column of IBANs may also have some domestic numbers, or named accounts such as "GL2002".
  if (2 * std::ranges::count_if(values, is_iban) > std::ssize(values) &&
      count_missing_iban_characters(id) > 0 && is_shortest_of_country(id, values) &&
      (id.size() > kAccountCodeBytesMax || std::ranges::any_of(values, has_same_country)))
    return true;
  if (!std::ranges::all_of(values, has_digit)) return false;
  if (const auto missing_count = count_missing_iban_characters(id);
      missing_count && std::ranges::all_of(values, is_iban))
    return *missing_count > 0;
  if (std::ranges::any_of(values, is_iban) && std::ranges::all_of(values, starts_like_iban) &&
      could_be_truncated_iban(id, values))
    return true;
  // A word is an account of another kind, unless it starts the other IDs as a country code does.
  if (!has_digit(id) &&
      std::ranges::none_of(values, [&](std::string_view value) { return value.starts_with(id); }))
    return false;
  const auto [shortest, longest] = std::ranges::minmax(values, {}, &std::string_view::size);
  if (shortest.size() == longest.size())
    return id.size() < shortest.size() && shortest.size() >= kFixedIdBytesMin;
  return values.size() >= kValueCountMin && id.size() + kMissingBytesMin <= shortest.size();
}

bool is_truncated_value(std::string_view value, std::span<const std::string_view> values) {
  // An empty value may be a null.
  if (value.empty() || values.size() < kValueCountMin) return false;
  const std::string format = get_value_format(values[0]);
  const std::string start = get_value_format(value);
  return start.size() < format.size() && format.starts_with(start) &&
         std::ranges::all_of(
             values, [&](std::string_view other) { return get_value_format(other) == format; });
}

bool could_start_iban(std::string_view id) {
  if (id.size() <= kCountryCodeBytes) return !id.empty() && std::ranges::all_of(id, is_ascii_letter);
  return count_missing_iban_characters(id) > 0 && (id.size() == 3 || is_digit(id[3])) &&
         id.size() <= kPrintedIbanBytesMax && has_only_iban_characters(id);
}

void IbanEvidence::add_id(std::string_view id) {
  if (id.size() > kPrintedIbanBytesMax || std::ranges::none_of(id, is_ascii_letter) ||
      !has_only_iban_characters(id) || (id.size() > kCountryCodeBytes + 1 && !has_digit(id)))
    return;
  PrefixUsage& usage = usage_by_prefix_[std::string(id.substr(0, kCountryCodeBytes))];
  if (id.size() >= kIbanBytesMin && starts_like_iban(id) && count_missing_iban_characters(id) == 0) {
    ++usage.iban_count;
    usage.has_valid_iban = usage.has_valid_iban || (is_digit(id[3]) && has_valid_check_digits(id));
  } else {
    const auto add_code = [&](CodeUsage& codes) {
      ++codes.code_count;
      codes.repeated_code_sizes |= codes.code_sizes & uint64_t{1} << id.size();
      codes.code_sizes |= uint64_t{1} << id.size();
    };
    add_code(usage.all_codes);
    if (!has_bic_form(id)) add_code(usage.codes_without_bics);
  }
}

// `id` is no BIC, but a file that identifies some parties by BIC may identify another by VAT number.
const IbanEvidence::CodeUsage& IbanEvidence::PrefixUsage::select_codes(std::string_view id) const {
  const bool has_bics = all_codes.code_count > codes_without_bics.code_count;
  return has_bics && has_vat_number_size(id) ? all_codes : codes_without_bics;
}

bool IbanEvidence::has_similar_codes(std::string_view id) const {
  size_t prefix_count = 0;
  for (const auto& [prefix, usage] : usage_by_prefix_) {
    const CodeUsage& codes = usage.select_codes(id);
    if (prefix != id.substr(0, kCountryCodeBytes)) {
      prefix_count += has_similar_size(id, prefix, codes.code_sizes);
    } else if (codes.code_count > 1) {  // `id` itself is one
      const uint64_t other_sizes =
          (codes.code_sizes & ~(uint64_t{1} << id.size())) | codes.repeated_code_sizes;
      // A much shorter code, such as a BIC or a VAT number, is of another kind than an ID as long as an IBAN.
      if (id.size() < kIbanBytesMin || other_sizes >> (id.size() - kCodeSizeDifferenceMax) != 0) return true;
    }
  }
  return prefix_count > 1;
}

bool IbanEvidence::is_truncated_iban(std::string_view id) const {
  bool has_iban = false;
  for (const auto& [prefix, usage] : usage_by_prefix_) {
    const CodeUsage& codes = usage.select_codes(id);
    if (prefix != id.substr(0, kCountryCodeBytes) && codes.code_count < kFixedPrefixCountMin &&
        has_similar_size(id, prefix, codes.code_sizes))
      return false;
    // Masked IBANs have wrong check digits.
    has_iban |= prefix.starts_with(id.substr(0, kCountryCodeBytes))
                    ? usage.has_valid_iban || usage.iban_count >= kFixedIdCountMin
                    : usage.has_valid_iban && id.size() > kAccountCodeBytesMax;
  }
  return has_iban && !has_similar_codes(id);
}

}  // namespace roundtrip
