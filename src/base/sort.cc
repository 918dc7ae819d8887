#include "base/sort.h"

#include <hwy/contrib/sort/vqsort.h>

namespace roundtrip {

void sort_keys(std::span<uint32_t> keys) { hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending()); }
void sort_keys(std::span<uint64_t> keys) { hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending()); }

}  // namespace roundtrip
