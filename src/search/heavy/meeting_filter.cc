#include "search/heavy/meeting_filter.h"

namespace roundtrip {
namespace {

// A small filter is sparser, because it stays in the first-level cache anyway.
constexpr size_t kSmallBitCount = size_t{1} << 16;
constexpr size_t kCachedBytesMax = size_t{256} << 10;
constexpr size_t kPrefetchChunkSize = 128;

}  // namespace

void MeetingFilter::reset(size_t vertex_count) {
  const size_t bit_count_min = std::max(12 * vertex_count, std::min(64 * vertex_count, kSmallBitCount));
  const size_t bit_count =
      std::bit_ceil(std::clamp<size_t>(std::min(bit_count_min, graph_vertex_count_), 256, size_t{1} << 32));
  words_.resize(bit_count / 32);
  std::memset(words_.data(), 0, words_.size_bytes());
  const unsigned shift = 32 - std::countr_zero(bit_count);
  const uint32_t hash_multiplier = view_.multiplier == 0x9E3779B1 ? 0x85EBCA6B : 0x9E3779B1;
  view_ = {words_.data(), bit_count >= graph_vertex_count_ ? 1U << shift : hash_multiplier, shift};
}

template <class Visitor>
void MeetingFilter::visit_with_prefetch(std::span<const VertexKey> edges, Visitor visit) const {
  const View view = view_;
  const bool is_cached = words_.size_bytes() <= kCachedBytesMax;
  while (!edges.empty()) {
    const std::span chunk =
        edges.first(is_cached ? edges.size() : std::min(edges.size(), kPrefetchChunkSize));
    for (size_t i = 0; !is_cached && i < chunk.size(); ++i)
      __builtin_prefetch(&view.get_word(get_key_vertex(chunk[i])));
    for (const VertexKey edge : chunk) visit(view, edge);
    edges = edges.subspan(chunk.size());
  }
}

void MeetingFilter::assign(std::span<const VertexKey> edges) {
  reset(edges.size());
  visit_with_prefetch(edges, [](View view, VertexKey edge) { view.insert(get_key_vertex(edge)); });
}

void MeetingFilter::remove_absent(Array<VertexKey>& edges, size_t first) const {
  VertexKey* end = edges.data() + first;
  visit_with_prefetch({end, edges.end()}, [&end](View view, VertexKey edge) {
    *end = edge;
    end += view.contains(get_key_vertex(edge)) ? 1 : 0;
  });
  edges.resize(end - edges.data());
}

bool MeetingFilter::try_intersect(Array<VertexKey>& filtered, Array<VertexKey>& unfiltered) {
  if (filtered.empty()) return false;
  assign(filtered);
  remove_absent(unfiltered);
  if (unfiltered.empty()) return false;
  assign(unfiltered);
  remove_absent(filtered);
  return !filtered.empty();
}

}  // namespace roundtrip
