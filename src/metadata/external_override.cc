#include "metadata/external_override.h"

#include "base/catch_error.h"
#include "base/sleep.h"
#include "metadata/adaptive_timeout.h"
#include "metadata/supervisor/etcd_member.h"
#include "metadata/term_succession.h"

namespace roundtrip {
namespace {

constexpr std::chrono::milliseconds kPollInterval{500};

void apply_override(const std::filesystem::path& path, KeyValueStore& store) {
  if (exists(path) && store.commit_transaction(make_data_loss_acceptance(), kRequestTimeoutMax).outcome ==
                          TransactionOutcome::kCommitted) {
    std::filesystem::remove(path);
  }
}

}  // namespace

std::jthread watch_external_override(const MetadataOptions& options, const std::string& node,
                                     KeyValueStore& store) {
  std::vector<std::filesystem::path> paths;
  for (unsigned index = 0; index < options.seeds.size(); ++index) {
    if (options.seeds[index] == node) paths.push_back(get_override_path(options.directory, index));
  }
  return std::jthread([paths, &store](const std::stop_token& stop_token) {
    do {
      for (const std::filesystem::path& path : paths) catch_error([&] { apply_override(path, store); });
    } while (sleep_unless_stopped(kPollInterval, stop_token));
  });
}

}  // namespace roundtrip
