// The options that concern the times, amounts and currencies of transfers; see docs/time-ordered.md. Pure.
#pragma once

#include <string_view>

#include "ingest/ingest.pb.h"

namespace roundtrip {

inline bool has_hop_ratio(const InputSpec& spec) {
  return !spec.time_order().min_hop_ratio().empty() || !spec.time_order().max_hop_ratio().empty();
}

inline bool has_compared_amounts(const InputSpec& spec) {
  return !spec.min_amount().empty() || has_hop_ratio(spec);
}

// Whether every row must have a currency, if the job reads amounts. The transfers of a result then show it.
inline bool has_currency_option(const InputSpec& spec) {
  return !spec.currency_column().empty() || !spec.exchange_rates().empty();
}

// Throws kInvalidInput, naming the option, if a duration, a ratio, a rate or --time-format is malformed.
void validate_transfer_options(const InputSpec& spec);

// Sets the rates of `spec` from a CSV file of currencies and rates, whose header is optional. Throws
// kInvalidInput.
void parse_exchange_rates(std::string_view text, InputSpec& spec);

// Puts the rates in the order that validate_transfer_options requires.
void sort_exchange_rates(InputSpec& spec);

}  // namespace roundtrip
