#include "results/vertex_numbering.h"

namespace roundtrip {
namespace {

// Each collision is a mispredicted branch.
constexpr size_t kSlotsPerVertex = 3;
constexpr size_t kPrefetchDistance = kArrayPaddingBytes / sizeof(Vertex);

}  // namespace

void VertexNumbering::reset(size_t count) {
  slots_.assign(kSlotsPerVertex * count + 1, UINT32_MAX);
  vertices_.clear();
}

// Whether a vertex is new is not predictable. Each is therefore stored under the next number, for which an
// empty slot stands, so that both cases take the same branch.
void VertexNumbering::number_column(Array<Vertex>& column) {
  auto count = static_cast<uint32_t>(vertices_.size());
  Vertex* const vertices = vertices_.extend(column.size()) - count;
  const std::span slots(slots_);
  const auto hash_vertex = [&](Vertex vertex) {
    return (vertex * 0x9E3779B97F4A7C15 >> 32) * slots.size() >> 32;
  };
  for (Vertex& element : column) {
    __builtin_prefetch(&slots[hash_vertex((&element)[kPrefetchDistance])]);
    const Vertex vertex = vertices[count] = element;
    size_t slot = hash_vertex(vertex);
    while (vertices[std::min(slots[slot], count)] != vertex) [[unlikely]] {
      slot = (slot == 0 ? slots.size() : slot) - 1;
    }
    const uint32_t number = std::min(slots[slot], count);
    element = slots[slot] = number;
    count += number == count;
  }
  vertices_.resize(count);
}

}  // namespace roundtrip
