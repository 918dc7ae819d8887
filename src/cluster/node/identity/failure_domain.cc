#include "cluster/node/identity/failure_domain.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <tuple>

#include "cluster/node/identity/host_lookup.h"

namespace roundtrip {
namespace {

// An address that RFC 5737 reserves, so only the default route leads to it.
constexpr const char* kDefaultRouteTarget = "192.0.2.1";

// The address from which this machine reaches the seeds. IPv4 is preferred, because IPv6 source addresses
// may be temporary, and then a route to another machine, which does not depend on a local hosts entry.
std::optional<IpAddress> find_cluster_address(const std::vector<std::string>& seeds) {
  std::optional<IpAddress> best_source;
  std::tuple<bool, bool> best_rank;
  bool has_unreachable_seed = false;
  for (const std::string& seed : seeds) {
    const std::vector<IpAddress> targets = resolve_host(parse_address(seed).host);
    has_unreachable_seed |= std::ranges::none_of(
        targets, [](const IpAddress& target) { return find_source_address(target).has_value(); });
    for (const IpAddress& target : targets) {
      const std::optional<IpAddress> source = find_source_address(target);
      if (!source || source->is_loopback()) continue;
      const std::tuple rank(target.is_v4(), !is_local_address(target));
      if (rank == std::tuple(true, true)) return source;
      if (best_source && rank <= best_rank) continue;
      best_source = source;
      best_rank = rank;
    }
  }
  if (best_source || !has_unreachable_seed) return best_source;
  return find_source_address(boost::asio::ip::make_address(kDefaultRouteTarget));
}

std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

}  // namespace

std::string find_machine_address(const NodeOptions& options, const Address& advertised_address) {
  if (is_loopback_host(advertised_address.host)) return "localhost";
  const std::vector<IpAddress> addresses = resolve_host(advertised_address.host);
  // Behind NAT, as in a container with a published port, other machines may have the same local addresses.
  if (!addresses.empty() && std::ranges::none_of(addresses, is_local_address))
    return addresses.front().to_string();
  const std::optional<IpAddress> address = find_cluster_address(options.seeds);
  return address ? address->to_string() : "localhost";
}

std::vector<std::string> list_machine_keys(const NodeOptions& options, const Address& advertised_address) {
  if (!options.machine.empty() || is_loopback_host(advertised_address.host)) return {};
  const std::string address = find_machine_address(options, advertised_address);
  std::error_code error;
  // Virtual machines that are cloned with their memory differ only in the local address. Nodes of one stack
  // have the same, whichever NAT addresses they advertise.
  const std::optional<IpAddress> local_address = find_cluster_address(options.seeds);
  std::vector<std::string> keys = {
      advertised_address.host, fmt::format("{} {} {}", read_boot_id(),
                                           std::filesystem::read_symlink("/proc/self/ns/net", error).string(),
                                           local_address ? local_address->to_string() : "localhost")};
  if (std::ranges::none_of(resolve_host(address), is_local_address)) keys.push_back(address);
  return keys;
}

std::string identify_volume(const NodeOptions& options, const NodeInfo& info) {
  struct stat status{};
  if (options.disk_bytes != UINT64_MAX || stat((options.data_directory / "blobs").c_str(), &status) != 0)
    return info.address();
  if (!info.machine_keys().empty()) return fmt::format("{}/{}", info.machine_keys(1), status.st_dev);
  // `--machine` may name a rack, whose machines have equal device numbers.
  return fmt::format("{} {} {}/{}", info.machine(), parse_address(info.address()).host, read_boot_id(),
                     status.st_dev);
}

}  // namespace roundtrip
