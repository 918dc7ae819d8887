#include "cluster/node/advertised_address.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/udp.hpp>

#include "base/error.h"

namespace roundtrip {
namespace {

std::string get_first_label(const std::string& host) { return host.substr(0, host.find('.')); }

}  // namespace

Address select_advertised_address(const NodeOptions& options) {
  if (options.advertised_address) return *options.advertised_address;
  if (!is_wildcard_host(options.listen_address.host)) return options.listen_address;

  using boost::asio::ip::udp;
  boost::asio::io_context context;
  std::optional<Address> routed_address;
  for (const std::string& text : options.seeds) {
    const Address seed = parse_address(text);
    boost::system::error_code error;
    const auto entries = udp::resolver(context).resolve(seed.host, std::to_string(seed.port), error);
    // Under another address, this seed would run without its metadata member.
    if (error && seed.port == options.listen_address.port &&
        get_first_label(seed.host) == get_first_label(boost::asio::ip::host_name())) {
      throw Error(ErrorCode::kUnavailable,
                  "the seed {} has this machine's host name and cannot be resolved: {}", text,
                  error.message());
    }
    for (const auto& entry : entries) {
      udp::socket socket(context);
      if (socket.open(entry.endpoint().protocol(), error)) continue;
      // Only an address of this machine can be bound.
      const bool is_local = !socket.bind({entry.endpoint().address(), 0}, error);
      if (is_local && seed.port == options.listen_address.port) return seed;
      if (routed_address || socket.connect(entry.endpoint(), error)) continue;
      routed_address = {is_local ? seed.host : socket.local_endpoint().address().to_string(),
                        options.listen_address.port};
    }
  }
  if (!routed_address) {
    throw Error(
        ErrorCode::kUnavailable,
        "no seed can be resolved and routed to; if the network is up, pass --advertise or correct --seeds");
  }
  return *routed_address;
}

}  // namespace roundtrip
