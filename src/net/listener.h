#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>

#include "net/address.h"

namespace roundtrip {

// Returns a non-blocking socket that child processes do not inherit, as they would one that Asio opens.
// Throws kUnavailable.
int create_tcp_socket(int address_family);

// A listening socket. After construction, it is used only on the thread that runs `context`.
class Listener {
 public:
  // Throws kUnavailable.
  Listener(boost::asio::io_context& context, const Address& address);

  boost::asio::ip::tcp::endpoint get_endpoint() const { return acceptor_.local_endpoint(); }
  // `on_accepted` takes ownership of each new socket.
  void start_accepting(std::function<void(int descriptor)> on_accepted);
  void close();

 private:
  void accept_connections();

  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer retry_timer_;
  std::function<void(int descriptor)> on_accepted_;
};

}  // namespace roundtrip
