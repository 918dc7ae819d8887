#include "cluster/node.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/core_binding.h"
#include "cluster/coordinator/planning/replication_policy.h"
#include "cluster/node/command_handler.h"
#include "cluster/node/drain.h"
#include "cluster/node/heartbeat_sender.h"
#include "cluster/node/identity/failure_domain.h"
#include "cluster/node/process.h"
#include "cluster/node/seed/coordinator_host.h"
#include "cluster/node/seed/metadata_disk_monitor.h"
#include "cluster/node/seed/restore_space.h"
#include "metadata/position/position_witness.h"
#include "storage/disk_reserve.h"

namespace roundtrip {
namespace {

const NodeOptions& prepare_process(const NodeOptions& options) {
  if (options.memory_bytes < kNodeMemoryBytesMin) {
    throw Error(ErrorCode::kInvalidInput, "--node-memory is {} bytes; it must be at least {}MiB",
                options.memory_bytes, kNodeMemoryBytesMin / kMebibyte);
  }
  if (options.thread_count == 0) throw Error(ErrorCode::kInvalidInput, "--threads must be at least 1");
  if (options.seeds.empty()) throw Error(ErrorCode::kInvalidInput, "--seeds must name at least one node");
  configure_process(options.thread_count, options.memory_bytes);
  return options;
}

// Cloned machines may share the machine ID, and machines behind NAT the address.
std::string describe_location(const NodeOptions& options, const NodeServices& services) {
  std::string machine_id;
  std::ifstream("/etc/machine-id") >> machine_id;
  return fmt::format("machine_id={} address={}", machine_id, find_machine_address(options, services.address));
}

std::filesystem::path get_metadata_directory(const NodeOptions& options) {
  return options.data_directory / "metadata";
}

MetadataOptions make_metadata_options(const NodeOptions& options, const NodeServices& services) {
  return {.seeds = options.seeds,
          .directory = get_metadata_directory(options),
          .location = describe_location(options, services),
          .listen_host = options.listen_address.host,
          .credentials = services.credentials,
          .etcd_program = options.etcd_path,
          .external_endpoints = options.etcd_endpoints,
          .has_lost_coordinator = [&link = services.link](uint64_t epoch) {
            return link.has_lost_coordinator(epoch);
          }};
}

}  // namespace

struct Node::State {
  explicit State(const NodeOptions& options)
      : options(prepare_process(options)),
        services(options),
        commands(services),
        client(services.transport, services.link, services.blobs),
        position_witness(services.transport, options.data_directory / "metadata-position",
                         [this](const CoordinatorTerm& term) { services.accept_term(term); }) {}
  ~State() { stop(); }

  void stop() {
    std::call_once(stop_flag, [this] {
      services.link.shut_down();
      heartbeats.reset();
      services.workers.cancel_attempts_before(UINT64_MAX);
      services.tasks.end_all_runs();
      services.partitions.release_partitions({UINT64_MAX, 0});
      if (coordinator_host) coordinator_host->stop();
      services.transport.stop();
    });
  }

  const NodeOptions options;
  NodeServices services;
  CommandHandler commands;
  ClusterClient client;
  PositionWitness position_witness;
  std::optional<CoordinatorHost> coordinator_host;
  std::optional<MetadataDiskMonitor> metadata_disk;
  std::optional<FreeSpaceService> free_space;
  std::optional<HeartbeatSender> heartbeats;
  std::once_flag stop_flag;
};

Node::Node(NodeOptions options) {
  {
    // The workers' threads descend from the I/O threads, which start here.
    const CoreBinding binding(options.cores);
    state_ = std::make_unique<State>(options);
  }
  NodeServices& services = state_->services;
  register_data_disk(options.data_directory);
  if (services.info.is_metadata_member()) {
    state_->coordinator_host.emplace(services.transport, make_metadata_options(options, services),
                                     get_copy_count_min(options.is_single_copy), options.dead_timeout);
    services.get_metadata_fault = [&host = *state_->coordinator_host] { return host.get_metadata_fault(); };
  }
  if (services.info.is_metadata_member() && options.etcd_endpoints.empty()) {
    state_->metadata_disk.emplace(get_metadata_directory(options), [&store = services.local_store] {
      return store.get_status().stored_bytes;
    });
    services.get_metadata_spare_bytes = [&disk = *state_->metadata_disk] { return disk.get_spare_bytes(); };
    state_->free_space.emplace(services.transport, get_metadata_directory(options));
  }
  state_->heartbeats.emplace(services, state_->commands, options.seeds, options.is_start_complete);
  unmap_library_pages();
  if (options.is_single_copy) spdlog::warn("single_copy message=\"results are lost with this node's disk\"");
  spdlog::info("node_started node={} threads={} memory_bytes={}", services.info.address(),
               options.thread_count, options.memory_bytes);
}

Node::~Node() = default;

void Node::drain_blobs(std::chrono::milliseconds timeout, const std::function<bool()>& is_cancelled) {
  drain_node(state_->services, state_->options, timeout, is_cancelled);
}

void Node::stop() { state_->stop(); }
ClusterClient& Node::get_client() { return state_->client; }
BlobSource& Node::get_blobs() { return state_->services.blobs; }
Transport& Node::get_transport() { return state_->services.transport; }
MemoryBudget& Node::get_work_memory() { return state_->services.memory; }
const Credentials& Node::get_credentials() const { return state_->services.credentials; }
const NodeInfo& Node::get_info() const { return state_->services.info; }
const std::vector<std::string>& Node::get_seeds() const { return state_->options.seeds; }
NodeLoad Node::get_load() const { return state_->services.measure_load(); }
bool Node::is_ready() const {
  const NodeServices& services = state_->services;
  return services.link.find_route().has_value() && services.link.is_node_live(services.info.address()) &&
         !services.is_draining && services.get_disk_fault().empty() && !services.is_metadata_fault_reported &&
         services.get_metadata_fault().empty();
}
bool Node::is_coordinator() const {
  return state_->coordinator_host && state_->coordinator_host->is_coordinator();
}

}  // namespace roundtrip
