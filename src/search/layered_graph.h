// What the blocking pass has scanned. A node is a vertex that a walk of exactly `depth` edges over
// higher-ranked vertices connects with the start; its predecessors are the nodes one edge nearer to the
// start.
//
// Merging the nodes of one vertex and depth keeps the graph polynomial in size however many paths there are.
// Correctness does not depend on it, so a layer may be merged in chunks. Nodes of different depths are never
// merged, so no cycle is lost to a shorter route that reached one of its vertices first.
#pragma once

#include "graph/direction.h"
#include "graph/vertex_index.h"
#include "search/vertex_key.h"

namespace roundtrip {

class LayeredGraph {
 public:
  static constexpr uint32_t kNotCopied = (1U << 27) - 1;

  struct Node {
    Vertex vertex;
    uint32_t predecessor;      // the only predecessor, or the first link if `has_links`
    float walk_count;          // an upper bound on the simple paths, up to rounding
    uint32_t copy_index : 27;  // for the BlockBuilder
    uint32_t depth : 4;
    uint32_t has_links : 1;
  };

  struct Size {
    size_t get_bytes() const { return node_count * sizeof(Node) + link_count * sizeof(Link); }

    size_t node_count;
    size_t link_count;
  };

  Size get_size() const { return {nodes_.size(), links_.size()}; }
  // The nodes that remain must have gained no predecessor since `size` was taken.
  void truncate(Size size) {
    nodes_.resize(size.node_count);
    links_.resize(size.link_count);
  }
  size_t get_node_count() const { return nodes_.size(); }
  size_t get_memory_bytes() const { return get_size().get_bytes(); }
  Node& get_node(size_t index) { return nodes_[index]; }
  const Node& get_node(size_t index) const { return nodes_[index]; }
  void clear() { truncate({0, 0}); }

  uint32_t add_root(Vertex start) {
    nodes_.push_back({start, 0, 1, kNotCopied, 0, 0});
    return static_cast<uint32_t>(nodes_.size() - 1);
  }

  // Adds a node that is not merged with others of its vertex.
  uint32_t add_child(uint32_t parent_index, Vertex vertex) {
    const Node parent = nodes_[parent_index];
    nodes_.push_back({vertex, parent_index, parent.walk_count, kNotCopied, parent.depth + 1U, 0});
    return static_cast<uint32_t>(nodes_.size() - 1);
  }

  // Adds the edge from node `parent_index` to `vertex`, unless it is a self-loop. `layer` indexes the nodes
  // at the edge's end.
  void add_edge(uint32_t parent_index, Vertex vertex, VertexIndex& layer) {
    if (vertex == nodes_[parent_index].vertex) return;
    const uint32_t index = layer.find_or_insert(vertex, static_cast<uint32_t>(nodes_.size()));
    if (index == nodes_.size()) {
      add_child(parent_index, vertex);
    } else {
      merge_edge(index, parent_index);
    }
  }
  void merge_edge(uint32_t index, uint32_t parent_index) {
    nodes_[index].walk_count += nodes_[parent_index].walk_count;
    add_predecessor(nodes_[index], parent_index);
  }

  void prefetch_predecessor(const Node& node) const {
    __builtin_prefetch(node.has_links ? static_cast<const void*>(links_.data() + node.predecessor)
                                      : nodes_.data() + node.predecessor);
  }

  template <class Visitor>
  void visit_predecessors(const Node& node, Visitor visit) const {
    if (node.has_links) {
      for (uint32_t link = node.predecessor; link != kNoLink; link = links_[link].next)
        visit(links_[link].node);
    } else if (node.depth > 0) {
      visit(node.predecessor);
    }
  }

 private:
  static constexpr uint32_t kNoLink = UINT32_MAX;

  struct Link {
    uint32_t node;
    uint32_t next;
  };

  void add_predecessor(Node& node, uint32_t predecessor) {
    if (!node.has_links) {
      links_.push_back({node.predecessor, kNoLink});
      node.predecessor = static_cast<uint32_t>(links_.size() - 1);
      node.has_links = 1;
    }
    links_.push_back({predecessor, node.predecessor});
    node.predecessor = static_cast<uint32_t>(links_.size() - 1);
  }

  Array<Node> nodes_;
  Array<Link> links_;
};

// An edge from a node to a candidate meeting vertex. Sorting groups matches by vertex, then by depth.
using Match = VertexKey;
inline Match make_match(Vertex meeting, size_t node_index) {
  return make_vertex_key(meeting, static_cast<uint32_t>(node_index));
}
inline Vertex get_meeting_vertex(Match match) { return get_key_vertex(match); }
inline uint32_t get_node_index(Match match) { return get_key_value(match); }

}  // namespace roundtrip
