#include "search/paths/path_router.h"

#include <numeric>

#include "base/sort.h"

namespace roundtrip {
namespace {

enum Channel : uint32_t { kPathChannel = 0, kCycleChannel = 1 };

constexpr size_t kEdgesPerRecordMax = 64;
constexpr uint64_t kSearchingWorker = 1;
constexpr uint64_t kWorkerWithWave = uint64_t{1} << 32;

// The fields of a gathered path's key, from the lowest. The origin has the remaining 16 bits.
constexpr unsigned kPathIndexBitCount = 20;
constexpr unsigned kRouteIndexBitCount = 28;
constexpr uint64_t kGatheredPathCountMax = uint64_t{1} << kPathIndexBitCount;
constexpr uint64_t kRouteNodeCountMax = uint64_t{1} << kRouteIndexBitCount;

bool contains_vertex(ByteSpan vertices, VertexCodec codec, Vertex vertex) {
  bool is_found = false;
  for (size_t offset = 0; offset < vertices.size(); offset += codec.get_width())
    is_found |= codec.load_vertex(vertices.data() + offset) == vertex;
  return is_found;
}

bool is_root(const Wave& wave, size_t route_index) {
  return route_index < wave.nodes.size() && wave.nodes[route_index].depth == 0;
}

Vertex get_vertex(const Wave& wave, size_t route_index) {
  return route_index < wave.nodes.size() ? wave.nodes[route_index].vertex
                                         : wave.groups[route_index - wave.nodes.size()].meeting;
}

// Calls `visit(source_index, target_index)` for each unblocked edge, in the direction of the cycles.
template <class Visitor>
void visit_edges(const Wave& wave, Visitor visit) {
  size_t route_index = 0;
  for (const Wave::Node& node : wave.nodes) {
    for (const uint32_t predecessor : wave.get_predecessors(node)) {
      node.direction == kForward ? visit(predecessor, route_index) : visit(route_index, predecessor);
    }
    ++route_index;
  }
  for (const Wave::Group& group : wave.groups) {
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
      installed_(context.exchange.get_worker_count()),
      assembler_(codec_),
      gathered_bytes_max_(queue_bytes / 4) {
  check_invariant(installed_.size() <= UINT16_MAX, "a path's origin fits its key");
}

void PathRouter::list_edges(const Wave& wave) {
  const size_t route_count = wave.nodes.size() + wave.groups.size();
  check_invariant(route_count <= kRouteNodeCountMax, "a route index fits a path's key");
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
uint64_t PathRouter::install_wave(const Wave& wave, bool is_searching) {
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

std::span<const PathRouter::RouteEdge> PathRouter::get_edges(uint32_t origin, uint32_t route_index) const {
  const RouteNode& route_node = installed_[origin].route_nodes[route_index];
  return std::span(installed_[origin].edges).subspan(route_node.first_edge, route_node.edge_count);
}

// Removes the paths that have `vertex`. Returns false if none is left. `bundle` is valid until the next call.
inline bool PathRouter::try_exclude_vertex(PathBundle& bundle, Vertex vertex) {
  if (contains_vertex(bundle.suffix, codec_, vertex)) return false;
  if (!contains_vertex(bundle.prefixes, codec_, vertex)) return true;
  const size_t prefix_bytes = size_t{bundle.prefix_length} * codec_.get_width();
  remaining_prefixes_.clear();
  for (size_t offset = 0; offset < bundle.prefixes.size(); offset += prefix_bytes) {
    const ByteSpan prefix = bundle.prefixes.subspan(offset, prefix_bytes);
    if (contains_vertex(prefix, codec_, vertex)) {
      --bundle.path_count;
    } else {
      remaining_prefixes_.append(prefix);
    }
  }
  bundle.prefixes = remaining_prefixes_;
  return bundle.path_count > 0;
}

// An open bundle is preceded by varint(origin) and varint(route index), and has the recipient's vertex.
void PathRouter::send_bundle(Round& round, uint32_t origin, const PathBundle& bundle,
                             std::span<const RouteEdge> edges) {
  const size_t record_bytes_max = 2 * kVarintBytesMax + bundle.get_record_bytes_max() + sizeof(Vertex);
  for (const RouteEdge edge : edges) {
    if (edge.vertex == kNoVertex) {
      round.commit(origin, bundle.write_record(round.reserve(origin, record_bytes_max, kCycleChannel)),
                   kCycleChannel);
      continue;
    }
    PathBundle simple_paths = bundle;
    if (!try_exclude_vertex(simple_paths, edge.vertex)) continue;
    const uint32_t owner = get_owner(edge.vertex);
    uint8_t* end = round.reserve(owner, record_bytes_max, kPathChannel);
    end = simple_paths.write_record(write_varint(write_varint(end, origin), edge.route_index));
    round.commit(owner, codec_.store_vertex(end, edge.vertex), kPathChannel);
    ++sent_bundle_count_;
  }
}

void PathRouter::send_gathered_paths(Round& round, unsigned length) {
  sort_keys(gathered_keys_);
  const size_t path_bytes = size_t{length} * codec_.get_width();
  const size_t prefix_bytes = path_bytes - codec_.get_width();
  for (const uint64_t* key = gathered_keys_.begin(); key != gathered_keys_.end();) {
    const uint64_t node_key = *key / kGatheredPathCountMax;
    const auto origin = static_cast<uint32_t>(node_key / kRouteNodeCountMax);
    const auto route_index = static_cast<uint32_t>(node_key % kRouteNodeCountMax);
    PathBundle bundle{installed_[origin].route_nodes[route_index].group_index, 0, length - 1};
    bundled_prefixes_.clear();
    do {
      const ByteSpan path(&gathered_paths_[*key % kGatheredPathCountMax * path_bytes], path_bytes);
      bundled_prefixes_.append(path.first(prefix_bytes));
      bundle.suffix = path.subspan(prefix_bytes);
      ++bundle.path_count;
    } while (++key != gathered_keys_.end() && *key / kGatheredPathCountMax == node_key &&
             bundle.path_count < PathBundle::kPathCountMax);
    bundle.prefixes = bundled_prefixes_;
    send_bundle(round, origin, bundle, get_edges(origin, route_index));
  }
  gathered_keys_.clear();
  gathered_paths_.clear();
}

void PathRouter::extend_paths(Round& round, SpillQueue& queue, unsigned length) {
  for (Buffer batch; queue.try_pop_batch(batch);) {
    for (ByteReader reader(batch); !reader.is_at_end();) {
      const auto origin = static_cast<uint32_t>(reader.read_varint());
      const auto route_index = static_cast<uint32_t>(reader.read_varint());
      const PathBundle bundle = PathBundle::read_record(reader, codec_, length);
      if (origin >= installed_.size() || route_index >= installed_[origin].route_nodes.size())
        throw Error(ErrorCode::kCorrupt, "a path names a node that its origin did not install");
      if (bundle.group_index != PathBundle::kNoGroup ||
          installed_[origin].route_nodes[route_index].group_index == PathBundle::kNoGroup) {
        send_bundle(round, origin, bundle, get_edges(origin, route_index));
        continue;
      }
      gathered_keys_.push_back((origin * kRouteNodeCountMax + route_index) * kGatheredPathCountMax +
                               gathered_keys_.size());
      gathered_paths_.append(bundle.suffix);
      if (gathered_keys_.size() == kGatheredPathCountMax ||
          gathered_keys_.size_bytes() + gathered_paths_.size() >= gathered_bytes_max_) {
        send_gathered_paths(round, length);
      }
    }
  }
  send_gathered_paths(round, length);
}

void PathRouter::receive_cycles(ByteSpan batch, unsigned length) {
  for (ByteReader reader(batch); !reader.is_at_end();)
    assembler_.add_cycles(PathBundle::read_record(reader, codec_, length));
}

bool PathRouter::run_wave(const CycleGraph& block, bool is_searching) {
  const Wave wave = make_wave(block);
  const uint64_t worker_counts = install_wave(wave, is_searching);
  assembler_.start_graph(wave);
  uint64_t open_bundle_count = worker_counts / kWorkerWithWave;
  for (unsigned length = 0; open_bundle_count > 0; ++length) {
    Round round(context_.exchange,
                {[&](uint32_t, ByteSpan batch) { queues_[(length + 1) % 2].push_batch(batch); },
                 [&](uint32_t, ByteSpan batch) { receive_cycles(batch, length); }});
    extend_paths(round, queues_[length % 2], length);
    for (size_t route_index = 0; length == 0 && route_index < wave.nodes.size(); ++route_index) {
      if (!is_root(wave, route_index)) continue;
      static constexpr std::array<uint8_t, kArrayPaddingBytes> kEmptyPath{};
      send_bundle(round, context_.exchange.get_worker_index(), {.suffix = std::span(kEmptyPath).first(0)},
                  {edges_.data() + first_edges_[route_index], edges_.data() + first_edges_[route_index + 1]});
    }
    open_bundle_count = round.finish(std::exchange(sent_bundle_count_, 0));
  }
  CycleGraph cycles = make_cycle_graph(assembler_.finish_graph());
  const uint64_t written_count = writer_.write_block(cycles);
  if (written_count != assembler_.get_cycle_count()) {
    throw Error(ErrorCode::kCorrupt, "{} paths closed, but their half paths form {} cycles",
                assembler_.get_cycle_count(), written_count);
  }
  return worker_counts % kWorkerWithWave > 0;
}

}  // namespace roundtrip
