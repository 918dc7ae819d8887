// The table of transfers that `cycles --transfers` and `export` write: one row for each hop of each witness.
#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "results/text_fields.h"
#include "results/witness/witness_block.h"

namespace roundtrip {

// The names of the columns. `hop` is an integer, and the others are text.
std::span<const std::string_view> list_transfer_columns(bool has_currency);
inline constexpr size_t kHopColumnIndex = 1;

// The texts of one row, in the order of list_transfer_columns with a currency. They are valid during the
// call.
//
// `cycle_id` is the XXH3-128 hash, in hexadecimal, of the accounts of the canonical rotation, each preceded
// by its size in bytes as a decimal number and a colon. Users store it, so it must not change.
using TransferRowVisitor = std::function<void(unsigned hop, std::span<const std::string_view> fields)>;
void visit_transfer_rows(const WitnessBatch& batch, const TransferRowVisitor& visit);

// Appends the rows of `batch` to `text`, which it flushes to `sink` when full.
void append_transfer_lines(const WitnessBatch& batch, const CycleTextOptions& options, Text& text,
                           const TextSink& sink);

}  // namespace roundtrip
