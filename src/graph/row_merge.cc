#include "graph/row_merge.h"

#include <array>
#include <bit>

namespace roundtrip {
namespace {

using Vector = uint32_t __attribute__((vector_size(16)));
constexpr size_t kLaneCount = 4;
constexpr size_t kShortRowSizeMax = 2048;

template <size_t kWidth>
Vertex load_unpadded_vertex(const uint8_t* source) {
  Vertex vertex = 0;
  std::memcpy(&vertex, source, kWidth == 3 ? 2 : kWidth);
  return kWidth == 3 ? vertex | Vertex{source[2]} << 16 : vertex;
}

// Merges in place, from the ends of the rows.
template <size_t kWidth>
void merge_long_row(std::span<uint8_t> padded_row, ByteSpan added) {
  uint8_t* const row = padded_row.data();
  size_t row_bytes = padded_row.size() - added.size();
  while (row_bytes > 0 && load_unpadded_vertex<kWidth>(row + row_bytes - kWidth) == 0) row_bytes -= kWidth;
  size_t added_bytes = added.size();
  while (row_bytes > 0 && added_bytes > 0) {
    const Vertex old_vertex = load_unpadded_vertex<kWidth>(row + row_bytes - kWidth);
    const Vertex added_vertex = load_vertex<kWidth>(&added[added_bytes - kWidth]);
    const Vertex lower_vertex = std::min(old_vertex, added_vertex);
    std::memcpy(row + row_bytes + added_bytes - kWidth, &lower_vertex, kWidth);
    const size_t step = -size_t{old_vertex < added_vertex} & kWidth;
    row_bytes -= step;
    added_bytes -= kWidth - step;
  }
  std::memcpy(row, added.data(), added_bytes);
}

Vector select_maximum(Vector left, Vector right) { return left > right ? left : right; }
Vector select_minimum(Vector left, Vector right) { return left < right ? left : right; }

// Sorts values that first rise and then fall into descending order, with Batcher's bitonic merge. The
// vectors that are missing up to a power of two would hold zeros, which no comparison moves.
void sort_bitonic_values(std::span<Vector> vectors) {
  for (size_t distance = std::bit_ceil(vectors.size()) / 2; distance > 0; distance /= 2) {
    for (size_t index = 0; index + distance < vectors.size(); index = (index + 1 + distance) & ~distance) {
      const Vector first = vectors[index];
      vectors[index] = select_maximum(first, vectors[index + distance]);
      vectors[index + distance] = select_minimum(first, vectors[index + distance]);
    }
  }
  for (Vector& vector : vectors) {
    const Vector halves = __builtin_shufflevector(vector, vector, 2, 3, 0, 1);
    const Vector ordered =
        __builtin_shufflevector(select_maximum(vector, halves), select_minimum(vector, halves), 0, 1, 6, 7);
    const Vector neighbors = __builtin_shufflevector(ordered, ordered, 1, 0, 3, 2);
    vector = __builtin_shufflevector(select_maximum(ordered, neighbors), select_minimum(ordered, neighbors),
                                     0, 5, 2, 7);
  }
}

// Each step of a scalar merge waits for the one before it. These steps are independent, and their number
// depends only on the padded size, which consecutive rows share.
template <size_t kWidth>
void merge_short_row(std::span<uint8_t> padded_row, ByteSpan added) {
  const size_t size = padded_row.size() / kWidth;
  const size_t added_count = added.size() / kWidth;
  std::array<Vector, kShortRowSizeMax / kLaneCount + 1> vectors;
  const auto get_address = [&](size_t index) {
    return reinterpret_cast<uint8_t*>(vectors.data()) + index * sizeof(Vertex);
  };
  for (size_t index = 0; index < added_count; ++index)
    store_unaligned(get_address(added_count - 1 - index), load_vertex<kWidth>(&added[index * kWidth]));
  if constexpr (kWidth == sizeof(Vertex)) {
    std::memcpy(get_address(added_count), padded_row.data(), padded_row.size() - added.size());
  } else {
    for (size_t index = 0; index < size - added_count; ++index)
      store_unaligned(get_address(added_count + index),
                      load_unpadded_vertex<kWidth>(&padded_row[index * kWidth]));
  }
  store_unaligned(get_address(size), Vector{});
  sort_bitonic_values({vectors.data(), (size + kLaneCount - 1) / kLaneCount});
  for (size_t index = 0; index < size; ++index)
    std::memcpy(&padded_row[index * kWidth], get_address(index), kWidth);
}

}  // namespace

void merge_row(VertexCodec codec, std::span<uint8_t> padded_row, ByteSpan added) {
  codec.visit_width([&]<size_t kWidth> {
    padded_row.size() <= kShortRowSizeMax* kWidth ? merge_short_row<kWidth>(padded_row, added)
                                                  : merge_long_row<kWidth>(padded_row, added);
  });
}

}  // namespace roundtrip
