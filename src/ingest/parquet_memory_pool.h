// Allocates the pages, dictionaries and batches of one Parquet reader within a ReaderBudget. Not thread-safe.
#pragma once

#include <arrow/memory_pool.h>

#include "ingest/reader_budget.h"

namespace roundtrip {

class ParquetMemoryPool : public arrow::ProxyMemoryPool {
 public:
  explicit ParquetMemoryPool(ReaderBudget& budget)
      : ProxyMemoryPool(arrow::system_memory_pool()), reservation_(budget) {}

  const ReaderBudget::Reservation& get_reservation() const { return reservation_; }
  // The size that the reservation would have had with a refused allocation; 0 if none was refused. Arrow does
  // not preserve the status of a failed allocation.
  uint64_t get_refused_size() const { return refused_size_; }

  arrow::Status Allocate(int64_t size, int64_t alignment, uint8_t** output) override;
  arrow::Status Reallocate(int64_t old_size, int64_t new_size, int64_t alignment, uint8_t** buffer) override;
  void Free(uint8_t* buffer, int64_t size, int64_t alignment) override;

 private:
  arrow::Status check_allocation(int64_t size);

  ReaderBudget::Reservation reservation_;
  uint64_t refused_size_ = 0;
};

}  // namespace roundtrip
