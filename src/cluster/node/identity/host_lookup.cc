#include "cluster/node/identity/host_lookup.h"

#include <ifaddrs.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/scope_exit.h"
#include "net/host_resolver.h"

namespace roundtrip {
namespace {

using boost::asio::ip::udp;

// Connecting a UDP socket sends nothing, so the port only has to be valid.
constexpr uint16_t kDiscardPort = 9;
constexpr std::chrono::milliseconds kLookupTimeout{1000};

}  // namespace

std::vector<IpAddress> resolve_host(const std::string& host) {
  return look_up_host(host, kLookupTimeout).addresses;
}

bool is_local_address(const IpAddress& address) {
  if (address.is_loopback()) return true;
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) {
    throw Error(ErrorCode::kUnavailable, "cannot list the network interfaces: {}",
                std::generic_category().message(errno));
  }
  const ScopeExit release([&] { freeifaddrs(interfaces); });
  udp::endpoint endpoint(address, 0);
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != endpoint.protocol().family()) continue;
    std::memcpy(endpoint.data(), entry->ifa_addr, endpoint.size());
    if (endpoint.address() == address) return true;
  }
  return false;
}

std::optional<IpAddress> find_source_address(const IpAddress& target) {
  boost::asio::io_context context;
  udp::socket socket(context);
  boost::system::error_code error;
  if (socket.connect({target, kDiscardPort}, error)) return std::nullopt;
  return socket.local_endpoint().address();
}

}  // namespace roundtrip
