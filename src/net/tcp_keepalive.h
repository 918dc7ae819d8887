#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <initializer_list>
#include <utility>

namespace roundtrip {

// Probes an idle connection every 3 s, and closes it after `probe_count` probes without an answer, or when
// the peer no longer knows it. A `probe_count` of 0 turns that off.
inline void set_tcp_keepalive(int descriptor, int probe_count) {
  constexpr int kProbeIntervalSeconds = 3;
  const int is_enabled = probe_count > 0 ? 1 : 0;
  setsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &is_enabled, sizeof(is_enabled));
  if (probe_count == 0) return;
  for (const auto& [option, value] : {std::pair(TCP_KEEPIDLE, kProbeIntervalSeconds),
                                      {TCP_KEEPINTVL, kProbeIntervalSeconds},
                                      {TCP_KEEPCNT, probe_count}}) {
    setsockopt(descriptor, IPPROTO_TCP, option, &value, sizeof(value));
  }
}

}  // namespace roundtrip
