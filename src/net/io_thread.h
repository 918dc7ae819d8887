#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <unordered_set>

#include "base/event_poller.h"
#include "base/wake_signal.h"
#include "net/handshake.h"
#include "net/method_table.h"
#include "net/router.h"
#include "net/send_window.h"
#include "net/tls_context.h"

namespace roundtrip {

namespace asio = boost::asio;

class ClientConnection;
class Connection;

// What all connections of a transport share.
struct TransportState {
  TransportOptions options;
  HandshakeIdentity identity;
  TlsContext tls_context;  // null if TLS is off
  asio::ip::address listen_ip;
  MethodTable methods;
  PeerTable peers;
  std::optional<Router> router;
};

// Connections measure time in ticks of their thread, not on a clock, so that a node that was itself paused
// does not time out its peers.
inline constexpr unsigned kTicksPerSilenceTimeout = 10;
inline constexpr size_t kConnectionsPerSilentTick = 40;

// An event loop and the connections that it owns. One thread at a time runs the loop: its own, or one in
// poll_events. Only Connection::try_write_frame uses a connection outside of it. Responders and streams keep
// the object alive after stop, when it refuses their tasks.
class IoThread : public EventPoller, public std::enable_shared_from_this<IoThread> {
 public:
  // `transport` must stay valid until stop returns.
  explicit IoThread(TransportState& transport);
  // The first step of stop: try_post returns false from now on, and the connections stay open.
  void refuse_tasks();
  // Closes the connections and joins the thread.
  void stop();

  void poll_events() override;
  void end_polling() override;

  // Thread-safe. Returns false, and leaves `task` intact, once stop has been called.
  template <class Task>
  bool try_post(Task&& task) {
    const std::scoped_lock lock(mutex_);
    if (is_stopping_) return false;
    asio::post(context_, std::forward<Task>(task));
    return true;
  }
  bool is_stopping() const { return is_stopping_; }
  asio::io_context& get_context() { return context_; }
  SendWindow& get_send_window() { return send_window_; }

  // The rest is for the thread itself.
  TransportState& get_transport() { return transport_; }
  // Runs `task` after the earlier bulk tasks. The loop handles its other events between them, so a control
  // message waits for one turn of a bulk connection, however many are ready.
  void queue_bulk_task(std::function<void()> task);
  // The silence that closes a connection. It grows with the connections, since each waits for the others.
  size_t get_silent_tick_count_max() const {
    return kTicksPerSilenceTimeout + connections_.size() / kConnectionsPerSilentTick;
  }
  // Opens a connection if there is none. Must not be called once is_stopping.
  std::shared_ptr<ClientConnection> get_client_connection(const std::string& peer,
                                                          TrafficClass traffic_class);
  // See ClientConnection::interrupt_calls.
  void interrupt_calls(const std::string& peer);
  // Takes ownership of an accepted socket.
  void add_server_connection(int descriptor);
  void remove_connection(const std::shared_ptr<Connection>& connection);

 private:
  void run_loop();
  void run_bulk_tasks();
  void schedule_tick();
  std::vector<std::shared_ptr<Connection>> copy_connections() const;

  TransportState& transport_;
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  asio::steady_timer tick_timer_{context_};
  SendWindow send_window_{context_};
  std::mutex loop_mutex_;              // held by the thread that runs the loop
  std::atomic<double> poll_time_ = 0;  // 0 after end_polling
  WakeSignal polling_end_signal_;
  std::mutex mutex_;
  std::atomic<bool> is_stopping_ = false;
  std::unordered_set<std::shared_ptr<Connection>> connections_;
  std::deque<std::function<void()>> bulk_tasks_;  // run_bulk_tasks is posted unless this is empty
  // By traffic class, then by peer.
  std::array<std::unordered_map<std::string, std::weak_ptr<ClientConnection>>, 2> client_connections_;
  std::thread thread_;
};

}  // namespace roundtrip
