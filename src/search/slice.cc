#include "search/slice.h"

namespace roundtrip {
namespace {

constexpr double kSplitChildCountMax = 256;

}  // namespace

Slice Slice::from_task(const SearchTask& task, unsigned search_depth) {
  const SliceRecord& record = task.slice();
  if (record.forward_depth() >= search_depth ||
      static_cast<unsigned>(record.classes_size()) >= search_depth) {
    throw Error(ErrorCode::kCorrupt, "slice with forward_depth {} and {} classes does not fit max_length {}",
                record.forward_depth(), record.classes_size(), search_depth);
  }
  Slice slice{task.first_start(), search_depth, record.forward_depth(), record.first_meeting_vertex(),
              record.backward_is_smaller() ? kBackward : kForward};
  for (int i = 0; i < record.classes_size(); ++i) {
    slice.classes[i] = {record.classes(i).mask(), record.classes(i).residue()};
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
  for (unsigned position = 0; position + 1 < search_depth; ++position) {
    VertexClassRecord& vertex_class = *record.add_classes();
    vertex_class.set_mask(classes[position].mask);
    vertex_class.set_residue(classes[position].residue);
  }
  return task;
}

bool Slice::admits_length(Direction direction, unsigned length) const {
  for (unsigned depth = length; depth < get_depth(direction); ++depth) {
    if (!classes[get_position(direction, depth)].contains(0)) return false;
  }
  return true;
}

std::vector<Slice> Slice::split(unsigned position, uint32_t candidate_bits, double child_count) const {
  std::vector<Slice> children = {*this};
  uint32_t free_bits = candidate_bits & ~classes[position].mask;
  for (; free_bits != 0 && static_cast<double>(children.size()) < std::min(child_count, kSplitChildCountMax);
       free_bits &= free_bits - 1) {
    const uint32_t bit = uint32_t{1} << std::countr_zero(free_bits);
    for (size_t i = 0, count = children.size(); i < count; ++i) {
      children[i].classes[position].mask |= bit;
      children.push_back(children[i]);
      children.back().classes[position].residue |= bit;
    }
  }
  return children;
}

}  // namespace roundtrip
