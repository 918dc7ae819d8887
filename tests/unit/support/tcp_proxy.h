// A loopback TCP proxy that can stall, cut or reset the connections through it.
#pragma once

#include <arpa/inet.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <list>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "net/address.h"

namespace roundtrip {

inline sockaddr_in make_loopback_address(uint16_t port, in_addr_t host = INADDR_LOOPBACK) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(host)}};
}

// Returns a blocking socket, which is unconnected if nothing listens on `port`.
inline int connect_to_loopback(uint16_t port, in_addr_t host = INADDR_LOOPBACK) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const sockaddr_in address = make_loopback_address(port, host);
  connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  return descriptor;
}

class TcpProxy {
 public:
  TcpProxy() : listener_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    sockaddr_in address = make_loopback_address(0);
    socklen_t size = sizeof(address);
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    check_invariant(bind(listener_, generic_address, size) == 0 && listen(listener_, SOMAXCONN) == 0 &&
                        getsockname(listener_, generic_address, &size) == 0,
                    "the proxy listens");
    port_ = ntohs(address.sin_port);
    accept_thread_ = std::jthread([this] { accept_connections(); });
  }
  ~TcpProxy() {
    shutdown(listener_, SHUT_RDWR);
    accept_thread_.join();
    reset_connections();
    close(listener_);
  }

  Address get_address() const { return {"127.0.0.1", port_}; }
  void set_target_port(uint16_t port) { target_port_ = port; }
  void set_target(const std::string& loopback_host, uint16_t port) {
    target_host_ = ntohl(inet_addr(loopback_host.c_str()));
    target_port_ = port;
  }
  // A stalled proxy accepts connections and forwards nothing, like a paused peer.
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  // Drops the packets from the IPv4 address `host`, like a cut link. An empty `host` ends that.
  void drop_source(const std::string& host) {
    constexpr uint32_t kSourceAddressOffset = SKF_NET_OFF + 12;
    std::array<sock_filter, 4> instructions{{
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kSourceAddressOffset),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(inet_addr(host.c_str())), 0, 1),
        BPF_STMT(BPF_RET | BPF_K, 0),
        BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
    }};
    const sock_fprog filter{instructions.size(), instructions.data()};
    const auto attach_filter = [&filter](int descriptor) {
      check_invariant(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) == 0,
                      "the socket accepts a filter");
    };
    const std::scoped_lock lock(mutex_);
    attach_filter(listener_);
    for (const Relay& relay : relays_) attach_filter(relay.descriptors[0]);
  }
  // Sleeps this long after every 16 KiB.
  void set_delay(std::chrono::milliseconds delay) { delay_ = delay; }
  // Discards the bytes in transit.
  void reset_connections() {
    const std::scoped_lock lock(mutex_);
    relays_.clear();
  }

 private:
  struct Relay {
    ~Relay() {
      for (const int descriptor : descriptors) shutdown(descriptor, SHUT_RDWR);
      threads = {};
      for (const int descriptor : descriptors) close(descriptor);
    }
    std::array<int, 2> descriptors;
    std::array<std::jthread, 2> threads;
  };

  void accept_connections() {
    for (int client; (client = accept4(listener_, nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
      const int server = connect_to_loopback(target_port_, target_host_);
      const std::scoped_lock lock(mutex_);
      Relay& relay = relays_.emplace_back();
      relay.descriptors = {client, server};
      const auto forward = std::bind_front(&TcpProxy::forward_bytes, this);
      relay.threads = {std::jthread(forward, client, server), std::jthread(forward, server, client)};
    }
  }

  void forward_bytes(const std::stop_token& stop_token, int source, int target) {
    std::array<char, 16384> bytes;
    for (ssize_t size; (size = recv(source, bytes.data(), bytes.size(), 0)) > 0;) {
      while (is_stalled_ && !stop_token.stop_requested())
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      if (send(target, bytes.data(), size, MSG_NOSIGNAL) != size) break;
      std::this_thread::sleep_for(delay_.load());
    }
    shutdown(target, SHUT_RDWR);
  }

  int listener_;
  uint16_t port_;
  std::atomic<in_addr_t> target_host_ = INADDR_LOOPBACK;
  std::atomic<uint16_t> target_port_ = 0;
  std::atomic<bool> is_stalled_ = false;
  std::atomic<std::chrono::milliseconds> delay_{};
  std::mutex mutex_;
  std::list<Relay> relays_;
  std::jthread accept_thread_;
};

}  // namespace roundtrip
