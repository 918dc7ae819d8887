#include "search/heavy/top_down_hop.h"

#include "base/sort.h"
#include "search/heavy/meeting_filter.h"

namespace roundtrip {
namespace {

// The edges that are filtered together, so that the filter's cache misses overlap.
constexpr size_t kUnfilteredCountMax = 512;

// Lists the last edges of one side, some more than once.
class EdgeLister {
 public:
  // `filter` is that of the other side, or null.
  EdgeLister(WorkerContext& context, RowStream& stream, const SliceMemory& memory, SliceLayers& layers,
             LastEdges& edges, Direction direction, const MeetingFilter* filter)
      : context_(context),
        stream_(stream),
        memory_(memory),
        layers_(layers),
        edges_(edges[direction]),
        other_side_bytes_(edges[get_opposite(direction)].size_bytes()),
        direction_(direction),
        filter_(filter) {}

  // This and the private functions return false when the edges have outgrown their memory.
  bool try_list_edges() {
    const auto add_sources = [this](std::span<const Vertex> vertices) {
      sources_.append(vertices);
      return sources_.size() < memory_.source_chunk_count_max || try_read_rows();
    };
    return layers_.sides[direction_].visit_sources(layers_.get_free_bytes(memory_.top_down_layer_bytes_max),
                                                   add_sources) &&
           try_read_rows();
  }

 private:
  bool try_read_rows() {
    context_.throw_if_cancelled();
    const Slice& slice = layers_.slice;
    sort_unique_keys(sources_);
    const bool fits = stream_.visit_rows(
        sources_.size(), [this](size_t index) { return sources_[index]; }, direction_,
        slice.get_min_meeting_vertex(), slice.classes[slice.get_meeting_position()],
        [this](size_t index, Row row) { return try_add_row(sources_[index], row); });
    sources_.clear();
    return fits && try_filter_edges();
  }

  bool try_add_row(Vertex source, Row row) {
    const VertexCodec codec = stream_.get_codec();
    VertexKey* keys = edges_.extend(row.size);
    for (uint32_t i = 0; i < row.size; ++i)
      keys[i] = make_vertex_key(codec.load_vertex(row.neighbors, i), source);
    return edges_.size() < filtered_count_ + kUnfilteredCountMax || try_filter_edges();
  }

  bool try_filter_edges() {
    // The slice was planned for a scan, by a worker with more memory.
    if (layers_.slice.meeting_modulus > 1) {
      const auto is_excluded = [this](VertexKey edge) {
        return !layers_.slice.has_meeting_residue(get_key_vertex(edge));
      };
      edges_.resize(std::remove_if(edges_.begin() + filtered_count_, edges_.end(), is_excluded) -
                    edges_.begin());
    }
    if (filter_ != nullptr) filter_->remove_absent(edges_, filtered_count_);
    filtered_count_ = edges_.size();
    return edges_.size_bytes() + other_side_bytes_ <= layers_.get_free_bytes(memory_.top_down_bytes_max);
  }

  WorkerContext& context_;
  RowStream& stream_;
  const SliceMemory& memory_;
  SliceLayers& layers_;
  Array<VertexKey>& edges_;
  size_t other_side_bytes_;
  Direction direction_;
  const MeetingFilter* filter_;
  Array<Vertex> sources_;
  size_t filtered_count_ = 0;
};

}  // namespace

bool try_find_last_edges(WorkerContext& context, RowStream& stream, const SliceMemory& memory,
                         SliceLayers& layers, LastEdges& edges) {
  const Direction smaller = layers.slice.smaller_side;
  const Direction larger = get_opposite(smaller);
  if (!EdgeLister(context, stream, memory, layers, edges, smaller, nullptr).try_list_edges()) return false;
  if (edges[smaller].empty()) return true;
  MeetingFilter filter(stream.get_layout().vertex_count());
  filter.assign(edges[smaller]);
  if (!EdgeLister(context, stream, memory, layers, edges, larger, &filter).try_list_edges()) return false;
  if (!filter.try_intersect(edges[larger], edges[smaller])) edges = {};
  for (Array<VertexKey>& side : edges) {
    sort_unique_keys(side);
    side.shrink_to_fit();
    ComputePool::run_pending_jobs();
  }
  return true;
}

}  // namespace roundtrip
