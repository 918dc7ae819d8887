#include "results/vertex_numbering.h"

#include <bit>

#include "base/grouped_loop.h"
#include "base/hash.h"

namespace roundtrip {
namespace {

// Returns the position of the first occurrence of each of `vertices`.
//
// Probing would mispredict a branch per collision. Instead a slot keeps the first vertex that maps to it, and
// those that lose their slot, about a fifth, are hashed again in the next pass. The hash is a bijection whose
// high bits select the slot, so 32 bits hold both the rest of the vertex and its position.
Array<uint32_t> find_first_positions(std::span<const Vertex> vertices, uint64_t pass) {
  const uint32_t multiplier = mix_bits(pass) | 1;
  const unsigned bit_count = std::bit_width(vertices.size() + 64);
  Array<uint32_t> slots(size_t{1} << bit_count);
  const auto compute_hash = [=](size_t i) { return uint64_t{vertices[i] * multiplier} << bit_count; };
  const size_t last = vertices.size() - 1;
  run_grouped_loop(
      vertices.size(), [&](size_t i) { return compute_hash(last - i); },
      [&](size_t i, uint64_t hash) { slots[hash >> 32] = static_cast<uint32_t>(hash | (last - i)); });
  Array<uint32_t> first_positions(vertices.size());
  for (size_t i = 0; i < vertices.size(); ++i) {
    const uint64_t hash = compute_hash(i);
    first_positions[i] = slots[hash >> 32] ^ static_cast<uint32_t>(hash);
  }
  Array<uint32_t>& positions = slots;  // of the vertices without a slot
  size_t count = 0;
  run_grouped_loop(
      vertices.size(), [&](size_t i) { return first_positions[i]; },
      [&](size_t i, uint32_t first) {
        positions[count] = i;
        count += first >= vertices.size();
      });
  if (count == 0) return first_positions;
  Array<Vertex> rest(count);
  for (size_t i = 0; i < count; ++i) rest[i] = vertices[positions[i]];
  const Array<uint32_t> rest_positions = find_first_positions(rest, pass + 1);
  run_grouped_loop(
      count, [&](size_t i) { return positions[i]; },
      [&](size_t i, uint32_t position) { first_positions[position] = positions[rest_positions[i]]; });
  return first_positions;
}

}  // namespace

Array<Vertex> number_vertices(std::span<const std::span<Vertex>> columns) {
  Array<Vertex> vertices = concatenate_columns(columns);
  const Array<uint32_t> first_positions = find_first_positions(vertices, 1);
  Array<uint32_t> numbers(vertices.size());  // by first position
  uint32_t count = 0;
  run_grouped_loop(
      numbers.size(), [&](size_t i) { return first_positions[i]; },
      [&](size_t i, uint32_t first) {
        vertices[numbers[i] = count] = vertices[i];
        count += first == i;
      });
  for (const uint32_t* position = first_positions.data(); const std::span<Vertex> column : columns) {
    for (Vertex& vertex : column) vertex = numbers[*position++];
  }
  vertices.resize(count);
  return vertices;
}

}  // namespace roundtrip
