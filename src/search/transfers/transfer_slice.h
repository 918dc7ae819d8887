// A slice of a time-ordered job is a subset of one start vertex's cycles, defined by their witnesses and
// without reference to placement or timing.
//
// The start vertex divides a witness into a forward and a backward half
// (search/transfers/transfer_search.cc). Each hop of a half has a depth, which is 1 next to the start vertex,
// and three keys: its time, its neighbor, which is the end farther along the half, and its amount. At the
// depths that a half does not reach, all keys are 0. A slice admits one interval of each key at each depth,
// so dividing an interval divides the slice's cycles. It also admits one interval of a hash of the cycle's
// vertices. That does not make the layers smaller, but it divides the search for witnesses.
#pragma once

#include <array>
#include <bit>
#include <vector>

#include "graph/transfers/transfer_rule.h"
#include "results/cycle_graph.h"
#include "search/search.pb.h"

namespace roundtrip {

// The values are stored in tasks: never renumber them.
enum HopField : uint8_t { kHopTime = 0, kHopNeighbor = 1, kHopAmount = 2 };
inline constexpr size_t kHopFieldCount = 3;

// By HopField.
using HopKeys = std::array<uint64_t, kHopFieldCount>;

// The bits of amounts that are not negative have the order of the amounts.
inline HopKeys get_hop_keys(Transfer transfer, Vertex neighbor) {
  return {static_cast<uint64_t>(transfer.time), neighbor, std::bit_cast<uint64_t>(transfer.amount)};
}

// The admitted keys of one hop. Both bounds are included.
struct HopBounds {
  bool operator==(const HopBounds&) const = default;
  bool contains(const HopKeys& keys) const {
    for (size_t field = 0; field < kHopFieldCount; ++field) {
      if (keys[field] < first[field] || keys[field] > last[field]) return false;
    }
    return true;
  }

  HopKeys first{};
  HopKeys last{UINT64_MAX, UINT64_MAX, UINT64_MAX};
};

// `cycle` begins with the start vertex. Stored tasks depend on the result, so it must not change.
uint32_t compute_cycle_hash(std::span<const Vertex> cycle);

// Of cycle hashes, without `end`.
struct HashInterval {
  bool contains(uint32_t hash) const { return hash >= first && hash < end; }
  uint64_t get_size() const { return end - first; }

  uint64_t first = 0;
  uint64_t end = uint64_t{1} << 32;
};

// One key of one hop.
struct KeyPosition {
  Direction side;
  unsigned depth;
  HopField field;
};

struct WeightedKey {
  uint64_t key;
  double weight;
};

class TransferSlice {
 public:
  // Admits every cycle.
  TransferSlice() = default;
  // Throws kCorrupt.
  explicit TransferSlice(const SliceRecord& record);

  SearchTask to_task(Vertex start) const;

  const HopBounds& get_bounds(Direction side, unsigned depth) const { return bounds_[side][depth - 1]; }
  bool has_hop_bounds() const;
  HashInterval get_hashes() const { return hashes_; }
  // The slice has no witness whose half on `side` is shorter. A forward half has at least one hop.
  unsigned get_min_depth(Direction side) const;

  // `cycle` begins with the start vertex. transfers[i] goes from cycle[i] to the next vertex, and the
  // earliest is transfers[first_hop].
  bool has_witness(std::span<const Vertex> cycle, std::span<const Transfer> transfers,
                   unsigned first_hop) const;

  // Divides the interval at `position` into about `part_count` with equal shares of the sample's weight, and
  // into at least two. `sample` ascends, lies in that interval, and has at least two distinct keys.
  std::vector<TransferSlice> split_interval(KeyPosition position, std::span<const WeightedKey> sample,
                                            double part_count) const;
  // Divides the hashes from `first_hash` on, which is in the slice's interval, into at most `part_count`
  // parts.
  std::vector<TransferSlice> split_hashes(uint64_t first_hash, uint64_t part_count) const;

 private:
  std::array<std::array<HopBounds, kCycleLengthMax>, 2> bounds_;  // by Direction, and by depth from 1
  HashInterval hashes_;
  double work_share_ = 1;
};

}  // namespace roundtrip
