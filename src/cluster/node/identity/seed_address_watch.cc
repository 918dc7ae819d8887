#include "cluster/node/identity/seed_address_watch.h"

#include <algorithm>

#include "base/catch_error.h"
#include "base/sleep.h"
#include "cluster/node/identity/advertised_address.h"

namespace roundtrip {
namespace {

constexpr std::chrono::seconds kPollInterval{10};

}  // namespace

void SeedAddressWatch::start_polling(const NodeOptions& options) {
  const auto has_listen_port = [&](const std::string& seed) {
    return parse_address(seed).port == options.listen_address.port;
  };
  if (std::ranges::none_of(options.seeds, has_listen_port)) return;
  thread_ = std::jthread([this, options](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(kPollInterval, stop_token)) {
      catch_error([&] {
        if (find_own_seed(options)) restart_source_.request_stop();
      });
    }
  });
}

}  // namespace roundtrip
