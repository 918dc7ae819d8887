// The command `node`.
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "api/server/api_server.h"
#include "base/catch_error.h"
#include "cli/commands/command.h"
#include "cli/log_format.h"
#include "cli/log_writer.h"
#include "cli/machine.h"
#include "cli/termination.h"
#include "cluster/node/identity/seed_address_watch.h"
#include "cluster/node/protected_state.h"

namespace roundtrip {
namespace {

constexpr uint16_t kDefaultPeerPort = 7400;
// Below TimeoutStopSec of deploy/roundtrip.service.
constexpr std::chrono::milliseconds kStopTimeout{20'000};
// The part of --drain-timeout that is left for an orderly stop.
constexpr std::chrono::milliseconds kStopReserve{750};
constexpr std::chrono::milliseconds kLogFlushDelay{100};

// The exit code of the command's exception once it is caught, which a destructor that hangs prevents.
std::atomic<ExitCode> error_exit_code = ExitCode::kUnreachable;

// A thread that waits for S3 or a hung mount cannot be interrupted. The stored state survives a crash, so the
// process may end without that thread. Without `exit_code`, it reads `error_exit_code` at the timeout.
void schedule_forced_exit(std::optional<ExitCode> exit_code,
                          std::chrono::milliseconds timeout = kStopTimeout) {
  catch_error([=] {
    std::thread([=] {
      std::this_thread::sleep_for(timeout);
      spdlog::warn("node_stop_timed_out seconds={}", std::chrono::duration<double>(timeout).count());
      std::this_thread::sleep_for(kLogFlushDelay);
      std::_Exit(static_cast<int>(exit_code.value_or(error_exit_code.load())));
    }).detach();
  });
}

// The process exits within `timeout`, even if its stop hangs.
void drain_before_exit(Node& node, std::chrono::milliseconds timeout) {
  if (timeout <= kStopReserve || has_interrupt_signal()) return;
  schedule_forced_exit(ExitCode::kSuccess, timeout - 2 * kLogFlushDelay);
  node.drain_blobs(timeout - kStopReserve, has_interrupt_signal);
}

// Parses HOST or HOST:PORT.
Address parse_host_or_address(const std::string& text, uint16_t default_port) {
  const bool has_port = text.find(':') != std::string::npos && !text.ends_with(']');
  return parse_address(has_port ? text : fmt::format("{}:{}", text, default_port));
}

struct NodeCommand {
  std::string listen_address = "127.0.0.1";
  std::string advertised_address;
  std::vector<std::string> seeds;
  std::vector<std::string> etcd_endpoints;
  uint16_t api_port = 0;
  NodeResources resources;
  std::vector<unsigned> cores;
  std::string machine;
  bool is_single_copy = false;
  unsigned scrub_period_seconds = 0;
  unsigned syncing_attempt_count_max = NodeOptions().syncing_attempt_count_max;
  pid_t parent_pid = 0;
  std::string log_level = "info";

  void add_options(CLI::App& app) {
    app.add_option("--seeds", seeds, "The three or five nodes that run etcd, in the same order on every node")
        ->required()
        ->delimiter(',')
        ->option_text("HOST[:PORT],...");
    app.add_option("--listen", listen_address,
                   "Peer address; 127.0.0.1:7400 by default. Off loopback, all traffic uses TLS")
        ->option_text("HOST[:PORT]");
    app.add_option("--advertise", advertised_address, "The address at which others reach this node")
        ->option_text("HOST[:PORT]");
    app.add_option("--api-port", api_port, "Port of the HTTP API; the peer port + 1 by default")
        ->option_text("PORT");
    add_resource_options(app, resources);
    app.add_option("--cores", cores, "Run the workers and the peer traffic only on these cores")
        ->delimiter(',')
        ->option_text("CORE,...");
    app.add_option("--etcd-endpoints", etcd_endpoints,
                   "Use this etcd cluster instead of running one on the seeds")
        ->delimiter(',')
        ->option_text("URL,...");
    app.add_option("--machine", machine, "Failure domain: the copies of a blob go to different ones")
        ->option_text("NAME");
    app.add_flag("--single-copy", is_single_copy, "For a cluster of one node: commit results with one copy");
    app.add_option("--scrub-period", scrub_period_seconds,
                   "Verify each stored copy this often; 6 hours by default")
        ->check(CLI::PositiveNumber)
        ->option_text("SECONDS");
    app.add_option(
           "--syncing-attempts", syncing_attempt_count_max,
           "Go on searching while the segments of up to N attempts wait for the disks; 256 by default")
        ->option_text("N");
    app.add_option("--log-level", log_level, "debug, info (default), warning or error")
        ->check(CLI::IsMember({"debug", "info", "warning", "error"}))
        ->envname("ROUNDTRIP_LOG_LEVEL")
        ->option_text("LEVEL");
    app.add_option("--exit-with-parent", parent_pid)->group("");
  }

  NodeOptions make_options(const ConnectionOptions& connection) const {
    if (connection.data_directory.empty()) throw Error(ErrorCode::kInvalidInput, "--data-dir is required");
    if (connection.credentials_directory.empty()) {
      throw Error(ErrorCode::kInvalidInput,
                  "--credentials is required: run `roundtrip credentials create DIR` once, and copy DIR to "
                  "every node");
    }
    NodeOptions options;
    options.data_directory = std::filesystem::absolute(connection.data_directory);
    options.listen_address = parse_host_or_address(listen_address, kDefaultPeerPort);
    const uint16_t port = options.listen_address.port;
    if (port == 0 || (port == UINT16_MAX && api_port == 0)) {
      throw Error(ErrorCode::kInvalidInput,
                  "--listen has port {}; it must be from 1 to 65534, or 65535 with --api-port", port);
    }
    if (!advertised_address.empty())
      options.advertised_address = parse_host_or_address(advertised_address, port);
    // With one or two seeds, a node supervises several of the three members.
    for (size_t index = 0; index < std::max<size_t>(seeds.size(), kLocalMetadataMemberCount); ++index) {
      options.seeds.push_back(format_address(parse_host_or_address(seeds[index % seeds.size()], port)));
    }
    options.credentials = load_credentials(std::filesystem::absolute(connection.credentials_directory));
    options.api_port = api_port > 0 ? api_port : port + 1;
    options.api_scheme = is_loopback_host(options.listen_address.host) ? "http" : "https";
    options.thread_count = resources.thread_count > 0 ? resources.thread_count : get_usable_core_count();
    options.memory_bytes = resources.memory_bytes > 0
                               ? resources.memory_bytes
                               : std::max(kNodeMemoryBytesMin, get_usable_memory_bytes() / 2);
    if (resources.disk_bytes > 0) options.disk_bytes = resources.disk_bytes;
    if (!resources.etcd_path.empty()) options.etcd_path = resources.etcd_path;
    options.syncing_attempt_count_max = syncing_attempt_count_max;
    if (scrub_period_seconds > 0) options.scrub_period = std::chrono::seconds(scrub_period_seconds);
    if (resources.dead_timeout_seconds)
      options.dead_timeout = std::chrono::seconds(*resources.dead_timeout_seconds);
    options.is_single_copy = is_single_copy;
    options.etcd_endpoints = etcd_endpoints;
    options.cores = cores;
    options.machine = machine;
    // A start that has failed must exit, so that it is repeated.
    options.on_store_close = [] { schedule_forced_exit(std::nullopt); };
    return options;
  }

  ExitCode run(const Invocation& invocation) const try {
    if (parent_pid != 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      if (getppid() != parent_pid)
        throw Error(ErrorCode::kAborted, "the parent process {} has exited", parent_pid);
    }
    spdlog::default_logger()->sinks() = {create_nonblocking_sink(STDERR_FILENO)};
    spdlog::set_formatter(create_log_formatter());
    spdlog::set_level(spdlog::level::from_str(log_level));
    intercept_termination_signals();
    // The start may block on a file that hangs.
    std::jthread start_watchdog([](const std::stop_token& stop_token) {
      if (poll_termination_signal(stop_token)) schedule_forced_exit(ExitCode::kSuccess);
    });
    std::atomic<bool> is_api_listening = false;
    NodeOptions options = make_options(invocation.connection);
    options.is_start_complete = [&is_api_listening] { return is_api_listening.load(); };
    register_node_state(options.data_directory, invocation.connection.credentials_directory);
    SeedAddressWatch seed_watch;
    Node node(options);
    if (!node.get_info().is_metadata_member() && !options.advertised_address)
      seed_watch.start_polling(options);
    const ApiServer server(node, {options.listen_address.host, options.api_port});
    is_api_listening = true;
    const std::string& endpoint = node.get_info().api_endpoint();
    try {
      record_node_access(options.data_directory, endpoint, invocation.connection.credentials_directory);
    } catch (const Error& error) {
      // A node with a full disk must still start: it serves the data that it holds.
      spdlog::warn("node_access_not_recorded error={:?}", error.what());
    }
    spdlog::info("api_listening endpoint={} version={}", endpoint, ROUNDTRIP_VERSION);
    start_watchdog = {};
    const int signal_number = wait_for_termination_signal(seed_watch.get_restart_token());
    if (signal_number == SIGTERM)
      drain_before_exit(
          node, std::chrono::seconds(resources.drain_timeout_seconds.value_or(kDefaultDrainTimeout.count())));
    schedule_forced_exit(signal_number == 0 ? ExitCode::kUnreachable : ExitCode::kSuccess);
    if (signal_number == 0) {
      throw Error(ErrorCode::kUnavailable,
                  "a seed's address now resolves to this worker; start the node again to run that seed");
    }
    spdlog::info("node_stopping signal={}", signal_number);
    return ExitCode::kSuccess;
  } catch (const std::exception& exception) {
    // The caller prints the error, which blocks until the forced exit if stderr is a full pipe.
    error_exit_code = to_exit_code(to_api_error(exception).get_kind());
    throw;
  }
};

}  // namespace

void add_node_command(CLI::App& app, Invocation& invocation) {
  add_command<NodeCommand>(app, invocation, "node", "Run one node of a real cluster in the foreground");
}

}  // namespace roundtrip
