#include "input/files/reader_budget.h"

#include <algorithm>

#include "base/divider.h"
#include "pipeline/input_memory_error.h"

namespace roundtrip {

bool ReaderBudget::Reservation::can_resize(uint64_t size) const {
  return size <= size_ || get_other_bytes() + size <= budget_.capacity_bytes_;
}

void ReaderBudget::Reservation::set_size(uint64_t size) {
  budget_.used_bytes_ = budget_.used_bytes_ - size_ + size;
  size_ = size;
}

void ReaderBudget::Reservation::throw_shortage(uint64_t bytes_min, uint64_t bytes_max, std::string_view path,
                                               std::string_view cause, std::string_view remedy) const {
  bytes_min = std::max(bytes_min, budget_.capacity_bytes_ + 1);
  bytes_max = std::max(bytes_max, bytes_min);
  throw InputMemoryError(fmt::format("{}: reading {} takes at least {} MiB of memory; {}", path, cause,
                                     divide_rounding_up(bytes_min, uint64_t{1} << 20), remedy),
                         bytes_min - budget_.capacity_bytes_, bytes_max - budget_.capacity_bytes_);
}

}  // namespace roundtrip
