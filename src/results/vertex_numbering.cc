#include "results/vertex_numbering.h"

#include <bit>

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
  for (auto i = static_cast<uint32_t>(vertices.size()); i-- > 0;) {
    const uint64_t hash = uint64_t{vertices[i] * multiplier} << bit_count;
    slots[hash >> 32] = static_cast<uint32_t>(hash) | i;
  }
  Array<uint32_t> first_positions(vertices.size());
  for (size_t i = 0; i < vertices.size(); ++i) {
    const uint64_t hash = uint64_t{vertices[i] * multiplier} << bit_count;
    first_positions[i] = slots[hash >> 32] ^ static_cast<uint32_t>(hash);
  }
  Array<uint32_t>& positions = slots;  // of the vertices without a slot
  size_t count = 0;
  for (uint32_t i = 0; i < vertices.size(); count += first_positions[i++] >= vertices.size())
    positions[count] = i;
  if (count == 0) return first_positions;
  Array<Vertex> rest(count);
  for (size_t i = 0; i < count; ++i) rest[i] = vertices[positions[i]];
  for (size_t i = 0; const uint32_t first : find_first_positions(rest, pass + 1))
    first_positions[positions[i++]] = positions[first];
  return first_positions;
}

}  // namespace

Array<Vertex> number_vertices(std::span<const std::span<Vertex>> columns) {
  Array<Vertex> vertices = concatenate_columns(columns);
  const Array<uint32_t> first_positions = find_first_positions(vertices, 1);
  Array<uint32_t> numbers(vertices.size());  // by first position
  uint32_t count = 0;
  for (size_t i = 0; i < numbers.size(); ++i) {
    vertices[numbers[i] = count] = vertices[i];
    count += first_positions[i] == i;
  }
  for (const uint32_t* position = first_positions.data(); const std::span<Vertex> column : columns) {
    for (Vertex& vertex : column) vertex = numbers[*position++];
  }
  vertices.resize(count);
  return vertices;
}

}  // namespace roundtrip
