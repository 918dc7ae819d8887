// A transport whose links to single peers can be cut.
#pragma once

#include "net/transport.h"
#include "unit/support/tcp_proxy.h"

namespace roundtrip {

struct ProxiedTransport {
  explicit ProxiedTransport(const std::string& listen_host) : host(listen_host) {
    proxy.set_target(host, transport.get_listen_port());
  }

  // Replaces any earlier cut of either node.
  void cut_link(ProxiedTransport& peer) {
    proxy.drop_source(peer.host);
    peer.proxy.drop_source(host);
  }

  std::string host;  // also the source address of its connections
  TcpProxy proxy;
  Transport transport{
      {.listen_address = {host, 0}, .advertised_address = proxy.get_address(), .io_thread_count = 2}};
};

}  // namespace roundtrip
