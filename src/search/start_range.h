#pragma once

#include "base/divider.h"
#include "search/search.h"

namespace roundtrip {

// The start vertices first, first + stride, ... below end.
struct StartRange {
  static StartRange from_task(const SearchTask& task) {
    return {task.first_start(), task.end_start(), get_start_stride(task)};
  }

  bool is_empty() const { return first >= end; }
  uint32_t get_count() const { return divide_rounding_up(end - first, stride); }
  // Removes and returns the first `count`, or all if there are fewer.
  StartRange take_prefix(uint64_t count) {
    const auto next = static_cast<Vertex>(std::min<uint64_t>(first + count * stride, end));
    return {std::exchange(first, next), next, stride};
  }

  Vertex first;
  Vertex end;
  uint32_t stride;
};

}  // namespace roundtrip
