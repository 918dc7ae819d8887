#include "search/slice.h"

#include <cmath>

namespace roundtrip {

Slice Slice::from_task(const SearchTask& task, unsigned search_depth) {
  const SliceRecord& record = task.slice();
  if (record.forward_depth() >= search_depth ||
      static_cast<unsigned>(record.classes_size()) >= search_depth) {
    throw Error(ErrorCode::kCorrupt, "slice with forward_depth {} and {} classes does not fit max_length {}",
                record.forward_depth(), record.classes_size(), search_depth);
  }
  Slice slice{task.first_start(),
              search_depth,
              record.forward_depth(),
              record.first_meeting_vertex(),
              record.backward_is_smaller() ? kBackward : kForward,
              record.meeting_modulus(),
              record.meeting_residue()};
  for (int i = 0; i < record.classes_size(); ++i) {
    slice.classes[i] = {record.classes(i).first_key(), record.classes(i).last_key()};
  }
  return slice;
}

SearchTask Slice::to_task() const {
  SearchTask task;
  task.set_first_start(start);
  task.set_end_start(start + 1);
  SliceRecord& record = *task.mutable_slice();
  record.set_forward_depth(forward_depth);
  record.set_first_meeting_vertex(first_meeting_vertex);
  record.set_backward_is_smaller(smaller_side == kBackward);
  record.set_meeting_modulus(meeting_modulus);
  record.set_meeting_residue(meeting_residue);
  for (unsigned position = 0; position + 1 < search_depth; ++position) {
    VertexClassRecord& vertex_class = *record.add_classes();
    vertex_class.set_first_key(classes[position].first_key);
    vertex_class.set_last_key(classes[position].last_key);
  }
  return task;
}

bool Slice::admits_length(Direction direction, unsigned length) const {
  for (unsigned depth = length; depth < get_depth(direction); ++depth) {
    if (!classes[get_position(direction, depth)].contains(0)) return false;
  }
  return true;
}

bool Slice::admits_self_loop() const {
  return first_meeting_vertex <= start && classes[get_meeting_position()].contains(start) &&
         has_meeting_residue(start) && admits_length(kForward, 1) && admits_length(kBackward, 1);
}

std::vector<Slice> Slice::split_class(unsigned position, VertexClass occupied, double child_count) const {
  const uint64_t key_count = uint64_t{occupied.last_key} - occupied.first_key + 1;
  const auto count = static_cast<uint64_t>(std::ceil(std::clamp(child_count, 1.0, kSplitChildCountMax)));
  std::vector<Slice> children(std::min(count, key_count), *this);
  for (size_t i = 1; i < children.size(); ++i) {
    const auto boundary = static_cast<uint32_t>(occupied.first_key + key_count * i / children.size());
    children[i - 1].classes[position].last_key = boundary - 1;
    children[i].classes[position].first_key = boundary;
  }
  return children;
}

std::vector<Slice> Slice::split_by_residue(uint32_t modulus) const {
  std::vector<Slice> children(modulus, *this);
  for (uint32_t residue = 0; residue < modulus; ++residue) {
    children[residue].meeting_modulus = modulus;
    children[residue].meeting_residue = residue;
  }
  return children;
}

std::vector<Slice> Slice::isolate_meeting_vertex(Vertex vertex) const {
  const auto [first_key, last_key] = classes[get_meeting_position()];
  const uint32_t key = get_class_key(vertex);
  std::vector<Slice> children;
  const auto add_child = [&](VertexClass meeting_class) {
    children.emplace_back(*this).classes[get_meeting_position()] = meeting_class;
  };
  if (first_key < key) add_child({first_key, key - 1});
  if (key < last_key) add_child({key + 1, last_key});
  add_child({key, key});
  return children;
}

}  // namespace roundtrip
