// Divides the search of one start vertex that has exceeded a limit. The parts have exactly the cycles of the
// whole, and each has fewer hops in some layer, so that repeated division ends.
#pragma once

#include "search/transfers/transfer_layers.h"

namespace roundtrip {

// True if the sampled chains begin so many of the rule's gaps apart that a division by time repeats little
// work.
bool is_divisible_by_time(const TransferRule& rule, const TransferLayers::LayerSample& sample);
// The same for amounts that are far apart compared with the rule's ratios.
bool is_divisible_by_amount(const TransferSlice& slice, const TransferRule& rule, unsigned max_length,
                            const TransferLayers::LayerSample& sample);

// For layers that have overflowed `state_count_max`.
std::vector<TransferSlice> split_largest_layer(const TransferSlice& slice, const TransferRule& rule,
                                               unsigned max_length, const TransferLayers::LayerSample& sample,
                                               size_t state_count_max);

// For complete layers with too many paths of accounts. Returns nothing if each layer has at most one
// neighbor.
std::vector<TransferSlice> split_paths(const TransferSlice& slice, const TransferRule& rule,
                                       const TransferLayers& layers, Direction heavier_side);

}  // namespace roundtrip
