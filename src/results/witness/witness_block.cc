#include "results/witness/witness_block.h"

#include <algorithm>
#include <map>

#include "graph/digest.h"
#include "graph/transfers/transfer_details.h"
#include "results/block_format.h"

namespace roundtrip {
namespace {

uint64_t encode_zigzag(uint64_t difference) { return difference << 1 ^ -(difference >> 63); }
uint64_t decode_zigzag(uint64_t code) { return code >> 1 ^ -(code & 1); }

WitnessHop read_hop(ByteReader& payload, size_t account_count, uint64_t& previous_units) {
  const uint64_t source_index = payload.read_varint();
  check_block_format(source_index < account_count, "the source of a transfer is no account of the block");
  const auto fraction_digits = payload.read_value<uint8_t>();
  check_block_format(fraction_digits <= kTimeFractionDigits, "a time has too many fraction digits");
  previous_units += decode_zigzag(payload.read_varint());
  return {static_cast<uint32_t>(source_index),
          to_exact_time({static_cast<int64_t>(previous_units), fraction_digits}),
          read_transfer_details(payload)};
}

}  // namespace

void WitnessBatch::keep_witnesses(const std::function<bool(std::span<const WitnessHop>)>& is_kept) {
  size_t cycle_count = 0;
  size_t hop_count = 0;
  visit_witnesses([&](std::span<const WitnessHop> witness) {
    if (!is_kept(witness)) return;
    lengths[cycle_count++] = witness.size();
    for (const WitnessHop& hop : witness) hops[hop_count++] = hop;
  });
  lengths.resize(cycle_count);
  hops.resize(hop_count);
}

size_t WitnessBatch::find_canonical_start(std::span<const WitnessHop> witness) const {
  return std::ranges::min_element(witness, {},
                                  [&](const WitnessHop& hop) { return accounts[hop.source_index]; }) -
         witness.begin();
}

void encode_witness_block(const WitnessBatch& batch, Buffer& block) {
  block.resize(sizeof(BlockHeader));
  batch.accounts.append_encoded(block);
  append_varint(block, batch.lengths.size());
  uint64_t previous_units = 0;
  batch.visit_witnesses([&](std::span<const WitnessHop> hops) {
    block.push_back(hops.size());
    for (const WitnessHop& hop : hops) {
      const Decimal time = to_decimal(hop.time);
      const auto units = static_cast<uint64_t>(time.units);
      append_varint(block, hop.source_index);
      block.push_back(time.fraction_digits);
      append_varint(block, encode_zigzag(units - std::exchange(previous_units, units)));
      block.append(hop.details);
    }
  });
  write_block_header(block, kWitnessBlockVersion);
}

WitnessBatch decode_witness_block(ByteSpan block) {
  ByteReader payload = open_block_payload(block);
  check_block_format(is_witness_block(block), "the block has no transfers");
  WitnessBatch batch;
  batch.accounts = AccountList::read_encoded(payload);
  uint64_t previous_units = 0;
  for (uint64_t remaining_count = payload.read_varint(); remaining_count > 0; --remaining_count) {
    const auto length = payload.read_value<uint8_t>();
    check_block_format(length > 0, "a cycle has no transfer");
    batch.lengths.push_back(length);
    for (size_t index = 0; index < length; ++index) {
      const WitnessHop hop = read_hop(payload, batch.accounts.size(), previous_units);
      check_block_format(std::ranges::count(std::span(batch.hops).last(index), hop.source_index,
                                            &WitnessHop::source_index) == 0,
                         "a cycle repeats an account");
      batch.hops.push_back(hop);
    }
  }
  check_block_format(payload.is_at_end(), "bytes follow the last cycle");
  return batch;
}

void add_witness_totals(CycleTotals& totals, const WitnessBatch& batch) {
  Array<uint64_t> digests(batch.accounts.size());
  for (size_t index = 0; index < digests.size(); ++index)
    digests[index] = digest_account(batch.accounts[index]);
  batch.visit_witnesses([&](std::span<const WitnessHop> hops) {
    uint64_t edge_sum = 0;
    uint32_t source_index = hops.back().source_index;
    for (const WitnessHop& hop : hops)
      edge_sum +=
          digest_edge(digests[std::exchange(source_index, hop.source_index)], digests[hop.source_index]);
    add_cycles(totals, hops.size(), 1, mix_bits(edge_sum));
  });
}

void list_witness_cycles(const WitnessBatch& batch, const CycleBatchVisitor& visit) {
  constexpr size_t kBatchCycleCount = 2048;
  std::map<unsigned, Array<uint32_t>> indexes_by_length;
  batch.visit_witnesses([&](std::span<const WitnessHop> hops) {
    Array<uint32_t>& indexes = indexes_by_length[hops.size()];
    if (indexes.size() == kBatchCycleCount * hops.size()) {
      visit(hops.size(), indexes);
      indexes.clear();
    }
    const size_t start = batch.find_canonical_start(hops);
    for (size_t offset = 0; offset < hops.size(); ++offset)
      indexes.push_back(hops[(start + offset) % hops.size()].source_index);
  });
  for (const auto& [length, indexes] : indexes_by_length) visit(length, indexes);
}

}  // namespace roundtrip
