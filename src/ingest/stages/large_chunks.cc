#include "ingest/stages/large_chunks.h"

#include <algorithm>
#include <numeric>

namespace roundtrip {

void report_large_chunks(const ChunkWriter& writer, IngestTaskResult& result) {
  constexpr int kReportCountMax = 8;
  constexpr double kSizeRatioMin = 1.2;
  std::vector<uint64_t> sizes = writer.get_chunk_sizes();
  const uint64_t mean_size = std::reduce(sizes.begin(), sizes.end()) / sizes.size();
  while (result.large_chunks_size() < kReportCountMax) {
    const auto largest = std::ranges::max_element(sizes);
    if (*largest <= kSizeRatioMin * mean_size) return;
    LargeChunk& chunk = *result.add_large_chunks();
    chunk.set_shard(largest - sizes.begin());
    chunk.set_excess_bytes(std::exchange(*largest, 0) - mean_size);
  }
}

}  // namespace roundtrip
