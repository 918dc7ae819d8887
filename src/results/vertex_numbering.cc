#include "results/vertex_numbering.h"

#include <numeric>

#include "base/hash.h"

namespace roundtrip {
namespace {

// Returns the position of the first occurrence of each of `vertices`. Probing would mispredict a branch per
// collision, so a slot keeps the first position that maps to it, and the vertices that lose their slot to
// another vertex are hashed again in the next pass. A pass leaves about a fifth of its vertices.
Array<uint32_t> find_first_positions(std::span<const Vertex> vertices) {
  Array<uint32_t> first_positions(vertices.size());
  Array<uint32_t> pending(vertices.size());
  std::iota(pending.begin(), pending.end(), 0);
  Array<uint32_t> slots;
  for (uint64_t pass = 1; !pending.empty(); ++pass) {
    slots.resize(2 * pending.size());
    const auto get_slot = [&, multiplier = mix_bits(pass) | 1](uint32_t position) -> uint32_t& {
      return slots[(vertices[position] * multiplier >> 32) * slots.size() >> 32];
    };
    for (size_t i = pending.size(); i-- > 0;) get_slot(pending[i]) = pending[i];
    for (const uint32_t position : pending) first_positions[position] = get_slot(position);
    size_t collision_count = 0;
    for (const uint32_t position : pending) {
      pending[collision_count] = position;
      collision_count += vertices[first_positions[position]] != vertices[position];
    }
    pending.resize(collision_count);
  }
  return first_positions;
}

}  // namespace

Array<Vertex> number_vertices(CycleGraph& graph) {
  Array<Vertex> vertices = graph.list_vertices();
  // Each element becomes the number of its vertex.
  Array<uint32_t> numbers = find_first_positions(vertices);
  uint32_t distinct_count = 0;
  for (size_t position = 0; position < numbers.size(); ++position) {
    const uint32_t first_position = std::exchange(numbers[position], distinct_count);
    numbers[position] = numbers[first_position];
    vertices[distinct_count] = vertices[position];
    distinct_count += first_position == position;
  }
  graph.replace_vertices(numbers);
  vertices.resize(distinct_count);
  return vertices;
}

}  // namespace roundtrip
