#include "results/cycle_graph.h"

#include <numeric>

#include "results/vertex_numbering.h"

namespace roundtrip {
namespace {

void append_list(std::span<const uint32_t> entries, Array<Reference>& references) {
  for (const uint32_t entry : entries) references.push_back(entry);
  references.back() |= kListEndFlag;
}

// A question about one account keeps a few pairings of a block, so the passes over a column skip each group
// of this many elements that has nothing to keep. The tests of a whole group compile to vector instructions.
constexpr size_t kGroupSize = 64;

// Calls `visit` with the bounds of each group of `flags` that may have an element other than 0.
void visit_flagged_groups(std::span<const uint32_t> flags, auto visit) {
  size_t first = 0;
  for (; first + kGroupSize <= flags.size(); first += kGroupSize) {
    if (flags[first] != 0 || std::reduce(&flags[first], &flags[first] + kGroupSize, 0U, std::bit_or()) != 0)
      visit(first, first + kGroupSize);
  }
  visit(first, flags.size());
}

void keep_values(Array<uint32_t>& values, std::span<const uint32_t> is_kept) {
  size_t count = 0;
  visit_flagged_groups(is_kept.first(values.size()), [&](size_t first, size_t end) {
    for (size_t i = first; i < end; count += is_kept[i++]) values[count] = values[i];
  });
  values.resize(count);
}

// Also sets `is_used` for the entries of the kept lists. `is_kept` has one element for each list.
void keep_lists(Array<Reference>& references, std::span<const uint32_t> is_kept,
                std::span<uint32_t> is_used) {
  size_t count = 0;
  size_t position = 0;
  size_t list = 0;  // that has the reference at `position`
  visit_flagged_groups(is_kept, [&](size_t first_list, size_t end_list) {
    // A list has at least one reference, so a group of references ends at most that many lists.
    for (; list + kGroupSize <= first_list; position += kGroupSize) {
      list +=
          std::transform_reduce(&references[position], &references[position] + kGroupSize, 0U, std::plus(),
                                [](Reference reference) { return reference / kListEndFlag; });
    }
    while (list < end_list) {
      const Reference reference = references[count] = references[position++];
      count += is_kept[list];
      list += is_list_end(reference);
    }
  });
  references.resize(count);
  for (const Reference reference : references) is_used[get_entry_index(reference)] = 1;
}

// Replaces each flag that is 1 with the number of such flags before it.
void number_flags(std::span<uint32_t> flags) {
  uint32_t count = 0;
  visit_flagged_groups(flags, [&](size_t first, size_t end) {
    for (size_t i = first; i < end; ++i) count += std::exchange(flags[i], count);
  });
}

// Marks each list that has a marked entry. `entry_marks` is empty if there is none.
void mark_lists(std::span<const Reference> references, std::span<const uint32_t> entry_marks,
                uint32_t* list_marks) {
  if (entry_marks.empty()) return;
  for (const Reference reference : references) {
    if (entry_marks[get_entry_index(reference)] != 0) *list_marks = 1;
    list_marks += is_list_end(reference);
  }
}

void renumber_references(std::span<Reference> references, std::span<const uint32_t> new_indexes) {
  for (Reference& reference : references)
    reference = new_indexes[get_entry_index(reference)] | (reference & kListEndFlag);
}

auto list_vertex_columns(auto& graph) {
  std::vector columns = {std::span(graph.starts)};
  for (auto& side : graph.layers) {
    for (auto& layer : side) columns.emplace_back(layer.vertices);
  }
  for (auto& set : graph.pairing_sets) columns.emplace_back(set.meetings);
  return columns;
}

void visit_columns(CycleGraph& graph, auto visit) {
  const auto visit_each = [&](auto&... columns) { (visit(columns), ...); };
  visit_each(graph.starts, graph.self_loops);
  for (auto& side : graph.layers) {
    for (CycleGraph::Layer& layer : side) visit_each(layer.vertices, layer.predecessors);
  }
  for (CycleGraph::PairingSet& set : graph.pairing_sets)
    visit_each(set.start_indexes, set.meetings, set.entries[kForward], set.entries[kBackward]);
}

}  // namespace

unsigned CycleGraph::get_depth(Direction side) const {
  unsigned depth = 0;
  while (depth < kEntryDepthMax && !layers[side][depth + 1].vertices.empty()) ++depth;
  return depth;
}

Array<Vertex> CycleGraph::list_vertices() const { return concatenate_columns(list_vertex_columns(*this)); }

Array<Vertex> CycleGraph::number_vertices() { return roundtrip::number_vertices(list_vertex_columns(*this)); }

uint32_t CycleGraph::add_entry(Vertex vertex, Direction side, unsigned depth,
                               std::span<const uint32_t> predecessors) {
  Layer& layer = layers[side][depth];
  layer.vertices.push_back(vertex);
  append_list(predecessors, layer.predecessors);
  return static_cast<uint32_t>(layer.vertices.size() - 1);
}

size_t CycleGraph::find_or_add_pairing_set(Depths depths) {
  const size_t index = std::ranges::find(pairing_sets, depths, &PairingSet::depths) - pairing_sets.begin();
  if (index == pairing_sets.size()) pairing_sets.emplace_back().depths = depths;
  return index;
}

void CycleGraph::add_pairing(uint32_t start_index, Vertex meeting, Depths depths,
                             std::span<const uint32_t> heads, std::span<const uint32_t> tails) {
  PairingSet& set = pairing_sets[find_or_add_pairing_set(depths)];
  set.start_indexes.push_back(start_index);
  set.meetings.push_back(meeting);
  append_list(heads, set.entries[kForward]);
  append_list(tails, set.entries[kBackward]);
}

void CycleGraph::keep_pairings(std::span<const uint32_t> is_kept) {
  // By entry: first whether it is used, and then its new index.
  std::array<std::array<Array<uint32_t>, kEntryDepthMax + 1>, 2> marks;
  const auto get_marks = [&](Direction side, unsigned depth) -> std::span<uint32_t> {
    Array<uint32_t>& column = marks[depth == 0 ? kForward : side][depth];
    if (column.empty()) column.assign(get_vertices(side, depth).size(), 0);
    return column;
  };
  const std::span start_marks = get_marks(kForward, 0);
  for (const uint32_t start_index : self_loops) start_marks[start_index] = 1;
  for (PairingSet& set : pairing_sets) {
    const std::span is_kept_in_set = is_kept.first(set.meetings.size());
    is_kept = is_kept.subspan(is_kept_in_set.size());
    keep_values(set.start_indexes, is_kept_in_set);
    keep_values(set.meetings, is_kept_in_set);
    for (const Direction side : kDirections)
      keep_lists(set.entries[side], is_kept_in_set, get_marks(side, set.depths[side]));
  }
  for (const Direction side : kDirections) {
    for (unsigned depth = get_depth(side); depth > 0; --depth) {
      keep_lists(layers[side][depth].predecessors, get_marks(side, depth), get_marks(side, depth - 1));
      keep_values(layers[side][depth].vertices, get_marks(side, depth));
    }
  }
  keep_values(starts, start_marks);

  for (const Direction side : kDirections) {
    for (Array<uint32_t>& column : marks[side]) number_flags(column);
    for (unsigned depth = get_depth(side); depth > 0; --depth)
      renumber_references(layers[side][depth].predecessors, get_marks(side, depth - 1));
    for (PairingSet& set : pairing_sets)
      renumber_references(set.entries[side], get_marks(side, set.depths[side]));
  }
  for (PairingSet& set : pairing_sets) renumber_references(set.start_indexes, start_marks);
  renumber_references(self_loops, start_marks);
}

void CycleGraph::keep_pairings_through(std::span<const uint8_t> is_marked, unsigned min_length,
                                       unsigned max_length) {
  const auto is_dropped_loop = [&](uint32_t index) {
    return min_length > 1 || is_marked[starts[index]] == 0;
  };
  self_loops.resize(std::ranges::remove_if(self_loops, is_dropped_loop).begin() - self_loops.begin());
  std::erase_if(pairing_sets, [&](const PairingSet& set) {
    return set.get_cycle_length() < min_length || set.get_cycle_length() > max_length;
  });
  // By Direction, depth and entry: whether one of its walks has a marked vertex.
  std::array<std::array<Array<uint32_t>, kEntryDepthMax + 1>, 2> marks;
  const auto append_marks = [&](std::span<const Vertex> vertices, Array<uint32_t>& column) {
    uint32_t* const first = column.extend(vertices.size());
    std::ranges::transform(vertices, first, [&](Vertex vertex) { return is_marked[vertex]; });
    return first;
  };
  for (const Direction side : kDirections) {
    for (unsigned depth = 0; depth <= get_depth(side); ++depth) {
      uint32_t* const list_marks = append_marks(get_vertices(side, depth), marks[side][depth]);
      if (depth > 0) mark_lists(layers[side][depth].predecessors, marks[side][depth - 1], list_marks);
      if (std::reduce(marks[side][depth].begin(), marks[side][depth].end(), 0U, std::bit_or()) == 0)
        marks[side][depth] = {};
    }
  }
  Array<uint32_t> is_kept;
  for (const PairingSet& set : pairing_sets) {
    uint32_t* const list_marks = append_marks(set.meetings, is_kept);
    for (const Direction side : kDirections)
      mark_lists(set.entries[side], marks[side][set.depths[side]], list_marks);
  }
  keep_pairings(is_kept);
}

void CycleGraph::append_graph(const CycleGraph& graph) {
  const uint32_t start_index = add_start(graph.starts[0]);
  // Before the entries of `depth` are appended.
  const auto append_references = [&](Direction side, unsigned depth, std::span<const Reference> references,
                                     Array<Reference>& column) {
    const uint32_t offset = depth == 0 ? start_index : layers[side][depth].vertices.size();
    std::ranges::transform(references, column.extend(references.size()),
                           [=](Reference reference) { return reference + offset; });
  };
  append_references(kForward, 0, graph.self_loops, self_loops);
  for (const PairingSet& added : graph.pairing_sets) {
    if (added.meetings.empty()) continue;
    PairingSet& set = pairing_sets[find_or_add_pairing_set(added.depths)];
    append_references(kForward, 0, added.start_indexes, set.start_indexes);
    set.meetings.append(added.meetings);
    for (const Direction side : kDirections)
      append_references(side, set.depths[side], added.entries[side], set.entries[side]);
  }
  for (const Direction side : kDirections) {
    for (unsigned depth = graph.get_depth(side); depth > 0; --depth) {
      layers[side][depth].vertices.append(graph.layers[side][depth].vertices);
      append_references(side, depth - 1, graph.layers[side][depth].predecessors,
                        layers[side][depth].predecessors);
    }
  }
}

size_t CycleGraph::count_pairings() const {
  size_t count = 0;
  for (const PairingSet& set : pairing_sets) count += set.meetings.size();
  return count;
}

// Only small columns keep their memory, because the large ones differ from graph to graph.
void CycleGraph::clear() {
  constexpr size_t kKeptCapacityMax = 4096;
  visit_columns(*this, [](Array<uint32_t>& column) {
    column.clear();
    if (column.capacity() > kKeptCapacityMax) column.shrink_to_fit();
  });
}

void CycleGraph::shrink_to_fit() {
  visit_columns(*this, [](Array<uint32_t>& column) { column.shrink_to_fit(); });
}

}  // namespace roundtrip
