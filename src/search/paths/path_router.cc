#include "search/paths/path_router.h"

#include <numeric>

namespace roundtrip {
namespace {

enum Channel : uint32_t { kPathChannel = 0, kCycleChannel = 1 };

constexpr size_t kEdgesPerRecordMax = 64;
constexpr uint64_t kSearchingWorker = 1;
constexpr uint64_t kWorkerWithWave = uint64_t{1} << 32;

bool is_root(const CycleGraph& wave, size_t route_index) {
  return route_index < wave.nodes.size() && wave.nodes[route_index].depth == 0;
}

Vertex get_vertex(const CycleGraph& wave, size_t route_index) {
  return route_index < wave.nodes.size() ? wave.nodes[route_index].vertex
                                         : wave.groups[route_index - wave.nodes.size()].meeting;
}

// Calls `visit(source_index, target_index)` for each unblocked edge, in the direction of the cycles.
template <class Visitor>
void visit_edges(const CycleGraph& wave, Visitor visit) {
  size_t route_index = 0;
  for (const CycleGraph::Node& node : wave.nodes) {
    for (const uint32_t predecessor : wave.get_predecessors(node)) {
      node.direction == kForward ? visit(predecessor, route_index) : visit(route_index, predecessor);
    }
    ++route_index;
  }
  for (const CycleGraph::Group& group : wave.groups) {
    for (const uint32_t head : wave.get_heads(group)) visit(head, route_index);
    for (const uint32_t tail : wave.get_tails(group)) visit(route_index, tail);
    ++route_index;
  }
}

}  // namespace

PathRouter::PathRouter(WorkerContext& context, const GraphLayout& layout, size_t queue_bytes,
                       SegmentWriter& writer)
    : context_(context),
      codec_(layout.vertex_count()),
      partitions_(layout.partition_count()),
      workers_(context.exchange.get_worker_count()),
      writer_(writer),
      queues_{SpillQueue(context, queue_bytes), SpillQueue(context, queue_bytes)},
      installed_(context.exchange.get_worker_count()) {
  check_invariant(installed_.size() <= UINT16_MAX, "a path's origin fits its header");
}

void PathRouter::list_edges(const CycleGraph& wave) {
  const size_t route_count = wave.nodes.size() + wave.groups.size();
  Array<uint32_t> route_counts(installed_.size(), 0);
  Array<RouteEdge> arrivals(route_count);
  for (size_t route_index = 0; route_index < route_count; ++route_index) {
    const Vertex vertex = get_vertex(wave, route_index);
    arrivals[route_index] = is_root(wave, route_index) ? RouteEdge{kNoVertex, 0}
                                                       : RouteEdge{vertex, route_counts[get_owner(vertex)]++};
  }
  first_edges_.assign(route_count + 2, 0);
  visit_edges(wave, [this](size_t source, size_t) { ++first_edges_[source + 2]; });
  std::partial_sum(first_edges_.begin(), first_edges_.end(), first_edges_.begin());
  edges_.resize(first_edges_.back());
  visit_edges(wave,
              [&](size_t source, size_t target) { edges_[first_edges_[source + 1]++] = arrivals[target]; });
}

// A record is varint(2 * edge count + is_continuation), varint(group index + 1), and the edges.
uint64_t PathRouter::install_wave(const CycleGraph& wave, bool is_searching) {
  for (InstalledWave& installed : installed_) installed = {};
  list_edges(wave);
  Round round(context_.exchange,
              {[this](uint32_t origin, ByteSpan batch) { receive_route_nodes(origin, batch); }});
  for (size_t route_index = 0; route_index < wave.nodes.size() + wave.groups.size(); ++route_index) {
    if (is_root(wave, route_index)) continue;
    const uint32_t owner = get_owner(get_vertex(wave, route_index));
    size_t edge = first_edges_[route_index];
    do {
      const size_t count = std::min(first_edges_[route_index + 1] - edge, kEdgesPerRecordMax);
      uint8_t* end = round.reserve(owner, (2 + 2 * count) * kVarintBytesMax);
      end = write_varint(end, 2 * count + (edge > first_edges_[route_index] ? 1 : 0));
      end = write_varint(end, route_index < wave.nodes.size() ? 0 : route_index - wave.nodes.size() + 1);
      for (const size_t end_edge = edge + count; edge < end_edge; ++edge) {
        const bool is_closing = edges_[edge].vertex == kNoVertex;
        end = write_varint(end, is_closing ? 0 : uint64_t{edges_[edge].route_index} + 1);
        if (!is_closing) end = codec_.store_vertex(end, edges_[edge].vertex);
      }
      round.commit(owner, end);
    } while (edge < first_edges_[route_index + 1]);
  }
  return round.finish((is_searching ? kSearchingWorker : 0) + (wave.groups.empty() ? 0 : kWorkerWithWave));
}

void PathRouter::receive_route_nodes(uint32_t origin, ByteSpan batch) {
  auto& [route_nodes, edges] = installed_[origin];
  for (ByteReader reader(batch); !reader.is_at_end();) {
    const uint64_t tag = reader.read_varint();
    const auto group_index = static_cast<uint32_t>(reader.read_varint() - 1);
    if (tag % 2 == 0 || route_nodes.empty())
      route_nodes.push_back({static_cast<uint32_t>(edges.size()), 0, group_index});
    route_nodes.back().edge_count += tag / 2;
    for (uint64_t i = 0; i < tag / 2; ++i) {
      const auto route_index = static_cast<uint32_t>(reader.read_varint());
      edges.push_back(
          {route_index == 0 ? kNoVertex : codec_.load_vertex(reader.read_bytes(codec_.get_width()).data()),
           route_index - 1});
    }
  }
}

// Sends the path of `length` vertices after the start over each of `edges`. Returns the number of open paths
// sent.
uint64_t PathRouter::send_paths(Round& round, PathHeader header, const uint8_t* vertices, unsigned length,
                                std::span<const RouteEdge> edges) {
  const VertexCodec codec = codec_;
  const size_t path_bytes = size_t{length} * codec.get_width();
  std::array<Vertex, kCycleLengthMax> path{};
  for (unsigned i = 0; i < length; ++i) path[i] = codec.load_vertex(vertices, i);
  uint64_t sent_count = 0;
  for (const RouteEdge edge : edges) {
    if (edge.vertex == kNoVertex) {
      uint8_t* record = round.reserve(header.origin, sizeof(uint32_t) + path_bytes, kCycleChannel);
      store_unaligned(record, uint32_t{header.group_index});
      std::memcpy(record + sizeof(uint32_t), vertices, kArrayPaddingBytes);
      round.commit(header.origin, record + sizeof(uint32_t) + path_bytes, kCycleChannel);
      continue;
    }
    bool is_simple = true;
    for (unsigned i = 0; i < length; ++i) is_simple &= path[i] != edge.vertex;
    if (!is_simple) continue;
    const uint32_t owner = get_owner(edge.vertex);
    uint8_t* record = round.reserve(owner, sizeof(PathHeader) + path_bytes + codec.get_width(), kPathChannel);
    header.route_index = edge.route_index;
    store_unaligned(record, header);
    std::memcpy(record + sizeof(PathHeader), vertices, kArrayPaddingBytes);
    round.commit(owner, codec.store_vertex(record + sizeof(PathHeader) + path_bytes, edge.vertex),
                 kPathChannel);
    ++sent_count;
  }
  return sent_count;
}

uint64_t PathRouter::extend_paths(Round& round, SpillQueue& queue, unsigned length) {
  uint64_t sent_count = 0;
  for (Buffer batch; queue.try_pop_batch(batch);) {
    for (ByteReader reader(batch); !reader.is_at_end();) {
      auto header = reader.read_value<PathHeader>();
      const ByteSpan vertices = reader.read_bytes(size_t{length} * codec_.get_width());
      if (header.origin >= installed_.size() ||
          header.route_index >= installed_[header.origin].route_nodes.size()) {
        throw Error(ErrorCode::kCorrupt, "a path names a node that its origin did not install");
      }
      const InstalledWave& installed = installed_[header.origin];
      const RouteNode route_node = installed.route_nodes[header.route_index];
      if (route_node.group_index != kNoGroup) header.group_index = route_node.group_index;
      sent_count +=
          send_paths(round, header, vertices.data(), length,
                     std::span(installed.edges).subspan(route_node.first_edge, route_node.edge_count));
    }
  }
  return sent_count;
}

void PathRouter::receive_cycles(ByteSpan batch, unsigned length) {
  std::array<Vertex, kCycleLengthMax> cycle{};
  for (ByteReader reader(batch); !reader.is_at_end();) {
    const auto group_index = reader.read_value<uint32_t>();
    const ByteSpan vertices = reader.read_bytes(size_t{length} * codec_.get_width());
    for (unsigned i = 0; i < length; ++i) cycle[i] = codec_.load_vertex(vertices.data(), i);
    assembler_.add_cycle(group_index, std::span(cycle).first(length));
  }
}

bool PathRouter::run_wave(const CycleGraph& wave, bool is_searching) {
  const uint64_t worker_counts = install_wave(wave, is_searching);
  assembler_.start_graph(wave);
  uint64_t open_path_count = worker_counts / kWorkerWithWave;
  for (unsigned length = 0; open_path_count > 0; ++length) {
    Round round(context_.exchange,
                {[&](uint32_t, ByteSpan batch) { queues_[(length + 1) % 2].push_batch(batch); },
                 [&](uint32_t, ByteSpan batch) { receive_cycles(batch, length); }});
    uint64_t sent_count = extend_paths(round, queues_[length % 2], length);
    for (size_t route_index = 0; length == 0 && route_index < wave.nodes.size(); ++route_index) {
      if (!is_root(wave, route_index)) continue;
      static constexpr std::array<uint8_t, kArrayPaddingBytes> kEmptyPath{};
      const PathHeader header{0, kNoGroup, static_cast<uint16_t>(context_.exchange.get_worker_index())};
      sent_count += send_paths(
          round, header, kEmptyPath.data(), 0,
          {edges_.data() + first_edges_[route_index], edges_.data() + first_edges_[route_index + 1]});
    }
    open_path_count = round.finish(sent_count);
  }
  const uint64_t written_count = writer_.write_block(assembler_.finish_graph());
  if (written_count != assembler_.get_cycle_count()) {
    throw Error(ErrorCode::kCorrupt, "{} paths closed, but their half paths form {} cycles",
                assembler_.get_cycle_count(), written_count);
  }
  return worker_counts % kWorkerWithWave > 0;
}

}  // namespace roundtrip
