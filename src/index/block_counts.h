// Counts the cycles of one block for each of its accounts, without listing them.
#pragma once

#include "index/account_counts.h"
#include "results/segment_reader.h"

namespace roundtrip {

class BlockCounts {
 public:
  // A cell has the number of cycles of one account and length, above these many bits. Those hold the greatest
  // score of any account on those cycles.
  static constexpr unsigned kScoreBits = 8;

  // `scores` has one element for each account of `reader`. If that has a CycleSelection, only the cells of
  // the marked accounts are complete. Throws kCorrupt for a cycle above `max_length`.
  BlockCounts(BlockReader& reader, unsigned max_length, std::span<const uint8_t> scores);

  // `cells[0]` is of length 1. Returns the mask of the lengths whose cell is not 0.
  uint32_t read_cells(size_t account_index, LengthCounts& cells) const;

 private:
  uint64_t* get_cells(unsigned length);
  void count_graph(const CycleGraph& graph);

  const std::span<const uint8_t> scores_;
  std::vector<Array<uint64_t>> cells_;  // by length - 1 and account; empty for a length without cycles
};

}  // namespace roundtrip
