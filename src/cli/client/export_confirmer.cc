#include "cli/client/export_confirmer.h"

#include <algorithm>
#include <optional>

#include "base/sleep.h"

namespace roundtrip {
namespace {

constexpr std::chrono::microseconds kPollIntervalMin = std::chrono::milliseconds(1);
constexpr std::chrono::microseconds kFirstPollInterval = std::chrono::milliseconds(10);
constexpr std::chrono::microseconds kPollIntervalMax = std::chrono::milliseconds(500);
constexpr std::chrono::seconds kRequestTimeout{5};

// Returns the node's sequence number, or 0 if there is none.
uint64_t send_confirmation(ApiClient& client, const std::string& claim, uint64_t sequence,
                           const std::stop_token& stop_token) {
  try {
    const Json reply = client.fetch_json(
        {.target = {{"v1", "export-claims"}, {{"claim", claim}, {"confirm", std::to_string(sequence)}}},
         .timeout = kRequestTimeout,
         .stop_token = stop_token});
    return reply.value("sequence", uint64_t{0});
  } catch (const std::exception&) {
    // The export's own request reports a failure that lasts.
    return 0;
  }
}

}  // namespace

std::jthread start_export_confirmer(ApiAccess access, std::string claim) {
  return std::jthread([client = ApiClient(std::move(access)),
                       claim = std::move(claim)](const std::stop_token& stop_token) mutable {
    uint64_t sequence = 0;
    // A commit makes many changes in a row, so the interval is short after each, and then grows.
    for (std::chrono::microseconds interval = kFirstPollInterval;
         sleep_unless_stopped(interval, stop_token);) {
      const uint64_t next_sequence = send_confirmation(client, claim, sequence, stop_token);
      interval = next_sequence > sequence ? std::chrono::microseconds(0)
                                          : std::clamp(interval * 5 / 4, kPollIntervalMin, kPollIntervalMax);
      sequence = std::max(sequence, next_sequence);
    }
  });
}

}  // namespace roundtrip
