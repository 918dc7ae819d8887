#include "search/light/meeting_finder.h"

namespace roundtrip {
namespace {

// A small filter is sparser, because it stays in the first-level cache anyway.
constexpr size_t kSmallFilterBytes = size_t{16} << 10;
constexpr double kSmallFilterBitsPerVertex = 128;
constexpr double kFilterBitsPerVertex = 24;

// Calls `visit(source, index, index_in_row)` for ascending `indexes`, which count the layer's edges from
// `first_index`.
template <class Visitor>
void visit_sources(const FetchedLayer& layer, size_t first_index, std::span<const uint32_t> indexes,
                   Visitor visit) {
  size_t row_count = 0;
  size_t end_index = first_index;
  for (const uint32_t index : indexes) {
    while (index >= end_index) end_index += layer.rows[row_count++].size;
    visit(layer.vertices[row_count - 1], index,
          static_cast<uint32_t>(index + layer.rows[row_count - 1].size - end_index));
  }
}

void gather_vertices(std::span<const Vertex> vertices, std::span<const uint32_t> indexes,
                     Array<Vertex>& gathered) {
  gathered.resize(indexes.size());
  std::ranges::transform(indexes, gathered.begin(), [vertices](uint32_t index) { return vertices[index]; });
}

}  // namespace

void append_neighbors(const FetchedLayer& layer, size_t neighbor_count_max, Array<Vertex>& neighbors) {
  std::span<const Row> rows = layer.rows;
  // One long row fills every vector, and has no mispredicted branch at the end of each short row.
  Row joined_row;
  if (layer.is_contiguous && !rows.empty()) {
    const size_t leading_count =
        8 * (rows.back().neighbors - rows[0].neighbors) / layer.codec.get_bit_count();
    joined_row = {rows[0].neighbors, static_cast<uint32_t>(leading_count) + rows.back().size};
    rows = {&joined_row, 1};
  }
  Vertex* target = neighbors.extend(neighbor_count_max);
  neighbors.resize(decode_rows(layer.codec, rows, target) - neighbors.data());
}

void MeetingFinder::find_meetings(const std::array<FetchedSide, 2>& sides, MeetingQueue& queue) {
  MeetingQueue::Search search{.start = sides[kForward].layers[0].vertices[0]};
  Vertex vertex_mask = UINT32_MAX;
  for (const Direction direction : kDirections) {
    const FetchedSide& fetched = sides[direction];
    Side& side = sides_[direction];
    side.neighbors.clear();
    side.layer_offsets[0] = 0;
    for (size_t depth = 0; const FetchedLayer& layer : fetched.layers) {
      append_neighbors(layer, fetched.neighbor_count - side.neighbors.size(), side.neighbors);
      side.layer_offsets[++depth] = side.neighbors.size();
    }
    vertex_mask &= fetched.layers.back().codec.get_mask();
    search.depths[direction] = static_cast<uint8_t>(fetched.layers.size());
    search.has_fingerprints[direction] = fetched.has_fingerprints;
  }
  search.smaller_side =
      sides[kForward].neighbor_count < sides[kBackward].neighbor_count ? kForward : kBackward;
  if (!try_intersect(sides_[search.smaller_side], sides_[get_opposite(search.smaller_side)], vertex_mask))
    return;
  queue.add_search(search);
  for (const Direction direction : kDirections)
    add_unblocked_edges(sides[direction], sides_[direction], queue);
}

// Lists the meeting edges of both sides, comparing only the bits of `vertex_mask`. Returns false if there are
// none.
bool MeetingFinder::try_intersect(Side& smaller, Side& larger, Vertex vertex_mask) {
  list_targets(larger.neighbors, smaller.neighbors, {1, vertex_mask}, larger.meeting_edges);
  if (larger.meeting_edges.empty()) return false;
  gather_vertices(larger.neighbors, larger.meeting_edges, candidates_);
  list_targets(smaller.neighbors, candidates_, {2, vertex_mask}, smaller.meeting_edges);
  if (smaller.meeting_edges.empty()) return false;
  gather_vertices(smaller.neighbors, smaller.meeting_edges, targets_);
  list_targets(candidates_, targets_, {0, vertex_mask}, indexes_);
  for (size_t i = 0; i < indexes_.size(); ++i) larger.meeting_edges[i] = larger.meeting_edges[indexes_[i]];
  larger.meeting_edges.resize(indexes_.size());
  return !indexes_.empty();
}

// Lists the indexes of the neighbors that are among `targets`, and of a few others.
void MeetingFinder::list_targets(std::span<const Vertex> neighbors, std::span<const Vertex> targets,
                                 VertexHash hash, Array<uint32_t>& indexes) {
  const size_t size_bytes =
      std::max(VertexFilter::get_size_bytes(targets.size(), kFilterBitsPerVertex),
               std::min(VertexFilter::get_size_bytes(targets.size() + 4, kSmallFilterBitsPerVertex),
                        kSmallFilterBytes));
  list_contained(build_filter(targets, {size_bytes}, hash, filter_words_), neighbors, indexes);
}

// Works inward from the outermost layer: an edge is kept if it ends in a meeting vertex, or in the source of
// a kept edge of the next layer.
void MeetingFinder::add_unblocked_edges(const FetchedSide& fetched, const Side& side, MeetingQueue& queue) {
  targets_.clear();
  const uint32_t* meeting_end = side.meeting_edges.end();
  for (size_t depth = fetched.layers.size(); depth-- > 0;) {
    const size_t first_index = side.layer_offsets[depth];
    const std::span neighbors(side.neighbors.data() + first_index,
                              side.layer_offsets[depth + 1] - first_index);
    indexes_.clear();
    if (!targets_.empty())
      list_targets(neighbors, targets_, {static_cast<unsigned>(depth % VertexHash::kSeedCount)}, indexes_);
    targets_.clear();
    const bool has_fingerprints = fetched.has_fingerprints && depth + 1 == fetched.layers.size();
    const auto add_group = [&](size_t index_offset, std::span<const uint32_t> indexes) {
      visit_sources(
          fetched.layers[depth], index_offset, indexes,
          [&](Vertex source, size_t index, uint32_t index_in_row) {
            queue.add_edge({source, has_fingerprints ? index_in_row : neighbors[index - index_offset]});
            if (targets_.empty() || targets_.back() != source) targets_.push_back(source);
          });
      queue.end_group();
    };
    const uint32_t* meeting_begin = std::lower_bound(side.meeting_edges.begin(), meeting_end, first_index);
    add_group(first_index, {meeting_begin, std::exchange(meeting_end, meeting_begin)});
    add_group(0, indexes_);
  }
}

}  // namespace roundtrip
