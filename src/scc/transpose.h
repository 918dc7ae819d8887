// Every change to the residual graph is a rebuild: the workers send their in-edges to the owners of the
// sources, which filter them into out-edges, and those are sent back as the new in-edges.
#pragma once

#include <functional>

#include "exchange/spill_queue.h"
#include "scc/worker.h"

namespace roundtrip {

// Tags an edge, so that the owner of its other endpoint can decide whether to keep it.
using EdgeGroup = uint8_t;
inline constexpr EdgeGroup kRemovedGroup = 0;
inline constexpr EdgeGroup kDefaultGroup = 1;

// One round that collects edges from all workers into rows.
class RowBuilder {
 public:
  static constexpr uint32_t kNoRow = UINT32_MAX;
  // Returns the row that stores an edge sent to `index`, or kNoRow to drop it.
  using RowSelector = std::function<uint32_t(uint32_t index, EdgeGroup group)>;

  // Without a `select_row`, every edge is stored in the row to which it is sent.
  explicit RowBuilder(SccWorker& worker, RowSelector select_row = {});

  // Adds `neighbor` to the row of each of `vertices`, other than `neighbor` itself.
  void send_edges(std::span<const Vertex> vertices, Vertex neighbor, EdgeGroup group = kDefaultGroup);
  // Throws kOutOfMemory if the rows exceed the worker's edge capacity.
  Adjacency finish();
  // Over all workers; valid after finish.
  uint64_t get_sent_count() const { return sent_count_; }

 private:
  void receive_edges(ByteSpan batch);

  SccWorker& worker_;
  RowSelector select_row_;
  VertexCodec index_codec_;
  VertexCodec vertex_codec_;
  Array<uint32_t> degrees_;
  Array<uint32_t> pairs_;  // row and neighbor alternately, not yet in `queue_`
  SpillQueue queue_;
  uint64_t stored_count_ = 0;
  uint64_t sent_count_ = 0;
  Round round_;
};

// Removes duplicates and self-loops from `out_edges`, and derives the in-edges.
ResidualGraph make_residual_graph(SccWorker& worker, Adjacency out_edges);

// Returns whether the vertices of kRemovedGroup have enough of the edges to pay for a rebuild. If not, a
// later step finds their components again.
bool is_worth_rebuilding(SccWorker& worker, const ResidualGraph& graph, const Array<EdgeGroup>& groups);

// Keeps the edges whose endpoints have the same entry in `groups`, unless that is kRemovedGroup.
// `send_more_edges` may add out-edges to the vertices of kDefaultGroup; it can still read `graph`.
void rebuild_graph(SccWorker& worker, ResidualGraph& graph, const Array<EdgeGroup>& groups,
                   const std::function<void(RowBuilder&)>& send_more_edges = {});

}  // namespace roundtrip
