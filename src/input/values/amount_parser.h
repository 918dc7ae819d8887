// Parses the values of the amount column, and converts them by --exchange-rates. Pure.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "graph/transfers/decimal.h"
#include "ingest/ingest.pb.h"

namespace roundtrip {

// Whether a column or a directory called `name` holds the currency of the amount.
bool is_currency_name(std::string_view name);

// Why `text` is no amount or has two readings, as a phrase that follows it.
std::string describe_bad_amount(std::string_view text);

class AmountParser {
 public:
  // `spec` is valid, and outlives the parser.
  explicit AmountParser(const InputSpec& spec);

  // `plain_amount` is try_parse_plain_decimal(text). With `is_number`, --decimal-separator does not apply.
  std::optional<double> try_parse_value(std::string_view text, const std::optional<Decimal>& plain_amount,
                                        bool is_number) const {
    // Both operands are exact, so the quotient is rounded as try_parse_number rounds.
    if (plain_amount && plain_amount->units < int64_t{1} << 53 && (is_number || decimal_separator_ != ','))
      return static_cast<double>(plain_amount->units) / kPowersOfTen[plain_amount->fraction_digits];
    if (const auto value = try_parse_text(text, is_number)) return *value;
    return std::nullopt;
  }
  // Whether the result may depend on reading the point of `text`, as in "1.500", as a separator of thousands.
  bool is_point_decisive(std::string_view text) const;

  bool has_rates() const { return !rates_.empty(); }
  // 1 without --exchange-rates.
  std::optional<double> find_rate(std::string_view currency) const;
  // Whether --min-amount keeps `amount` times `rate`.
  bool is_amount_kept(double amount, double rate) const;

 private:
  std::optional<double> try_parse_text(std::string_view text, bool is_number) const;

  std::optional<double> min_amount_;
  bool has_ratio_;
  char decimal_separator_;  // NUL if not stated
  boost::unordered_flat_map<std::string_view, double> rates_;
};

}  // namespace roundtrip
