#include "base/array.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <new>

namespace roundtrip {
namespace {

// The sanitizers do not follow mremap, so their builds keep every array on the heap.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr size_t kMappedBytesMin = SIZE_MAX;
#else
constexpr size_t kMappedBytesMin = 2 * kHugePageBytes;
#endif

size_t round_up(size_t bytes, size_t unit_bytes) {
  return (bytes + unit_bytes - 1) / unit_bytes * unit_bytes;
}

size_t get_mapping_bytes(size_t bytes) {
  static const auto page_bytes = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  return round_up(bytes + kArrayPaddingBytes, page_bytes);
}

// `memory` is null or an allocation of the same kind, heap or mapping, as `new_bytes` calls for.
void* resize_allocation(void* memory, size_t old_bytes, size_t new_bytes) {
  if (new_bytes < kMappedBytesMin) {
    void* result = std::realloc(memory, new_bytes + kArrayPaddingBytes);
    if (result == nullptr) throw std::bad_alloc();
    return result;
  }
  // The kernel aligns only a mapping of whole huge pages. The excess is then unmapped, because a huge page at
  // the end would be resident in full, beyond the bytes that the memory budgets count.
  const size_t mapping_bytes = get_mapping_bytes(new_bytes);
  const size_t aligned_bytes = round_up(mapping_bytes, kHugePageBytes);
  void* result =
      memory != nullptr
          ? mremap(memory, get_mapping_bytes(old_bytes), aligned_bytes, MREMAP_MAYMOVE)
          : mmap(nullptr, aligned_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (result == MAP_FAILED) throw std::bad_alloc();
  if (aligned_bytes > mapping_bytes)
    munmap(static_cast<std::byte*>(result) + mapping_bytes, aligned_bytes - mapping_bytes);
  madvise(result, mapping_bytes, MADV_HUGEPAGE);
  return result;
}

void free_allocation(void* memory, size_t bytes) {
  if (bytes < kMappedBytesMin) {
    std::free(memory);
  } else {
    munmap(memory, get_mapping_bytes(bytes));
  }
}

}  // namespace

void* reallocate_array(void* memory, size_t old_bytes, size_t new_bytes) {
  if (new_bytes == 0) {
    free_allocation(memory, old_bytes);
    return nullptr;
  }
  if (memory == nullptr || (old_bytes < kMappedBytesMin) == (new_bytes < kMappedBytesMin)) {
    return resize_allocation(memory, old_bytes, new_bytes);
  }
  void* result = resize_allocation(nullptr, 0, new_bytes);
  std::memcpy(result, memory, std::min(old_bytes, new_bytes));
  free_allocation(memory, old_bytes);
  return result;
}

}  // namespace roundtrip
