#include "input/parquet/parquet_memory_pool.h"

namespace roundtrip {
namespace {

// Arrow aborts if some of its small allocations fail.
constexpr int64_t kRefusableBytesMin = 16 << 10;

}  // namespace

arrow::Status ParquetMemoryPool::Allocate(int64_t size, int64_t alignment, uint8_t** output) {
  ARROW_RETURN_NOT_OK(check_allocation(size));
  ARROW_RETURN_NOT_OK(ProxyMemoryPool::Allocate(size, alignment, output));
  allocation_size_max_ = std::max(allocation_size_max_, size);
  reservation_.set_size(count_bytes());
  return arrow::Status::OK();
}

// The system pool copies, so both buffers exist for a moment. Only the copied part of the new one is
// resident.
arrow::Status ParquetMemoryPool::Reallocate(int64_t old_size, int64_t new_size, int64_t alignment,
                                            uint8_t** buffer) {
  ARROW_RETURN_NOT_OK(check_allocation(std::max(std::min(old_size, new_size), new_size - old_size)));
  ARROW_RETURN_NOT_OK(ProxyMemoryPool::Reallocate(old_size, new_size, alignment, buffer));
  allocation_size_max_ = std::max(allocation_size_max_, new_size);
  reservation_.set_size(count_bytes());
  return arrow::Status::OK();
}

void ParquetMemoryPool::Free(uint8_t* buffer, int64_t size, int64_t alignment) {
  ProxyMemoryPool::Free(buffer, size, alignment);
  reservation_.set_size(count_bytes());
}

uint64_t ParquetMemoryPool::count_bytes(int64_t added_size) const {
  const int64_t discount = page_pool_ != nullptr ? page_pool_->allocation_size_max_ : 0;
  return std::max<int64_t>(bytes_allocated() + added_size - discount, 0);
}

arrow::Status ParquetMemoryPool::check_allocation(int64_t size) {
  if (size < kRefusableBytesMin || reservation_.can_resize(count_bytes(size))) return arrow::Status::OK();
  refused_size_ = reservation_.get_other_bytes() + count_bytes(size);
  return arrow::Status::OutOfMemory("an allocation of ", size, " bytes exceeds the reader's budget");
}

}  // namespace roundtrip
