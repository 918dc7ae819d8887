// Collective reads of an array that is distributed like the vertices.
#pragma once

#include <vector>

#include "exchange/all_to_all.h"
#include "scc/worker.h"

namespace roundtrip {

// One round of requests and one of replies. Reads of one vertex that are close together share a request.
class FetchBatch {
 public:
  FetchBatch(SccWorker& worker, size_t value_bytes);

  // Returns false once the batch is full.
  bool add_read(size_t position, Vertex vertex, VertexLocation location) {
    Buffer& request = requests_[location.worker_index];
    RecentRead& recent = recent_reads_[vertex % recent_reads_.size()];
    if (recent.vertex != vertex) {
      recent = {vertex, static_cast<uint32_t>(request.size() / sizeof(uint32_t))};
      append_value(request, location.index);
    }
    reads_.push_back({static_cast<uint32_t>(position), location.worker_index, recent.reply_index});
    return request.size() < request_bytes_max_ && reads_.size() < read_count_max_;
  }

  // Over all workers.
  struct Totals {
    bool has_reads;  // local ones included
    bool has_requests;
    bool has_more_reads;
  };

  // Collective.
  template <class Value, class Visitor>
  Totals finish(const Array<Value>& values, bool has_reads, bool has_more_reads, Visitor& visit) {
    std::vector<Buffer> replies(requests_.size());
    const Totals totals =
        send_requests({has_reads, !reads_.empty(), has_more_reads}, [&](uint32_t sender, ByteSpan batch) {
          const size_t count = batch.size() / sizeof(uint32_t);
          uint8_t* reply = replies[sender].extend(count * sizeof(Value));
          const Value* source = values.data();
          for (size_t i = 0; i < count; ++i) {
            store_unaligned(reply + i * sizeof(Value),
                            source[load_unaligned<uint32_t>(&batch[i * sizeof(uint32_t)])]);
          }
        });
    if (!totals.has_requests) return totals;
    replies = exchange_buffers(worker_.exchange, std::move(replies));
    for (const Read& read : reads_) {
      visit(read.position,
            load_unaligned<Value>(&replies[read.worker_index][read.reply_index * sizeof(Value)]));
    }
    return totals;
  }

 private:
  struct Read {
    uint32_t position;
    uint32_t worker_index;
    uint32_t reply_index;
  };
  struct RecentRead {
    Vertex vertex = kNoVertex;
    uint32_t reply_index = 0;
  };

  Totals send_requests(Totals local, BatchHandler answer_requests);

  SccWorker& worker_;
  size_t read_count_max_;
  size_t request_bytes_max_;  // per worker, which bounds what all others can ask of one
  std::vector<Buffer> requests_;
  Array<Read> reads_;
  std::array<RecentRead, 1024> recent_reads_;
};

// Collective. Calls `visit(i, value)` for each i below `count`, in any order, with the element of the owner's
// `values` for the vertex `get_vertex(i)`. `owners` has a method locate_vertex. Returns false if `count` is
// zero on all workers.
template <class Owners, class Value, class GetVertex, class Visitor>
bool fetch_values(SccWorker& worker, const Owners& owners, const Array<Value>& values, size_t count,
                  GetVertex get_vertex, Visitor visit) {
  const uint32_t worker_index = worker.worker_index;
  for (size_t position = 0;;) {
    FetchBatch batch(worker, sizeof(Value));
    for (bool has_space = true; has_space && position < count; ++position) {
      const Vertex vertex = get_vertex(position);
      const VertexLocation location = owners.locate_vertex(vertex);
      if (location.worker_index == worker_index) {
        visit(position, Value(values[location.index]));
      } else {
        has_space = batch.add_read(position, vertex, location);
      }
    }
    const FetchBatch::Totals totals = batch.finish(values, count > 0, position < count, visit);
    if (!totals.has_more_reads) return totals.has_reads;
  }
}

// Collective. Replaces each of `vertices` by its element of the owner's `values`.
template <class Owners>
void translate_vertices(SccWorker& worker, const Owners& owners, const Array<Vertex>& values,
                        std::span<Vertex> vertices) {
  fetch_values(
      worker, owners, values, vertices.size(), [vertices](size_t i) { return vertices[i]; },
      [vertices](size_t i, Vertex value) { vertices[i] = value; });
}

// Collective pointer jumping. For each of `indexes`, calls `jump(index, value)` with the value of the vertex
// `get_parent(index)` until that returns true.
template <class Owners, class Value, class GetParent, class Jump>
void jump_pointers(SccWorker& worker, const Owners& owners, const Array<Value>& values,
                   Array<uint32_t> indexes, GetParent get_parent, Jump jump) {
  constexpr uint32_t kFinished = UINT32_MAX;
  const auto get_vertex = [&](size_t i) { return get_parent(indexes[i]); };
  const auto visit = [&](size_t i, const Value& value) {
    if (jump(indexes[i], value)) indexes[i] = kFinished;
  };
  while (fetch_values(worker, owners, values, indexes.size(), get_vertex, visit)) {
    indexes.resize(std::remove(indexes.begin(), indexes.end(), kFinished) - indexes.begin());
  }
}

// Collective. `parents` is a forest whose roots point to themselves. Points every vertex to its root.
template <class Owners>
void compress_paths(SccWorker& worker, const Owners& owners, Array<Vertex>& parents) {
  Array<uint32_t> indexes;
  for (uint32_t index = 0; index < parents.size(); ++index) {
    if (parents[index] != owners.get_vertex(index)) indexes.push_back(index);
  }
  jump_pointers(
      worker, owners, parents, std::move(indexes), [&](uint32_t index) { return parents[index]; },
      [&](uint32_t index, Vertex next) { return std::exchange(parents[index], next) == next; });
}

}  // namespace roundtrip
