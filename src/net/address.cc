#include "net/address.h"

#include <arpa/inet.h>
#include <netinet/in.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "base/error.h"

namespace roundtrip {
namespace {

bool is_host_name(std::string_view host) {
  return !host.empty() && std::ranges::all_of(host, [](unsigned char character) {
    return std::isalnum(character) || character == '.' || character == '-' || character == '_';
  });
}

bool try_parse_ipv6(const std::string& host, in6_addr& address) {
  return inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

}  // namespace

Address parse_address(std::string_view text) {
  const size_t separator = text.rfind(':');
  if (separator != std::string_view::npos) {
    Address address{std::string(text.substr(0, separator))};
    bool is_host_valid = is_host_name(address.host);
    if (address.host.starts_with('[') && address.host.ends_with(']')) {
      address.host = address.host.substr(1, address.host.size() - 2);
      in6_addr ipv6;
      is_host_valid = try_parse_ipv6(address.host, ipv6);
    }
    const char* end = text.data() + text.size();
    const auto port = std::from_chars(text.data() + separator + 1, end, address.port);
    if (is_host_valid && port.ec == std::errc() && port.ptr == end) return address;
  }
  throw Error(ErrorCode::kInvalidInput,
              "address '{}' is not HOST:PORT or [IPV6]:PORT with a port up to 65535", text);
}

std::string format_address(const Address& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

bool is_loopback_host(const std::string& host) {
  in_addr ipv4;
  if (inet_pton(AF_INET, host.c_str(), &ipv4) == 1) return ntohl(ipv4.s_addr) >> 24 == IN_LOOPBACKNET;
  in6_addr ipv6;
  return host == "localhost" || (try_parse_ipv6(host, ipv6) && IN6_IS_ADDR_LOOPBACK(&ipv6));
}

bool is_wildcard_host(const std::string& host) {
  in6_addr ipv6;
  return host == "0.0.0.0" || (try_parse_ipv6(host, ipv6) && IN6_IS_ADDR_UNSPECIFIED(&ipv6));
}

std::vector<std::string> list_own_host_names() {
  utsname system{};
  if (uname(&system) != 0) return {};
  const std::string name = system.nodename;
  if (!is_host_name(name) || name.starts_with('.')) return {};
  return {name, name.substr(0, name.find('.'))};
}

}  // namespace roundtrip
