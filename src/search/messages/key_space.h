// How the messages of one search name vertices. The search runs on a few disjoint copies of the graph, and
// divides its start vertices among them, so that many start vertices share each list and each filter but
// their sides rarely meet by chance. A key is a vertex of one copy, in 32 bits:
//
//   key = (owner * copy_count + copy) * partition_size + index of the vertex in its partition
//
// Sorting keys therefore groups them by owner.
#pragma once

#include "base/divider.h"
#include "graph/graph.pb.h"
#include "search/query/vertex_filter.h"

namespace roundtrip {

// Padded, as the memory of an Array is.
using KeySpan = std::span<const uint32_t>;

// The keys from `first` to `last`. It wraps around if `last` is lower.
struct KeyRange {
  bool contains(uint32_t key) const { return key - first <= last - first; }
  // Of a range that does not have all keys.
  KeyRange get_complement() const { return {last + 1, first - 1}; }

  uint32_t first;
  uint32_t last;
};

// One bit for each of some keys, and at least one more, which is 0.
using KeyBits = Array<uint64_t>;

KeyBits test_keys(const VertexFilter& filter, KeySpan keys);
size_t count_set_bits(const KeyBits& bits);
void append_selected_keys(KeySpan keys, const KeyBits& bits, Array<uint32_t>& selected);
void append_keys_in_range(KeySpan keys, KeyRange range, Array<uint32_t>& selected);

class KeySpace {
 public:
  // `edge_count` is that of all layers at one worker.
  KeySpace(const GraphLayout& layout, uint32_t start_count, double edge_count);

  uint32_t get_copy_count() const { return copies_.get_quotient(owners_.get_divisor()); }
  uint32_t get_owner(uint32_t key) const { return owners_.get_quotient(key); }
  uint32_t get_copy(uint32_t key) const { return copies_.get_quotient(owners_.get_remainder(key)); }
  uint32_t get_index(uint32_t key) const { return copies_.get_remainder(key); }
  Vertex get_vertex(uint32_t key) const { return get_index(key) * partition_count_ + get_owner(key); }
  uint32_t make_key(uint32_t owner, uint32_t copy, uint32_t index) const {
    return owner * owners_.get_divisor() + copy * copies_.get_divisor() + index;
  }
  uint32_t get_key(Vertex vertex, uint32_t copy) const {
    return make_key(vertex % partition_count_, copy, vertex / partition_count_);
  }
  KeyRange get_owned_keys(uint32_t owner) const {
    return {make_key(owner, 0, 0), make_key(owner + 1, 0, 0) - 1};
  }
  // Replaces the `vertices`, which are padded, with their keys in `copy`.
  void convert_vertices(std::span<uint32_t> vertices, uint32_t copy) const;
  // Tests the indexes of the keys' vertices in their partitions.
  KeyBits test_indexes(const VertexFilter& filter, KeySpan keys) const;

  // Calls `visit(owner, items)` for each owner of the `items`, which ascend by `get_key`.
  template <class Item>
  void visit_owners(const Array<Item>& items, auto get_key, auto visit) const {
    for (std::span<const Item> rest = items; !rest.empty();) {
      const uint32_t owner = get_owner(get_key(rest[0]));
      const uint32_t last_key = get_owned_keys(owner).last;
      size_t last = 0;
      for (size_t count = rest.size(); count > 1; count -= count / 2)  // a binary search without a branch
        last += count / 2 & -size_t{get_key(rest[last + count / 2]) <= last_key};
      visit(owner, rest.first(last + 1));
      rest = rest.subspan(last + 1);
    }
  }

 private:
  uint32_t partition_count_;
  Divider copies_;  // by partition_size
  Divider owners_;  // by copy_count * partition_size
};

}  // namespace roundtrip
