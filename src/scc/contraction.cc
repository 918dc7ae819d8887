#include "scc/contraction.h"

#include "base/sort.h"
#include "graph/packed_key.h"
#include "scc/fetch.h"

namespace roundtrip {
namespace {

constexpr uint32_t kNoRow = UINT32_MAX;

// A component points to its smallest root, whose own component points to no larger one, so there is no cycle.
Array<Vertex> select_representatives(SccWorker& worker, const VertexRanges& ranges, const Adjacency& members,
                                     Array<Vertex> roots) {
  for (uint32_t component = 0; component < members.get_row_count(); ++component) {
    const std::span<const uint32_t> indexes = members.get_row(component);
    Vertex root = kNoVertex;
    for (const uint32_t index : indexes) root = std::min(root, roots[index]);
    for (const uint32_t index : indexes)
      roots[index] = root != kNoVertex ? root : ranges.get_vertex(indexes[0]);
  }
  compress_paths(worker, ranges, roots);
  return roots;
}

class Contraction {
 public:
  Contraction(SccWorker& worker, OrderedGraph& graph, Array<Vertex> representatives)
      : worker_(worker),
        graph_(graph),
        representatives_(std::move(representatives)),
        next_rows_(graph.get_row_count(), kNoRow),
        is_appended_(graph.get_row_count()) {}

  void merge_members(const LocalComponents& components, const std::vector<bool>& is_finished,
                     uint64_t degree_max) {
    Array<uint64_t> keys;  // (representative, local index)
    for (uint32_t index = 0; index < graph_.get_row_count(); ++index) {
      if (representatives_[index] != graph_.ranges.get_vertex(index)) {
        keys.push_back(pack_key(representatives_[index], index));
      }
    }
    if (worker_.exchange.reduce_all(keys.size(), Reduction::kSum) == 0) return;
    sort_keys(keys);
    record_merges(keys);
    graph_.in_edges.compact_rows([&](uint32_t index, std::span<Vertex> row) {
      return is_finished[components.component_indexes[index]] ? 0 : row.size();
    });
    translate_vertices(worker_, graph_.ranges, representatives_, graph_.in_edges.neighbors);
    graph_.in_edges.compact_rows([&](uint32_t index, std::span<Vertex> row) {
      return std::remove(row.begin(), row.end(), representatives_[index]) - row.begin();
    });
    link_rows(keys, degree_max);
  }

  void renumber_rows(const Adjacency& members, const std::vector<bool>& is_finished) {
    // Any value other than kNoVertex keeps the out-edges of a row that is not reached yet.
    Array<Vertex> new_vertices = std::move(representatives_);
    Adjacency rows{Array<uint32_t>(1, 0), Array<Vertex>(graph_.in_edges.neighbors.size())};
    Array<Vertex> identities;
    for (uint32_t component = 0; component < members.get_row_count(); ++component) {
      for (const uint32_t index : members.get_row(component)) {
        new_vertices[index] = kNoVertex;
        if (is_finished[component] || is_appended_[index] || !try_append_row(index, new_vertices, rows))
          continue;
        new_vertices[index] = static_cast<Vertex>(identities.size());
        identities.push_back(graph_.identities[index]);
      }
    }
    rows.neighbors.resize(rows.offsets.back());
    graph_.in_edges = std::move(rows);
    graph_.identities = std::move(identities);

    VertexRanges ranges(worker_.exchange, graph_.get_row_count());
    for (Vertex& vertex : new_vertices) vertex = vertex == kNoVertex ? kNoVertex : ranges.get_vertex(vertex);
    translate_vertices(worker_, graph_.ranges, new_vertices, graph_.in_edges.neighbors);
    graph_.ranges = std::move(ranges);
  }

 private:
  // The representative becomes a root of the forest again, in case an earlier contraction made it a member.
  void record_merges(const Array<uint64_t>& keys) {
    Array<Vertex> parents(keys.size());
    std::ranges::transform(keys, parents.begin(), get_high_half);
    translate_vertices(worker_, graph_.ranges, graph_.identities, parents);
    RepresentativeWriter writer(worker_);
    for (size_t i = 0; i < keys.size(); ++i) {
      if (i == 0 || parents[i] != parents[i - 1]) writer.set_representative(parents[i], parents[i]);
      writer.set_representative(graph_.identities[get_low_half(keys[i])], parents[i]);
    }
    writer.finish();
  }

  void append_row(uint32_t head, uint32_t index) {
    next_rows_[index] = std::exchange(next_rows_[head], index);
  }

  void link_rows(const Array<uint64_t>& keys, uint64_t degree_max) {
    Adjacency& rows = graph_.in_edges;
    // Each edge from a member to its representative is one more row to append.
    Round round(worker_.exchange, {handle_records<uint64_t>([&](uint64_t edge) {
                  next_rows_.push_back(kNoRow);
                  append_row(get_high_half(edge), rows.get_row_count());
                  rows.neighbors.push_back(get_low_half(edge));
                  rows.offsets.push_back(static_cast<uint32_t>(rows.neighbors.size()));
                })});
    for (size_t i = 0; i < keys.size();) {
      const Vertex representative = get_high_half(keys[i]);
      const VertexLocation location = graph_.ranges.locate_vertex(representative);
      uint32_t head = graph_.ranges.is_local(representative) ? location.index : kNoRow;
      uint64_t degree = head == kNoRow ? 0 : rows.get_degree(head);
      for (; i < keys.size() && get_high_half(keys[i]) == representative; ++i) {
        const uint32_t index = get_low_half(keys[i]);
        if (rows.get_degree(index) == 0) continue;
        degree += rows.get_degree(index);
        is_appended_[index] = head != kNoRow && degree <= degree_max;
        if (is_appended_[index]) {
          append_row(head, index);
          continue;
        }
        head = index;
        degree = rows.get_degree(index);
        round.send(location.worker_index, pack_key(location.index, graph_.ranges.get_vertex(index)));
      }
    }
    round.finish();
  }

  // Copies the list of rows that starts at `head`, without the edges from dropped local rows. Returns false
  // if no edge is left.
  bool try_append_row(uint32_t head, const Array<Vertex>& new_vertices, Adjacency& rows) const {
    uint32_t end = rows.offsets.back();
    for (uint32_t index = head; index != kNoRow; index = next_rows_[index]) {
      for (const Vertex source : graph_.in_edges.get_row(index)) {
        if (graph_.ranges.is_local(source) && new_vertices[graph_.ranges.get_index(source)] == kNoVertex)
          continue;
        rows.neighbors[end++] = source;
      }
    }
    if (end == rows.offsets.back()) return false;
    rows.offsets.push_back(end);
    return true;
  }

  SccWorker& worker_;
  OrderedGraph& graph_;
  Array<Vertex> representatives_;
  // Linked lists of the rows to concatenate.
  Array<uint32_t> next_rows_;
  std::vector<bool> is_appended_;
};

// Removes the edges from dropped vertices, and the duplicates that a direct-mapped table finds.
void remove_redundant_edges(OrderedGraph& graph) {
  Array<uint64_t> recent_edges(size_t{1} << 14, UINT64_MAX);
  graph.in_edges.compact_rows([&](uint32_t index, std::span<Vertex> row) {
    size_t kept_count = 0;
    for (const Vertex source : row) {
      const uint64_t edge = pack_key(index, source);
      const bool is_new = std::exchange(recent_edges[source & (recent_edges.size() - 1)], edge) != edge;
      row[kept_count] = source;
      kept_count += is_new && source != kNoVertex ? 1 : 0;
    }
    return kept_count;
  });
}

}  // namespace

void contract_components(SccWorker& worker, OrderedGraph& graph, const LocalComponents& components,
                         Array<Vertex> roots, const std::vector<bool>& is_finished, uint64_t degree_max) {
  Contraction contraction(worker, graph,
                          select_representatives(worker, graph.ranges, components.members, std::move(roots)));
  contraction.merge_members(components, is_finished, degree_max);
  contraction.renumber_rows(components.members, is_finished);
  remove_redundant_edges(graph);
}

}  // namespace roundtrip
