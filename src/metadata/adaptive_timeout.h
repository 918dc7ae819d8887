// The timeout for one request to the store. It is short, so that a request lost with a member is soon sent to
// another, and grows while the store is slow, so that requests still finish on a saturated disk. Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>

namespace roundtrip {

inline constexpr std::chrono::milliseconds kRequestTimeoutMin{400};
inline constexpr std::chrono::milliseconds kRequestTimeoutMax{5000};
// The pause before a failed request is repeated.
inline constexpr std::chrono::milliseconds kRetryDelay{25};

class AdaptiveTimeout {
 public:
  std::chrono::milliseconds get_timeout() const { return timeout_; }

  // A request that fails early, such as a refused connection, says nothing about the latency.
  void record_request(std::chrono::steady_clock::time_point start_time, bool was_answered) {
    const auto latency =
        std::chrono::ceil<std::chrono::milliseconds>(std::chrono::steady_clock::now() - start_time);
    auto timeout = get_timeout();
    if (was_answered) {
      timeout = std::max(latency * 3, timeout * 4 / 5);
    } else if (latency >= timeout) {
      timeout = timeout * 4 / 3;
    }
    timeout_ = std::clamp(timeout, kRequestTimeoutMin, kRequestTimeoutMax);
  }

 private:
  std::atomic<std::chrono::milliseconds> timeout_{kRequestTimeoutMin};
};

}  // namespace roundtrip
