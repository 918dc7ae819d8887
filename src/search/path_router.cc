#include "search/path_router.h"

#include <numeric>

namespace roundtrip {
namespace {

enum Channel : uint32_t { kPathChannel = 0, kCycleChannel = 1 };

constexpr size_t kStepsPerRecordMax = 64;
constexpr uint64_t kSearchingWorker = 1;
constexpr uint64_t kWorkerWithWave = uint64_t{1} << 32;

bool is_root(const CycleGraph& wave, size_t stop) {
  return stop < wave.nodes.size() && wave.nodes[stop].depth == 0;
}

Vertex get_vertex(const CycleGraph& wave, size_t stop) {
  return stop < wave.nodes.size() ? wave.nodes[stop].vertex : wave.groups[stop - wave.nodes.size()].meeting;
}

// Calls `visit(source_stop, target_stop)` for each unblocked edge, in the direction of the cycles.
template <class Visitor>
void visit_edges(const CycleGraph& wave, Visitor visit) {
  size_t stop = 0;
  for (const CycleGraph::Node& node : wave.nodes) {
    for (const uint32_t predecessor : wave.get_predecessors(node)) {
      node.direction == kForward ? visit(predecessor, stop) : visit(stop, predecessor);
    }
    ++stop;
  }
  for (const CycleGraph::Group& group : wave.groups) {
    for (const uint32_t head : wave.get_heads(group)) visit(head, stop);
    for (const uint32_t tail : wave.get_tails(group)) visit(stop, tail);
    ++stop;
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
  check_invariant(installed_.size() <= UINT16_MAX, "a path's home fits its header");
}

void PathRouter::list_steps(const CycleGraph& wave) {
  const size_t stop_count = wave.nodes.size() + wave.groups.size();
  Array<uint32_t> stop_counts(installed_.size(), 0);
  Array<Step> arrivals(stop_count);
  for (size_t stop = 0; stop < stop_count; ++stop) {
    const Vertex vertex = get_vertex(wave, stop);
    arrivals[stop] =
        is_root(wave, stop) ? Step{kNoVertex, 0} : Step{vertex, stop_counts[get_owner(vertex)]++};
  }
  first_steps_.assign(stop_count + 2, 0);
  visit_edges(wave, [this](size_t source, size_t) { ++first_steps_[source + 2]; });
  std::partial_sum(first_steps_.begin(), first_steps_.end(), first_steps_.begin());
  steps_.resize(first_steps_.back());
  visit_edges(wave,
              [&](size_t source, size_t target) { steps_[first_steps_[source + 1]++] = arrivals[target]; });
}

// A record is varint(2 * step count + is_continuation), varint(group index + 1), and the steps.
uint64_t PathRouter::install_wave(const CycleGraph& wave, bool is_searching) {
  for (InstalledWave& installed : installed_) installed = {};
  list_steps(wave);
  Round round(context_.exchange, {[this](uint32_t home, ByteSpan batch) { receive_stops(home, batch); }});
  for (size_t stop = 0; stop < wave.nodes.size() + wave.groups.size(); ++stop) {
    if (is_root(wave, stop)) continue;
    const uint32_t owner = get_owner(get_vertex(wave, stop));
    size_t step = first_steps_[stop];
    do {
      const size_t count = std::min(first_steps_[stop + 1] - step, kStepsPerRecordMax);
      uint8_t* end = round.reserve(owner, (2 + 2 * count) * kVarintBytesMax);
      end = write_varint(end, 2 * count + (step > first_steps_[stop] ? 1 : 0));
      end = write_varint(end, stop < wave.nodes.size() ? 0 : stop - wave.nodes.size() + 1);
      for (const size_t end_step = step + count; step < end_step; ++step) {
        const bool is_closing = steps_[step].vertex == kNoVertex;
        end = write_varint(end, is_closing ? 0 : uint64_t{steps_[step].stop} + 1);
        if (!is_closing) end = codec_.store_vertex(end, steps_[step].vertex);
      }
      round.commit(owner, end);
    } while (step < first_steps_[stop + 1]);
  }
  return round.finish((is_searching ? kSearchingWorker : 0) + (wave.groups.empty() ? 0 : kWorkerWithWave));
}

void PathRouter::receive_stops(uint32_t home, ByteSpan batch) {
  auto& [stops, steps] = installed_[home];
  for (ByteReader reader(batch); !reader.is_at_end();) {
    const uint64_t tag = reader.read_varint();
    const auto group_index = static_cast<uint32_t>(reader.read_varint() - 1);
    if (tag % 2 == 0 || stops.empty()) stops.push_back({static_cast<uint32_t>(steps.size()), 0, group_index});
    stops.back().step_count += tag / 2;
    for (uint64_t i = 0; i < tag / 2; ++i) {
      const auto stop = static_cast<uint32_t>(reader.read_varint());
      steps.push_back(
          {stop == 0 ? kNoVertex : codec_.load_vertex(reader.read_bytes(codec_.get_width()).data()),
           stop - 1});
    }
  }
}

// Sends the path of `length` vertices after the start over each of `steps`. Returns the number of open paths
// sent.
uint64_t PathRouter::send_paths(Round& round, PathHeader header, const uint8_t* vertices, unsigned length,
                                std::span<const Step> steps) {
  const VertexCodec codec = codec_;
  const size_t path_bytes = size_t{length} * codec.get_width();
  std::array<Vertex, kCycleLengthMax> path{};
  for (unsigned i = 0; i < length; ++i) path[i] = codec.load_vertex(vertices, i);
  uint64_t sent_count = 0;
  for (const Step step : steps) {
    if (step.vertex == kNoVertex) {
      uint8_t* record = round.reserve(header.home, sizeof(uint32_t) + path_bytes, kCycleChannel);
      store_unaligned(record, uint32_t{header.group_index});
      std::memcpy(record + sizeof(uint32_t), vertices, kArrayPaddingBytes);
      round.commit(header.home, record + sizeof(uint32_t) + path_bytes, kCycleChannel);
      continue;
    }
    bool is_simple = true;
    for (unsigned i = 0; i < length; ++i) is_simple &= path[i] != step.vertex;
    if (!is_simple) continue;
    const uint32_t owner = get_owner(step.vertex);
    uint8_t* record = round.reserve(owner, sizeof(PathHeader) + path_bytes + codec.get_width(), kPathChannel);
    header.stop = step.stop;
    store_unaligned(record, header);
    std::memcpy(record + sizeof(PathHeader), vertices, kArrayPaddingBytes);
    round.commit(owner, codec.store_vertex(record + sizeof(PathHeader) + path_bytes, step.vertex),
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
      if (header.home >= installed_.size() || header.stop >= installed_[header.home].stops.size()) {
        throw Error(ErrorCode::kCorrupt, "a path names a node that its home did not install");
      }
      const InstalledWave& installed = installed_[header.home];
      const Stop stop = installed.stops[header.stop];
      if (stop.group_index != kNoGroup) header.group_index = stop.group_index;
      sent_count += send_paths(round, header, vertices.data(), length,
                               std::span(installed.steps).subspan(stop.first_step, stop.step_count));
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
    for (size_t stop = 0; length == 0 && stop < wave.nodes.size(); ++stop) {
      if (!is_root(wave, stop)) continue;
      static constexpr std::array<uint8_t, kArrayPaddingBytes> kEmptyPath{};
      const PathHeader header{0, kNoGroup, static_cast<uint16_t>(context_.exchange.get_worker_index())};
      sent_count += send_paths(round, header, kEmptyPath.data(), 0,
                               {steps_.data() + first_steps_[stop], steps_.data() + first_steps_[stop + 1]});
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
