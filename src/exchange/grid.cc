#include "exchange/grid.h"

#include <algorithm>
#include <cmath>

namespace roundtrip {

Grid::Grid(uint32_t worker_index, uint32_t worker_count)
    : worker_index_(worker_index),
      worker_count_(worker_count),
      column_count_(std::max(static_cast<uint32_t>(std::ceil(std::sqrt(worker_count))), 1U)),
      row_begin_(worker_index / column_count_ * column_count_) {}

uint32_t Grid::get_relay(uint32_t destination) const {
  const uint32_t relay = row_begin_ + destination % column_count_;
  return relay < worker_count_ ? relay : relay - column_count_;
}

std::vector<uint32_t> Grid::list_relays() const {
  std::vector<uint32_t> relays(column_count_);
  for (uint32_t column = 0; column < column_count_; ++column) relays[column] = get_relay(column);
  return relays;
}

uint32_t Grid::count_relay_sources() const {
  const bool is_last_in_column = worker_index_ + column_count_ >= worker_count_;
  return is_last_in_column ? worker_count_ - row_begin_ : column_count_;
}

std::vector<uint32_t> Grid::list_column_members() const {
  std::vector<uint32_t> members;
  for (uint32_t index = worker_index_ - row_begin_; index < worker_count_; index += column_count_) {
    members.push_back(index);
  }
  return members;
}

std::optional<uint32_t> Grid::get_tree_parent() const {
  if (worker_index_ == 0) return std::nullopt;
  return worker_index_ == row_begin_ ? 0 : row_begin_;
}

// The root lists the rows' first workers before its own row, because they have a further hop to make.
std::vector<uint32_t> Grid::list_tree_children() const {
  std::vector<uint32_t> children;
  if (worker_index_ != row_begin_) return children;
  if (worker_index_ == 0) {
    children = list_column_members();
    children.erase(children.begin());
  }
  for (uint32_t index = row_begin_ + 1; index < std::min(row_begin_ + column_count_, worker_count_);
       ++index) {
    children.push_back(index);
  }
  return children;
}

}  // namespace roundtrip
