#include "cluster/node/identity/advertised_address.h"

#include <fmt/ranges.h>
#include <strings.h>
#include <boost/asio/ip/host_name.hpp>

#include <algorithm>

#include "base/error.h"
#include "cluster/node/identity/host_lookup.h"
#include "metadata/supervisor/etcd_member.h"

namespace roundtrip {
namespace {

std::string get_first_label(const std::string& host) { return host.substr(0, host.find('.')); }

bool is_own_host_name(const std::string& host) {
  const std::string own_name = boost::asio::ip::host_name();
  if (host.find('.') != std::string::npos && own_name.find('.') != std::string::npos)
    return strcasecmp(host.c_str(), own_name.c_str()) == 0;
  return strcasecmp(get_first_label(host).c_str(), get_first_label(own_name).c_str()) == 0;
}

bool is_seed(const NodeOptions& options, const Address& address) {
  return std::ranges::count(options.seeds, format_address(address)) > 0;
}

bool have_common_address(const std::string& left_host, const std::string& right_host) {
  const std::vector<IpAddress> left = resolve_host(left_host);
  return std::ranges::find_first_of(left, resolve_host(right_host)) != left.end();
}

// The addresses of `host` in a family that the wildcard `listen_host` accepts.
std::vector<IpAddress> resolve_for_wildcard(const std::string& host, const std::string& listen_host) {
  std::vector<IpAddress> addresses = resolve_host(host);
  if (boost::asio::ip::make_address(listen_host).is_v4())
    std::erase_if(addresses, std::mem_fn(&IpAddress::is_v6));
  return addresses;
}

template <class Predicate>
std::optional<Address> find_seed(const NodeOptions& options, uint16_t port, Predicate is_matching_host) {
  for (const std::string& text : options.seeds) {
    const Address seed = parse_address(text);
    if (seed.port == port && is_matching_host(seed.host)) return seed;
  }
  return std::nullopt;
}

// Under another address, a seed would run without its metadata member.
void require_no_member_data(const NodeOptions& options, const Address& address, ErrorCode code) {
  const std::filesystem::path directory = options.data_directory / "metadata";
  if (!has_member_data(directory, options.seeds)) return;
  throw Error(code,
              "{} holds the metadata of a seed, but this node's address {} is not in --seeds {}; correct "
              "--seeds, --advertise or the DNS record, or delete that directory to run a worker",
              directory.string(), format_address(address), fmt::join(options.seeds, ","));
}

void validate_worker_address(const NodeOptions& options, const Address& address) {
  require_no_member_data(options, address, ErrorCode::kInvalidInput);
  std::optional<Address> seed = find_own_seed(options);
  if (!seed) {
    seed = find_seed(options, address.port,
                     [&](const std::string& host) { return have_common_address(host, address.host); });
  }
  if (!seed) return;
  // The cause may be a stale DNS record, so a later start may succeed.
  throw Error(
      ErrorCode::kUnavailable,
      "--advertise is {}, but the seed {} resolves to this node; a seed must advertise its entry of --seeds",
      format_address(address), format_address(*seed));
}

void require_no_seed_with_own_name(const NodeOptions& options) {
  const auto seed = find_seed(options, options.listen_address.port, [](const std::string& host) {
    return is_own_host_name(host) && std::ranges::none_of(resolve_host(host), is_local_address);
  });
  if (!seed) return;
  throw Error(
      ErrorCode::kUnavailable,
      "the seed {} has this machine's host name and cannot be resolved to one of its addresses; update "
      "the DNS record, or pass --advertise behind NAT or if that seed is another machine",
      format_address(*seed));
}

Address find_routed_address(const NodeOptions& options) {
  for (const std::string& text : options.seeds) {
    const Address seed = parse_address(text);
    for (const IpAddress& target : resolve_for_wildcard(seed.host, options.listen_address.host)) {
      if (const std::optional<IpAddress> source = find_source_address(target))
        return {is_local_address(target) ? seed.host : source->to_string(), options.listen_address.port};
    }
  }
  throw Error(ErrorCode::kUnavailable,
              "no seed can be resolved and routed to from {}; if the network is up, pass --advertise or "
              "correct --seeds or --listen",
              options.listen_address.host);
}

}  // namespace

std::optional<Address> find_own_seed(const NodeOptions& options) {
  const Address& listen = options.listen_address;
  return find_seed(options, listen.port, [&](const std::string& host) {
    return is_wildcard_host(listen.host)
               ? std::ranges::any_of(resolve_for_wildcard(host, listen.host), is_local_address)
               : have_common_address(host, listen.host);
  });
}

Address select_advertised_address(const NodeOptions& options) {
  if (const std::optional<Address>& advertised = options.advertised_address) {
    if (!is_seed(options, *advertised)) validate_worker_address(options, *advertised);
    return *advertised;
  }
  if (is_seed(options, options.listen_address)) return options.listen_address;
  if (const std::optional<Address> seed = find_own_seed(options)) return *seed;
  require_no_seed_with_own_name(options);
  const Address address =
      is_wildcard_host(options.listen_address.host) ? find_routed_address(options) : options.listen_address;
  if (!is_seed(options, address)) require_no_member_data(options, address, ErrorCode::kUnavailable);
  return address;
}

}  // namespace roundtrip
