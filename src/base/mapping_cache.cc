#include "base/mapping_cache.h"

#include <sys/mman.h>

#include <new>
#include <utility>

namespace roundtrip {
namespace {

void unmap_all(const std::multimap<size_t, void*>& mappings) {
  for (const auto& [bytes, memory] : mappings) munmap(memory, bytes);
}

void* remap_memory(void* memory, size_t old_bytes, size_t new_bytes) {
  void* result = memory != nullptr
                     ? mremap(memory, old_bytes, new_bytes, MREMAP_MAYMOVE)
                     : mmap(nullptr, new_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (result == MAP_FAILED) throw std::bad_alloc();
  madvise(result, new_bytes, MADV_HUGEPAGE);
  return result;
}

}  // namespace

void MappingCache::set_limit(size_t bytes_max) {
  std::unique_lock lock(mutex_);
  bytes_max_ = bytes_max;
  const ReleasedMappings evicted = evict_mappings(bytes_max);
  lock.unlock();
  unmap_all(evicted);
}

size_t MappingCache::get_retained_bytes() {
  const std::scoped_lock lock(mutex_);
  return retained_bytes_;
}

size_t MappingCache::take_surplus(void* memory) {
  const auto entry = surplus_by_mapping_.extract(memory);
  const size_t bytes = entry ? entry.mapped() : 0;
  retained_bytes_ -= bytes;
  return bytes;
}

MappingCache::ReleasedMappings MappingCache::evict_mappings(size_t retained_bytes_max) {
  ReleasedMappings evicted;
  while (retained_bytes_ > retained_bytes_max && !released_.empty()) {
    retained_bytes_ -= evicted.insert(released_.extract(released_.begin()))->first;
  }
  return evicted;
}

void* MappingCache::resize_mapping(void* memory, size_t old_bytes, size_t new_bytes) {
  std::unique_lock lock(mutex_);
  const bool is_shrinking = memory != nullptr && new_bytes < old_bytes;
  size_t mapped_bytes = 0;
  if (memory != nullptr) {
    mapped_bytes = old_bytes + take_surplus(memory);
  } else if (!released_.empty()) {
    // The smallest that suffices, or else the largest.
    auto position = released_.lower_bound(new_bytes);
    if (position == released_.end()) --position;
    std::tie(mapped_bytes, memory) = *position;
    released_.erase(position);
    retained_bytes_ -= mapped_bytes;
  }
  if (!is_shrinking && mapped_bytes >= new_bytes) {
    if (mapped_bytes > new_bytes) surplus_by_mapping_[memory] = mapped_bytes - new_bytes;
    retained_bytes_ += mapped_bytes - new_bytes;
    return memory;
  }
  // New pages replace retained ones, so that the cache does not raise the peak of the mapped bytes.
  const size_t growth_bytes = new_bytes - std::min(mapped_bytes, new_bytes);
  const ReleasedMappings evicted = evict_mappings(retained_bytes_ - std::min(growth_bytes, retained_bytes_));
  lock.unlock();
  unmap_all(evicted);
  return remap_memory(memory, mapped_bytes, new_bytes);
}

void MappingCache::release_mapping(void* memory, size_t bytes) {
  std::unique_lock lock(mutex_);
  bytes += take_surplus(memory);
  if (retained_bytes_ + bytes <= bytes_max_) {
    released_.emplace(bytes, memory);
    retained_bytes_ += bytes;
    return;
  }
  lock.unlock();
  munmap(memory, bytes);
}

}  // namespace roundtrip
