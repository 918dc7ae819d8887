#include "input/values/transfer_options.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "graph/transfers/decimal.h"
#include "input/input_spec.h"
#include "input/text/text_rows.h"
#include "input/values/field_text.h"
#include "input/values/time_parser.h"

namespace roundtrip {
namespace {

// The rates are part of the job's metadata record.
constexpr int kExchangeRateCountMax = 2000;
constexpr size_t kCurrencyBytesMax = 64;

std::optional<TimeDuration> parse_duration_option(std::string_view option, const std::string& text) {
  const auto duration = try_parse_duration(text);
  if (!duration && !text.empty()) {
    throw Error(
        ErrorCode::kInvalidInput,
        "{} {} is not a duration; pass one such as 90s, 30m, 48h or 5d, or a number without a unit for "
        "a numeric time column",
        option, quote_excerpt(text));
  }
  return duration;
}

std::optional<double> parse_ratio_option(std::string_view option, const std::string& text, bool allows_zero) {
  const auto ratio = try_parse_number(text);
  if (!text.empty() && !(allows_zero ? ratio >= 0 : ratio > 0)) {
    throw Error(ErrorCode::kInvalidInput, "{} {} is not a positive decimal number such as 0.9", option,
                quote_excerpt(text));
  }
  return ratio;
}

void validate_time_order(const TimeOrderOptions& options) {
  const auto span = parse_duration_option("--max-span", options.max_span());
  const auto gap = parse_duration_option("--max-hop-gap", options.max_hop_gap());
  if (span && gap && span->has_unit != gap->has_unit) {
    throw Error(
        ErrorCode::kInvalidInput,
        "--max-span {} and --max-hop-gap {} must both have a unit, for calendar times, or both be plain "
        "numbers, for a numeric time column",
        options.max_span(), options.max_hop_gap());
  }
  const auto min_ratio = parse_ratio_option("--min-hop-ratio", options.min_hop_ratio(), /*allows_zero=*/true);
  const auto max_ratio =
      parse_ratio_option("--max-hop-ratio", options.max_hop_ratio(), /*allows_zero=*/false);
  if (min_ratio && max_ratio && *min_ratio > *max_ratio) {
    throw Error(ErrorCode::kInvalidInput, "--min-hop-ratio {} is greater than --max-hop-ratio {}",
                options.min_hop_ratio(), options.max_hop_ratio());
  }
}

void validate_exchange_rates(const InputSpec& spec) {
  if (spec.exchange_rates_size() > kExchangeRateCountMax) {
    throw Error(ErrorCode::kInvalidInput, "--exchange-rates lists {} currencies; at most {} are supported",
                spec.exchange_rates_size(), kExchangeRateCountMax);
  }
  std::string_view previous_currency;
  for (const ExchangeRate& entry : spec.exchange_rates()) {
    const std::string_view currency = entry.currency();
    if (currency.empty() || currency.size() > kCurrencyBytesMax || trim_spaces(currency) != currency) {
      throw Error(ErrorCode::kInvalidInput,
                  "the currency {} of --exchange-rates must have 1 to {} bytes and no surrounding space",
                  quote_excerpt(currency), kCurrencyBytesMax);
    }
    if (currency <= previous_currency)
      throw Error(ErrorCode::kInvalidInput, "--exchange-rates lists {} twice", quote_excerpt(currency));
    if (!std::isfinite(entry.rate()) || entry.rate() <= 0) {
      throw Error(ErrorCode::kInvalidInput, "--exchange-rates gives {} the rate {}, which is not positive",
                  quote_excerpt(currency), entry.rate());
    }
    previous_currency = currency;
  }
}

}  // namespace

void validate_transfer_options(const InputSpec& spec) {
  validate_time_order(spec.time_order());
  validate_exchange_rates(spec);
  if (!spec.time_format().empty()) validate_time_format(spec.time_format());
}

void parse_exchange_rates(std::string_view text, InputSpec& spec) {
  bool is_first_line = true;
  for (const std::string_view line : split_lines(text, "--exchange-rates")) {
    const TextFields fields = split_fields(line, {.delimiter = ','});
    const auto rate = fields.size() == 2 ? try_parse_number(trim_spaces(fields[1])) : std::nullopt;
    if (std::exchange(is_first_line, false) && fields.size() == 2 &&
        is_equal_ignoring_case(trim_spaces(fields[1]), "rate"))
      continue;
    if (!rate) {
      throw Error(
          ErrorCode::kInvalidInput,
          "--exchange-rates has the line {}; expected the header currency,rate and then lines such as "
          "SEK,0.087",
          quote_excerpt(line));
    }
    ExchangeRate& entry = *spec.add_exchange_rates();
    entry.set_currency(trim_spaces(fields[0]));
    entry.set_rate(*rate);
  }
  if (spec.exchange_rates().empty())
    throw Error(ErrorCode::kInvalidInput, "--exchange-rates lists no currency");
  sort_exchange_rates(spec);
  validate_exchange_rates(spec);
}

void sort_exchange_rates(InputSpec& spec) {
  auto& rates = *spec.mutable_exchange_rates();
  std::sort(rates.pointer_begin(), rates.pointer_end(),
            [](const ExchangeRate* left, const ExchangeRate* right) {
              return left->currency() < right->currency();
            });
}

}  // namespace roundtrip
