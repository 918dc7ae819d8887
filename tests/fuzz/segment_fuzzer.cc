// Decodes arbitrary bytes as the payload of a segment block with a valid checksum, and checks that counting
// and listing agree on whatever the decoder accepts.
#include "results/block_format.h"
#include "results/segment_reader.h"

namespace roundtrip {
namespace {

// Listing takes time in proportion to the cycles, which a few bytes can make very many.
constexpr uint64_t kListedCycleCountMax = 100'000;

void decode_payload(uint8_t version, ByteSpan payload) {
  BlockHeader header{.version = version, .payload_size = static_cast<uint32_t>(payload.size())};
  Buffer block;
  append_value(block, header);
  block.append(payload);
  header.checksum = compute_block_checksum(block);
  store_unaligned(block.data(), header);

  BlockReader reader(block);
  uint64_t cycle_count = 0;
  for (const CycleTotals totals = reader.compute_totals(); const uint64_t count : totals.count_by_length())
    cycle_count += count;
  if (cycle_count > kListedCycleCountMax) return;
  reader.visit_cycles([&](unsigned length, std::span<const uint32_t> indexes) {
    cycle_count -= indexes.size() / length;
    check_invariant(std::ranges::max(indexes) < reader.get_accounts().size(), "account indexes are in range");
  });
  check_invariant(cycle_count == 0, "counting and listing agree");
}

}  // namespace
}  // namespace roundtrip

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  for (uint8_t version = roundtrip::kBlockVersionMin; version <= roundtrip::kBlockVersion; ++version) {
    try {
      roundtrip::decode_payload(version, {data, size});
    } catch (const roundtrip::Error& error) {
      roundtrip::check_invariant(error.get_code() == roundtrip::ErrorCode::kCorrupt,
                                 "bad bytes are reported as corrupt");
    }
  }
  return 0;
}
