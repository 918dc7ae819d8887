// What the resolver and the kernel know about hosts. Nothing here sends a packet, except to a DNS server.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <optional>
#include <string>
#include <vector>

namespace roundtrip {

using IpAddress = boost::asio::ip::address;

// IPv4 addresses come first. Empty if the lookup fails.
std::vector<IpAddress> resolve_host(const std::string& host);

// Whether `address` is loopback or assigned to an interface. A successful bind does not prove that, because
// of the setting ip_nonlocal_bind. Throws kUnavailable.
bool is_local_address(const IpAddress& address);

// The source address of the route to `target`, if a route exists.
std::optional<IpAddress> find_source_address(const IpAddress& target);

}  // namespace roundtrip
