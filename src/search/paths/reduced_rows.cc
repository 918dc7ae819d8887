#include "search/paths/reduced_rows.h"

#include <algorithm>

namespace roundtrip {
namespace {

constexpr size_t kRowsPerVertexMax = 8;
constexpr size_t kTableBytesPerRow = 64;

}  // namespace

bool ReducedRow::is_valid(const Path& path, unsigned depth) const {
  return path[0] < min_vertex && depth >= depth_min &&
         std::ranges::all_of(blockers, [&](Vertex blocker) { return find_depth(path, blocker) > 0; });
}

size_t ReducedRow::get_memory_bytes() const {
  return kTableBytesPerRow + sizeof(ReducedRow) + (neighbors.size() + blockers.size()) * sizeof(Vertex);
}

const ReducedRow* ReducedRowTable::find_row(Vertex vertex, const Path& path, unsigned depth) const {
  const auto entry = rows_.find(vertex);
  if (entry == rows_.end()) return nullptr;
  const ReducedRow* shortest = nullptr;
  for (const ReducedRow& row : entry->second) {
    if ((shortest == nullptr || row.neighbors.size() < shortest->neighbors.size()) &&
        row.is_valid(path, depth))
      shortest = &row;
  }
  return shortest;
}

void ReducedRowTable::remove_rows(std::vector<ReducedRow>& rows, auto is_removed) {
  std::erase_if(rows, [&](const ReducedRow& row) {
    if (!is_removed(row)) return false;
    memory_bytes_ -= row.get_memory_bytes();
    return true;
  });
}

void ReducedRowTable::add_row(Vertex vertex, Vertex start, ReducedRow row) {
  const auto is_expired = [&](const ReducedRow& other) { return other.min_vertex <= start; };
  std::vector<ReducedRow>& rows = rows_[vertex];
  remove_rows(rows, is_expired);
  if (rows.size() == kRowsPerVertexMax) {
    const auto evicted = std::ranges::min_element(rows, {}, &ReducedRow::saved_steps);
    memory_bytes_ -= evicted->get_memory_bytes();
    rows.erase(evicted);
  }
  memory_bytes_ += row.get_memory_bytes();
  rows.push_back(std::move(row));
  if (memory_bytes_ <= memory_bytes_max_) return;
  for (uint64_t steps_min = 1; memory_bytes_ > memory_bytes_max_ / 4 * 3; steps_min *= 2) {
    for (auto& entry : rows_) {
      remove_rows(entry.second, [&](const ReducedRow& other) {
        return memory_bytes_ > memory_bytes_max_ / 4 * 3 &&
               (is_expired(other) || other.saved_steps < steps_min);
      });
    }
  }
  boost::unordered::erase_if(rows_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace roundtrip
