#include "search/slice.h"

#include "search/pruned_edges.h"
#include "search/query/vertex_filter.h"
#include "search/search.h"

namespace roundtrip {

Slice Slice::from_task(const SearchTask& task, unsigned search_depth) {
  const SliceRecord& record = task.slice();
  if (record.forward_depth() == 0 || record.forward_depth() >= search_depth ||
      static_cast<unsigned>(record.classes_size()) != search_depth - 1 ||
      record.exit_position() >= search_depth - 1 ||
      record.meeting_residue() >= std::max(record.meeting_modulus(), 1U) ||
      std::ranges::any_of(record.classes(),
                          [](const auto& keys) { return keys.first_key() > keys.last_key(); })) {
    throw Error(ErrorCode::kCorrupt,
                "slice with forward_depth {} and {} classes is invalid for max_length {}",
                record.forward_depth(), record.classes_size(), search_depth);
  }
  Slice slice{task.first_start(), {record.forward_depth(), search_depth - record.forward_depth()}};
  for (int i = 0; i < record.classes_size(); ++i) {
    slice.classes[i] = {record.classes(i).first_key(), record.classes(i).last_key()};
  }
  slice.meeting_modulus = std::max(record.meeting_modulus(), 1U);
  slice.meeting_residue = record.meeting_residue();
  slice.is_reversed = record.is_reversed();
  if (record.has_exit_position()) slice.exit_position = record.exit_position();
  return slice;
}

SearchTask Slice::to_task() const {
  SearchTask task;
  task.set_first_start(start);
  task.set_end_start(start + 1);
  SliceRecord& record = *task.mutable_slice();
  record.set_forward_depth(depths[kForward]);
  record.set_meeting_modulus(meeting_modulus);
  record.set_meeting_residue(meeting_residue);
  record.set_is_reversed(is_reversed);
  if (exit_position) record.set_exit_position(*exit_position);
  for (unsigned position = 0; position < get_position_count(); ++position) {
    VertexClassRecord& vertex_class = *record.add_classes();
    vertex_class.set_first_key(classes[position].first_key);
    vertex_class.set_last_key(classes[position].last_key);
  }
  return task;
}

Array<Vertex> Slice::list_meeting_vertices(uint64_t graph_vertex_count) const {
  Array<Vertex> vertices;
  std::array<uint64_t, kVertexChunkSize / 64> bits;
  const uint32_t step = meeting_modulus;
  for (uint64_t first = start + (uint64_t{meeting_residue} + step - start % step) % step;
       first < graph_vertex_count; first += kVertexChunkSize * step) {
    const uint32_t count = std::min(kVertexChunkSize, divide_rounding_up(graph_vertex_count - first, step));
    Vertex* const chunk = vertices.extend(count);
    for (uint32_t i = 0; i < count; ++i) chunk[i] = static_cast<Vertex>(first) + i * step;
    vertices.resize(vertices.size() - count +
                    select_vertices({get_meeting_class()}, chunk, count, bits.data()));
  }
  return vertices;
}

bool Slice::has_cycle(std::span<const Vertex> cycle) const {
  if (depths[kForward] == 0) return true;
  const auto length = static_cast<unsigned>(cycle.size());
  const std::array<unsigned, 2> lengths = length == 1 ? std::array{1U, 1U} : cut_cycle(*this, length);
  const Vertex meeting = cycle[lengths[kForward] % length];
  if (!get_meeting_class().contains(meeting) || !has_meeting_residue(meeting)) return false;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth < depths[side]; ++depth) {
      const Vertex vertex =
          depth > lengths[side] ? 0 : cycle[(side == kForward ? depth : length - depth) % length];
      if (!get_class(side, depth).contains(vertex)) return false;
    }
  }
  return true;
}

std::vector<Slice> Slice::split_at_keys(unsigned position, std::span<const uint32_t> keys) const {
  std::vector<Slice> parts = {*this};
  for (const uint32_t key : keys) {
    VertexClass& last_class = parts.back().classes[position];
    if (key <= last_class.first_key || key > last_class.last_key) continue;
    last_class.last_key = key - 1;
    parts.emplace_back(*this).classes[position].first_key = key;
  }
  return parts;
}

std::vector<Slice> Slice::split_evenly(unsigned position, size_t count) const {
  std::vector<Slice> parts(std::min<uint64_t>(count, classes[position].get_key_count()), *this);
  for (size_t i = 0; i < parts.size(); ++i)
    parts[i].classes[position] = classes[position].get_part(i, parts.size());
  return parts;
}

bool Slice::try_merge(const Slice& next) {
  const auto get_other_fields = [](const Slice& slice) {
    return std::tie(slice.start, slice.depths, slice.meeting_modulus, slice.meeting_residue,
                    slice.exit_position);
  };
  if (get_other_fields(*this) != get_other_fields(next)) return false;
  const auto [own, other] = std::ranges::mismatch(classes, next.classes);
  if (own == classes.end() || uint64_t{own->last_key} + 1 != other->first_key ||
      !std::equal(own + 1, classes.end(), other + 1)) {
    return false;
  }
  own->last_key = other->last_key;
  return true;
}

double estimate_start_count(const SearchTask& task) {
  auto count =
      static_cast<double>(divide_rounding_up(task.end_start() - task.first_start(), get_start_stride(task)));
  if (task.slice().has_work_share()) count *= task.slice().work_share();
  for (const VertexClassRecord& record : task.slice().classes())
    count *= VertexClass{record.first_key(), record.last_key()}.get_fraction();
  return count / std::max(task.slice().meeting_modulus(), 1U);
}

}  // namespace roundtrip
