#include "results/block_codec.h"

#include <numeric>

#include "results/accounts/account_packing.h"
#include "results/block_format.h"
#include "results/column_codec.h"
#include "results/legacy_records.h"

namespace roundtrip {
namespace {

Array<Reference> make_single_lists(std::span<const uint32_t> indexes) {
  Array<Reference> references(indexes);
  for (Reference& reference : references) reference |= kListEndFlag;
  return references;
}

// Decodes `list_count` lists of entries of `side` and `depth`.
Array<Reference> decode_lists(ByteReader& reader, const CycleGraph& graph, Direction side, unsigned depth,
                              size_t list_count) {
  Array<Reference> references = decode_column(reader, depth > 0, graph.get_vertices(side, depth).size());
  if (depth == 0) references = make_single_lists(references);
  const size_t end_count =
      std::transform_reduce(references.begin(), references.end(), 0U, std::plus(),
                            [](Reference reference) { return reference / kListEndFlag; });
  check_block_format(end_count == list_count && (references.empty() || is_list_end(references.back())),
                     "a column has the wrong number of lists");
  return references;
}

CycleGraph decode_columns(ByteReader reader, size_t account_count) {
  CycleGraph graph;
  // The vertices are one column, so that each new account is the successor of the greatest index so far.
  const Array<Vertex> all_vertices = decode_column(reader, false, account_count);
  std::span<const Vertex> vertices = all_vertices;
  const auto take_vertices = [&](uint64_t count) {
    check_block_format(count <= vertices.size(), "the column of vertices is too short");
    return Array<Vertex>(std::exchange(vertices, vertices.subspan(count)).first(count));
  };
  graph.starts = take_vertices(reader.read_varint());
  graph.self_loops = decode_column(reader, false, graph.starts.size());
  for (const Direction side : kDirections) {
    for (unsigned depth = 1;; ++depth) {
      const uint64_t count = reader.read_varint();
      if (count == 0) break;
      check_block_format(depth <= kEntryDepthMax, "a side has too many layers");
      graph.layers[side][depth] = {take_vertices(count), decode_lists(reader, graph, side, depth - 1, count)};
    }
  }
  while (!vertices.empty()) {
    const unsigned fields = reader.read_value<uint8_t>();
    const CycleGraph::Depths depths = {fields % (1U << kHalfLengthBits), fields >> kHalfLengthBits};
    CycleGraph::PairingSet& set = graph.pairing_sets[graph.find_or_add_pairing_set(depths)];
    check_block_format(set.get_cycle_length() <= kCycleLengthMax, "a cycle length is out of range");
    check_block_format(set.meetings.empty(), "two pairing sets have the same depths");
    set.start_indexes = decode_column(reader, false, graph.starts.size());
    set.meetings = take_vertices(set.start_indexes.size());
    for (const Direction side : kDirections)
      set.entries[side] = depths[side] == 0
                              ? make_single_lists(set.start_indexes)
                              : decode_lists(reader, graph, side, depths[side], set.meetings.size());
  }
  check_block_format(reader.is_at_end(), "bytes follow the last pairing");
  return graph;
}

// Returns the start index of each list of `references`, given that of each entry. Checks that the entries of
// a list agree on it, and that the list's element of `vertices` is not that start vertex.
Array<uint32_t> derive_start_indexes(const CycleGraph& graph, std::span<const uint32_t> entry_start_indexes,
                                     std::span<const Reference> references,
                                     std::span<const Vertex> vertices) {
  Array<uint32_t> start_indexes(vertices.size(), 0);
  if (graph.starts.size() > 1) {
    bool has_conflict = false;
    bool is_list_start = true;
    uint32_t previous_index = 0;
    for (size_t list = 0; const Reference reference : references) {
      const uint32_t start_index = start_indexes[list] = entry_start_indexes[get_entry_index(reference)];
      has_conflict |= (std::exchange(previous_index, start_index) != start_index) > is_list_start;
      is_list_start = is_list_end(reference);
      list += is_list_start;
    }
    check_block_format(!has_conflict, "a list has entries of two start vertices");
  }
  for (size_t i = 0; i < vertices.size(); ++i)
    check_block_format(vertices[i] != graph.starts[start_indexes[i]], "a path returns to its start vertex");
  return start_indexes;
}

void check_start_vertices(const CycleGraph& graph, Direction side) {
  Array<uint32_t> start_indexes(graph.starts.size());  // of the entries of `depth`
  std::iota(start_indexes.begin(), start_indexes.end(), 0);
  for (unsigned depth = 0; depth <= graph.get_depth(side); ++depth) {
    const CycleGraph::Layer& layer = graph.layers[side][depth];
    if (depth > 0)
      start_indexes = derive_start_indexes(graph, start_indexes, layer.predecessors, layer.vertices);
    for (const CycleGraph::PairingSet& set : graph.pairing_sets) {
      if (set.depths[side] != depth) continue;
      check_block_format(
          std::ranges::equal(derive_start_indexes(graph, start_indexes, set.entries[side], set.meetings),
                             set.start_indexes),
          "a pairing has entries of another start vertex");
    }
  }
}

}  // namespace

void encode_block(const CycleGraph& graph, const AccountList& accounts, Buffer& block) {
  block.resize(sizeof(BlockHeader));
  pack_accounts(accounts, block);
  encode_column(graph.list_vertices(), false, block);
  append_varint(block, graph.starts.size());
  encode_column(graph.self_loops, false, block);
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= graph.get_depth(side); ++depth) {
      append_varint(block, graph.layers[side][depth].vertices.size());
      encode_column(graph.layers[side][depth].predecessors, depth > 1, block);
    }
    append_varint(block, 0);
  }
  for (const CycleGraph::PairingSet& set : graph.pairing_sets) {
    if (set.meetings.empty()) continue;
    block.push_back(static_cast<uint8_t>(set.depths[kForward] | set.depths[kBackward] << kHalfLengthBits));
    encode_column(set.start_indexes, false, block);
    for (const Direction side : kDirections) {
      if (set.depths[side] > 0) encode_column(set.entries[side], true, block);
    }
  }
  write_block_header(block);
}

CycleGraph decode_block_graph(uint8_t version, ByteReader bytes, size_t account_count) {
  return version >= kColumnBlockVersionMin ? decode_columns(bytes, account_count)
                                           : decode_legacy_records(version, bytes, account_count);
}

void check_block_graph(const CycleGraph& graph) {
  for (const Direction side : kDirections) check_start_vertices(graph, side);
}

}  // namespace roundtrip
