#include "storage/scrubber.h"

#include <algorithm>
#include <random>

#include "base/sleep.h"
#include "storage/blob_file.h"

namespace roundtrip {
namespace {

using std::chrono::nanoseconds;

constexpr uint64_t kBytesPerSecondMax = 8 << 20;

void scrub_store(const std::stop_token& stop_token, LocalStore& store, nanoseconds period) {
  const auto pace = [stop_token](size_t read_bytes) {
    const nanoseconds delay(std::max(read_bytes, kChunkBytes) * std::nano::den / kBytesPerSecondMax);
    return sleep_unless_stopped(delay, stop_token);
  };
  // A random first delay keeps the nodes of a cluster from scrubbing at the same time.
  std::random_device random;
  nanoseconds delay(std::uniform_int_distribution(period.count() / 2, period.count())(random));
  while (sleep_unless_stopped(delay, stop_token)) {
    const auto deadline = std::chrono::steady_clock::now() + period;
    for (const std::string& blob_id : store.list_blobs()) {
      if (stop_token.stop_requested()) return;
      store.verify_copy(blob_id, pace);
    }
    delay = deadline - std::chrono::steady_clock::now();
  }
}

}  // namespace

Scrubber::Scrubber(LocalStore& store, std::chrono::milliseconds period)
    : thread_(scrub_store, std::ref(store), period) {}

}  // namespace roundtrip
