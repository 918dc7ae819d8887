#include "search/query/meeting_scan.h"

#include "base/compute_pool.h"
#include "search/query/owner_query.h"
#include "search/query/row_locator.h"

namespace roundtrip {
namespace {

// The sides take turns per chunk, and each turn has to bring its bitmap back into the second-level cache.
constexpr size_t kChunkEdgeCountTarget = size_t{1} << 19;
constexpr size_t kChunkVertexCountMax = size_t{1} << 14;
constexpr size_t kGroupEdgeCountMax = 2048;

// Finds the neighbors of many rows that are in one bitmap. Rows are short, so they are decoded in groups and
// tested in a loop that has no branch: only then do the bitmap's cache misses overlap.
class SourceFinder {
 public:
  SourceFinder(VertexCodec codec, ByteSpan bitmap, uint32_t source_count_max)
      : codec_(codec), bitmap_(bitmap.data()), source_count_max_(source_count_max) {}

  void find_sources(std::span<const Row> rows) {
    sources_.clear();
    offsets_.assign(1, 0);
    while (!rows.empty()) {
      size_t row_count = 0;
      for (size_t edge_count = 0; row_count < rows.size(); ++row_count) {
        edge_count += rows[row_count].size;
        if (edge_count > kGroupEdgeCountMax) break;
      }
      if (row_count == 0) {
        find_in_long_row(rows[row_count++]);
      } else {
        find_in_group(rows.first(row_count));
        for (size_t i = 0, end = 0; i < row_count; ++i)
          offsets_.push_back(earlier_counts_[end += rows[i].size]);
      }
      rows = rows.subspan(row_count);
    }
  }

  std::span<const Vertex> get_sources(size_t row_index) const {
    return {sources_.data() + offsets_[row_index], sources_.data() + offsets_[row_index + 1]};
  }

 private:
  void find_in_long_row(Row row) {
    for (uint32_t first = 0; first < row.size && sources_.size() - offsets_.back() < source_count_max_;
         first += kGroupEdgeCountMax) {
      const Row part{row.neighbors + size_t{first} * codec_.get_width(),
                     std::min<uint32_t>(row.size - first, kGroupEdgeCountMax)};
      find_in_group({&part, 1});
    }
    offsets_.push_back(static_cast<uint32_t>(sources_.size()));
  }

  void find_in_group(std::span<const Row> rows) {
    const Vertex* vertices = vertices_.data();
    const uint8_t* bitmap = bitmap_;
    uint32_t* earlier_counts = earlier_counts_.data();
    const size_t edge_count = decode_rows(codec_, rows, vertices_.data()) - vertices;
    auto count = static_cast<uint32_t>(sources_.size());
    for (size_t i = 0; i < edge_count; ++i) __builtin_prefetch(&bitmap[vertices[i] / 8], 0, 2);
    for (size_t i = 0; i < edge_count; ++i) {
      earlier_counts[i] = count;
      count += bitmap[vertices[i] / 8] >> vertices[i] % 8 & 1;
    }
    earlier_counts[edge_count] = count;
    sources_.resize(count + 1);
    Vertex* sources = sources_.data();
    for (size_t i = 0; i < edge_count; ++i) sources[earlier_counts[i]] = vertices[i];
    sources_.pop_back();
    ComputePool::run_pending_jobs();
  }

  VertexCodec codec_;
  const uint8_t* bitmap_;
  uint32_t source_count_max_;
  Array<Vertex> vertices_{kGroupEdgeCountMax};
  Array<uint32_t> earlier_counts_{kGroupEdgeCountMax + 1};  // by edge of the group: the sources before it
  Array<Vertex> sources_;
  Array<uint32_t> offsets_;  // by row, into `sources_`
};

class MeetingScanner {
 public:
  MeetingScanner(const GraphPartition& partition, ByteReader query)
      : partition_(partition),
        codec_(partition.layout.vertex_count()),
        locator_(partition),
        header_(query.read_value<MeetingScanHeader>()),
        previous_vertex_(header_.first_vertex) {
    for (size_t side = 0; side < 2; ++side)
      finders_.emplace_back(codec_, query.read_bytes(MeetingScan::get_bitmap_bytes(partition.layout)),
                            header_.source_count_max);
    const uint32_t partition_count = partition.layout.partition_count();
    if (header_.stride == 0 || header_.stride % partition_count != 0 ||
        header_.first_vertex % partition_count != partition.index || header_.sparser_side > kBackward) {
      throw Error(ErrorCode::kCorrupt,
                  "scan with first_vertex {}, stride {} and sparser_side {} does not fit partition {} of {}",
                  header_.first_vertex, header_.stride, header_.sparser_side, partition.index,
                  partition_count);
    }
  }

  Buffer scan_vertices() {
    const uint64_t vertex_count = partition_.layout.vertex_count();
    answer_.resize(2 * sizeof(uint32_t));
    uint64_t vertex = header_.first_vertex;
    while (vertex < vertex_count && scanned_edge_count_ < MeetingScan::kScannedEdgeCountTarget &&
           !is_answer_full()) {
      list_rows(vertex);
      const size_t done_count = scan_rows();
      if (done_count < vertices_.size()) vertex = vertices_[done_count];
    }
    store_unaligned(answer_.data(), static_cast<Vertex>(std::min(vertex, vertex_count)));
    store_unaligned(answer_.data() + sizeof(Vertex),
                    static_cast<uint32_t>(answer_.size() - 2 * sizeof(uint32_t)));
    answer_.append(meetings_);
    return std::move(answer_);
  }

 private:
  bool is_answer_full() const {
    return !meetings_.empty() && answer_.size() + meetings_.size() >= header_.answer_bytes_target;
  }

  // Lists the vertices of one chunk and their rows, and advances `vertex` past them.
  void list_rows(uint64_t& vertex) {
    const uint64_t vertex_count = partition_.layout.vertex_count();
    vertices_.clear();
    for (Array<Row>& rows : rows_) rows.clear();
    for (size_t edge_count = 0; vertex < vertex_count && edge_count < kChunkEdgeCountTarget &&
                                vertices_.size() < kChunkVertexCountMax;
         vertex += header_.stride) {
      if (!header_.vertex_class.contains(static_cast<Vertex>(vertex))) continue;
      vertices_.push_back(static_cast<Vertex>(vertex));
      for (const Direction side : kDirections) {
        rows_[side].push_back(locator_.find_row(vertices_.back(), get_opposite(side)));
        edge_count += rows_[side].back().size;
      }
    }
  }

  // Returns the number of vertices done.
  size_t scan_rows() {
    const auto first_side = static_cast<Direction>(header_.sparser_side);
    const Direction second_side = get_opposite(first_side);
    finders_[first_side].find_sources(rows_[first_side]);
    Array<Row>& second_rows = rows_[second_side];
    Array<uint32_t> indexes(vertices_.size());  // of the vertices that the first side reaches
    size_t reached_count = 0;
    for (uint32_t index = 0; index < vertices_.size(); ++index) {
      const bool is_reached = !finders_[first_side].get_sources(index).empty();
      scanned_edge_count_ += rows_[first_side][index].size + (is_reached ? second_rows[index].size : 0);
      indexes[reached_count] = index;
      second_rows[reached_count] = second_rows[index];
      reached_count += is_reached ? 1 : 0;
    }
    second_rows.resize(reached_count);
    finders_[second_side].find_sources(second_rows);
    for (size_t i = 0; i < reached_count; ++i) {
      if (is_answer_full()) return indexes[i];
      const std::span<const Vertex> second_sources = finders_[second_side].get_sources(i);
      if (second_sources.empty()) continue;
      const Vertex vertex = vertices_[indexes[i]];
      append_varint(meetings_, (vertex - std::exchange(previous_vertex_, vertex)) / header_.stride);
      append_sources(finders_[first_side].get_sources(indexes[i]));
      append_sources(second_sources);
    }
    return vertices_.size();
  }

  void append_sources(std::span<const Vertex> sources) {
    const VertexCodec codec = codec_;
    append_varint(meetings_, sources.size());
    uint8_t* target = answer_.extend(sources.size() * codec.get_width());
    for (const Vertex source : sources) target = codec.store_vertex(target, source);
  }

  const GraphPartition& partition_;
  VertexCodec codec_;
  RowLocator locator_;
  MeetingScanHeader header_;
  std::vector<SourceFinder> finders_;  // by side

  Array<Vertex> vertices_;
  std::array<Array<Row>, 2> rows_;  // by side
  size_t scanned_edge_count_ = 0;
  Vertex previous_vertex_;
  Buffer answer_;
  Buffer meetings_;
};

}  // namespace

Buffer answer_meeting_scan(const GraphPartition& partition, ByteSpan query) {
  return MeetingScanner(partition, ByteReader(query)).scan_vertices();
}

MeetingScan::MeetingScan(PartitionClient& partitions, const GraphLayout& layout,
                         const MeetingScanHeader& header)
    : partitions_(partitions),
      layout_(layout),
      codec_(layout.vertex_count()),
      header_(header),
      query_(get_query_bytes(layout), 0) {}

void MeetingScan::add_sources(Direction direction, std::span<const Vertex> vertices) {
  uint8_t* bitmap = query_.data() + sizeof(MeetingScanHeader) + direction * get_bitmap_bytes(layout_);
  for (const Vertex vertex : vertices) bitmap[vertex / 8] |= 1U << vertex % 8;
}

void MeetingScan::fetch_answer() {
  if (!has_unscanned_vertices()) return;
  answer_ = {};
  store_unaligned(query_.data(), header_);
  answer_ = query_owner(partitions_, layout_, header_.first_vertex, query_);
  meetings_ = ByteReader(answer_);
  previous_vertex_ = std::exchange(header_.first_vertex, meetings_.read_value<Vertex>());
  sources_ = ByteReader(meetings_.read_bytes(meetings_.read_value<uint32_t>()));
  if (!has_unscanned_vertices()) query_ = {};
}

bool MeetingScan::read_edges(size_t edge_count_max, LastEdges& edges) {
  const VertexCodec codec = codec_;
  const auto first_side = static_cast<Direction>(header_.sparser_side);
  for (Array<VertexKey>& side : edges) side.clear();
  size_t edge_count = 0;
  do {
    ByteReader next = meetings_;
    const auto meeting = static_cast<Vertex>(previous_vertex_ + next.read_varint() * header_.stride);
    std::array<uint32_t, 2> counts{};
    for (uint32_t& count : counts) count = static_cast<uint32_t>(next.read_varint());
    const bool is_truncated = std::ranges::max(counts) >= header_.source_count_max;
    if (edge_count > 0 && (is_truncated || edge_count + counts[0] + counts[1] > edge_count_max)) break;
    for (size_t i = 0; i < 2; ++i) {
      const uint8_t* sources = sources_.read_bytes(size_t{counts[i]} * codec.get_width()).data();
      VertexKey* keys = edges[first_side ^ i].extend(counts[i]);
      for (uint32_t j = 0; j < counts[i]; ++j)
        keys[j] = make_vertex_key(meeting, codec.load_vertex(sources, j));
      edge_count += counts[i];
    }
    meetings_ = next;
    previous_vertex_ = meeting;
    if (is_truncated) return false;
  } while (!meetings_.is_at_end());
  return true;
}

}  // namespace roundtrip
