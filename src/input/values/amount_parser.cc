#include "input/values/amount_parser.h"

#include <fmt/format.h>

#include <cmath>

#include "input/values/column_names.h"
#include "input/values/field_text.h"
#include "input/values/transfer_options.h"

namespace roundtrip {

bool is_currency_name(std::string_view name) {
  constexpr std::string_view kNames[] = {
      "currency",         "ccy",        "currencycode",       "amountcurrency", "paymentcurrency",
      "transfercurrency", "txcurrency", "transactioncurrency"};
  return std::ranges::count(kNames, normalize_column_name(name)) > 0;
}

std::string describe_bad_amount(std::string_view text) {
  const auto with_point = try_parse_amount(text, '.');
  const auto with_comma = try_parse_amount(text, ',');
  if (with_point && with_comma) {
    return fmt::format(
        "is ambiguous; pass --decimal-separator , to read it as {}, or --decimal-separator . for {}",
        *with_comma, *with_point);
  }
  if (with_point || with_comma)
    return fmt::format("needs --decimal-separator {} to be a number", with_point ? '.' : ',');
  return "is not a decimal number such as 1234.50, which --min-amount and the hop ratios require";
}

AmountParser::AmountParser(const InputSpec& spec)
    : min_amount_(try_parse_number(spec.min_amount())),
      has_ratio_(has_hop_ratio(spec)),
      decimal_separator_(spec.decimal_separator()[0]) {
  for (const ExchangeRate& entry : spec.exchange_rates()) rates_.emplace(entry.currency(), entry.rate());
}

std::optional<double> AmountParser::try_parse_text(std::string_view text, bool is_number) const {
  return is_number || decimal_separator_ == '\0' ? try_parse_number(text)
                                                 : try_parse_amount(text, decimal_separator_);
}

bool AmountParser::is_point_decisive(std::string_view text) const {
  if ((!min_amount_ && !has_ratio_) || text.find('.') == std::string_view::npos) return false;
  const auto with_point = try_parse_number(text);
  const auto with_comma = try_parse_amount(text, ',');
  if (!with_point || !with_comma) return false;
  return has_ratio_ || has_rates() || is_amount_kept(*with_point, 1) != is_amount_kept(*with_comma, 1);
}

std::optional<double> AmountParser::find_rate(std::string_view currency) const {
  if (rates_.empty()) return 1;
  const auto entry = rates_.find(currency);
  return entry == rates_.end() ? std::nullopt : std::optional(entry->second);
}

bool AmountParser::is_amount_kept(double amount, double rate) const {
  // In double precision, 4.35 times 100 is below 435.
  constexpr double kProductTolerance = 1e-14;
  return !min_amount_ ||
         amount * rate >= *min_amount_ - (rate == 1 ? 0 : std::abs(*min_amount_) * kProductTolerance);
}

}  // namespace roundtrip
