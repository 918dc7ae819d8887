// The limits and defaults of the API that docs/openapi.yaml states.
#pragma once

#include <chrono>
#include <cstddef>

namespace roundtrip {

inline constexpr size_t kRequestBodyBytesMax = size_t{4} << 20;
inline constexpr size_t kRequestHeaderBytesMax = size_t{64} << 10;
inline constexpr unsigned kConnectionCountMax = 1024;
// A request that has waited this long for a slot or for memory fails with `unavailable`.
inline constexpr std::chrono::seconds kQueueTimeout{30};
inline constexpr std::chrono::seconds kStreamQueueTimeout{10};
inline constexpr unsigned kStreamCountMax = 8;
inline constexpr size_t kBatchAccountCountMax = 10'000;
inline constexpr size_t kListedAccountCountMax = 100'000;
// A question with at most this limit is answered as a whole, with its total and its next cursor in headers.
inline constexpr size_t kPageCycleCountMax = 1000;
inline constexpr unsigned kPageSlotCount = 16;

inline constexpr size_t kDefaultMemberCount = 1000;
inline constexpr size_t kDefaultLargestComponentCount = 10;

}  // namespace roundtrip
