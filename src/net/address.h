#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace roundtrip {

struct Address {
  std::string host;  // a DNS name, or an IPv4 or IPv6 address without brackets
  uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

// Parses `host:port` or `[ipv6]:port`. Throws kInvalidInput.
Address parse_address(std::string_view text);
std::string format_address(const Address& address);

// True for `localhost`, 127.0.0.0/8 and ::1. Resolves no names.
bool is_loopback_host(const std::string& host);
// True for 0.0.0.0 and ::.
bool is_wildcard_host(const std::string& host);

// This machine's host name with and without its domain, or nothing if it is no valid DNS name.
std::vector<std::string> list_own_host_names();

}  // namespace roundtrip
