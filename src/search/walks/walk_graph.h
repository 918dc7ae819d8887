// The closed walks through one start vertex that pruning has left.
//
// An entry is a vertex at one depth of one side, and stands for the walks between it and the start vertex
// that pass through one of its predecessors. A pairing stands for every closed walk
//
//     (walk of a head entry) -> meeting vertex -> (walk of a tail entry).
//
// The graph's size is linear in its edges however many walks there are. A vertex may have several entries at
// one depth, as long as each walk belongs to exactly one of them.
#pragma once

#include "graph/direction.h"
#include "graph/vertex.h"

namespace roundtrip {

class WalkGraph {
 public:
  using EntryList = std::span<const uint32_t>;

  struct Entry {
    Vertex vertex;
    uint32_t reference;  // the only predecessor, or the index of the first in `references_`
    uint32_t predecessor_count : 27;
    uint32_t depth : 4;
    uint32_t side : 1;
    float walk_count;
  };

  // The entries of one side have one depth.
  struct Pairing {
    Vertex meeting;
    uint32_t first_reference;
    std::array<uint32_t, 2> entry_counts;  // by Direction
    std::array<float, 2> walk_counts;
    std::array<uint8_t, 2> depths;
  };

  // Leaves the two entries of the start vertex, whose indexes are their Direction.
  void reset(Vertex start) {
    entries_.clear();
    pairings_.clear();
    references_.clear();
    pair_count_ = walk_count_ = 0;
    for (const Direction side : kDirections) entries_.push_back({start, 0, 0, 0, side, 1});
  }

  // `predecessors` is not empty and does not point into this graph.
  uint32_t add_entry(Vertex vertex, EntryList predecessors) {
    const Entry first = entries_[predecessors[0]];
    Entry entry{vertex, predecessors[0], 1, first.depth + 1U, first.side, first.walk_count};
    if (predecessors.size() > 1) {
      entry.reference = static_cast<uint32_t>(references_.size());
      entry.predecessor_count = predecessors.size();
      entry.walk_count = add_references(predecessors);
    }
    walk_count_ += entry.walk_count;
    entries_.push_back(entry);
    return static_cast<uint32_t>(entries_.size() - 1);
  }
  // Neither list is empty.
  void add_pairing(Vertex meeting, EntryList heads, EntryList tails) {
    const Pairing pairing{
        meeting,
        static_cast<uint32_t>(references_.size()),
        {static_cast<uint32_t>(heads.size()), static_cast<uint32_t>(tails.size())},
        {add_references(heads), add_references(tails)},
        {static_cast<uint8_t>(entries_[heads[0]].depth), static_cast<uint8_t>(entries_[tails[0]].depth)}};
    pairings_.push_back(pairing);
    pair_count_ += double{pairing.walk_counts[kForward]} * pairing.walk_counts[kBackward];
    walk_count_ += pairing.walk_counts[kForward] + pairing.walk_counts[kBackward];
  }

  Vertex get_start() const { return entries_[0].vertex; }
  std::span<const Entry> get_entries() const { return entries_; }
  std::span<const Pairing> get_pairings() const { return pairings_; }
  // All lists of two or more entries are parts of it.
  EntryList get_references() const { return references_; }
  // `entry` is an element of get_entries.
  EntryList get_predecessors(const Entry& entry) const {
    return {entry.predecessor_count == 1 ? &entry.reference : references_.data() + entry.reference,
            entry.predecessor_count};
  }
  // Answers false near the start vertex, where the test costs more than it saves.
  bool is_only_predecessor(Vertex vertex, const Entry& entry) const {
    return entry.depth > 2 && entry.predecessor_count == 1 && entries_[entry.reference].vertex == vertex;
  }
  EntryList get_entries(const Pairing& pairing, Direction side) const {
    return {&references_[pairing.first_reference + (side == kForward ? 0 : pairing.entry_counts[kForward])],
            pairing.entry_counts[side]};
  }

  size_t get_size() const { return entries_.size() + references_.size(); }
  // The walks of all entries and of both sides of all pairings.
  double get_walk_count() const { return walk_count_; }
  // What it takes to test every closed walk for a repeated vertex, in pairs.
  double get_work() const { return pair_count_ + kPairsPerWalk * walk_count_; }

 private:
  static constexpr double kPairsPerWalk = 8;
  static constexpr double kWalkCountMax = 1e30;

  float add_references(EntryList entries) {
    uint32_t* reference = references_.extend(entries.size());
    double walk_count = 0;
    for (const uint32_t entry : entries) walk_count += entries_[*reference++ = entry].walk_count;
    return static_cast<float>(std::min(walk_count, kWalkCountMax));
  }

  Array<Entry> entries_;
  Array<Pairing> pairings_;
  Array<uint32_t> references_;
  double pair_count_ = 0;
  double walk_count_ = 0;
};

}  // namespace roundtrip
