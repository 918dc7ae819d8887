#include "cluster/node/node_services.h"

#include <unistd.h>

#include <algorithm>

#include "base/clock.h"
#include "base/core_binding.h"
#include "base/random_id.h"
#include "cluster/memory_plan.h"
#include "cluster/node/identity/advertised_address.h"
#include "cluster/node/identity/failure_domain.h"
#include "cluster/node/process.h"
#include "metadata/supervisor/member_layout.h"
#include "net/seed_digest.h"

namespace roundtrip {
namespace {

constexpr std::chrono::milliseconds kWriteHedgeDelay{1000};
constexpr std::chrono::seconds kBlobStallTimeout{30};
constexpr double kRateSeconds = 1;

Credentials issue_node_credentials(const NodeOptions& options, const Address& address) {
  const CertificateNames names = make_certificate_names(options.seeds, format_address(address));
  const std::vector<std::string> hosts = {address.host, names.timeline_name, names.seed_name};
  return issue_host_certificate(options.credentials, hosts, options.data_directory / "host.pem");
}

TransportOptions make_transport_options(const NodeOptions& options, const Address& address,
                                        const Credentials& credentials) {
  return {.listen_address = options.listen_address,
          .advertised_address = address,
          .cluster_secret = credentials.cluster_secret,
          .seed_digest = compute_seed_digest(options.seeds),
          .tls_credentials =
              is_loopback_host(options.listen_address.host) ? std::nullopt : std::optional(credentials),
          .io_thread_count = select_io_thread_count(options.thread_count)};
}

bool is_seed(const NodeOptions& options, const Address& address) {
  return std::ranges::find(options.seeds, format_address(address)) != options.seeds.end();
}

NodeInfo describe_node(const NodeOptions& options, const Address& address, const TermGuard& term_guard) {
  NodeInfo info;
  info.set_has_new_disk(term_guard.has_new_disk());
  info.set_disk_id(term_guard.get_disk_id());
  info.set_address(format_address(address));
  info.set_incarnation(generate_random_id());
  info.set_api_endpoint(
      fmt::format("{}://{}", options.api_scheme, format_address({address.host, options.api_port})));
  info.set_pid(getpid());
  info.set_data_directory(options.data_directory.string());
  info.set_machine(!options.machine.empty()         ? options.machine
                   : is_loopback_host(address.host) ? "localhost"
                                                    : address.host);
  for (std::string& key : list_machine_keys(options, address)) info.add_machine_keys(std::move(key));
  info.set_thread_count(options.thread_count);
  info.set_memory_bytes(options.memory_bytes);
  info.set_is_metadata_member(is_seed(options, address));
  info.set_volume(identify_volume(options, info));
  return info;
}

}  // namespace

NodeServices::NodeServices(const NodeOptions& options)
    : address(select_advertised_address(options)),
      local_store({.directory = options.data_directory / "blobs",
                   .stored_bytes_max = options.disk_bytes,
                   .on_close = options.on_store_close}),
      scrubber(local_store, options.scrub_period),
      credentials(issue_node_credentials(options, address)),
      term_guard(options.data_directory / "term"),
      job_log(options.data_directory),
      transport(make_transport_options(options, address, credentials)),
      info(describe_node(options, address, term_guard)),
      blobs(transport, local_store,
            {.is_node_live = [this](const std::string& node) { return link.is_node_live(node); },
             .write_hedge_delay = kWriteHedgeDelay,
             .stall_timeout = kBlobStallTimeout}),
      memory(get_work_memory_bytes(options.memory_bytes)),
      compute_pool(std::make_unique<ComputePool>(options.thread_count)),
      partitions(transport, blobs, *compute_pool, memory, options.thread_count),
      workers(transport, blobs, *compute_pool, memory, partitions, options.data_directory / "spill",
              options.syncing_attempt_count_max),
      tasks(transport, blobs, *compute_pool, memory, options.data_directory / "spill",
            options.data_directory / "task-outputs") {
  if (options.thread_count >= list_allowed_cores().size())
    compute_pool->set_event_poller(transport.find_event_poller());
}

NodeServices::~NodeServices() {
  transport.stop();
  partitions.stop();
  compute_pool.reset();
}

void NodeServices::accept_term(const CoordinatorTerm& term) {
  if (term_guard.accept_term(term)) workers.cancel_attempts_before(term.epoch());
}

void NodeServices::cancel_attempt(const std::string& attempt_id) {
  workers.cancel_attempt(attempt_id);
  tasks.end_run(attempt_id);
}

std::string NodeServices::get_disk_fault() const {
  const std::string fault = disk_health.get_fault();
  return fault.empty() ? blobs.get_read_fault() : fault;
}

NodeLoad NodeServices::measure_load() {
  NodeLoad load;
  measure_process(load);
  load.set_uptime_seconds(get_monotonic_seconds() - start_time_);
  load.set_busy_slot_seconds(compute_pool->get_busy_slot_seconds());
  load.set_query_slot_seconds(compute_pool->get_job_seconds());
  workers.measure_workers(load);
  tasks.measure_tasks(load);
  for (const MethodTraffic& traffic : transport.get_traffic())
    load.set_sent_bytes(load.sent_bytes() + traffic.sent_bytes);
  const LocalStoreStatus store = local_store.get_status();
  load.set_blob_count(store.blob_count);
  load.set_stored_bytes(store.stored_bytes);
  load.set_available_disk_bytes(store.available_bytes);
  load.set_dropped_copy_count(store.dropped_copy_count);

  const std::lock_guard lock(rate_mutex_);
  if (const double now = get_monotonic_seconds(); now >= rate_time_ + kRateSeconds) {
    busy_core_count_ = (load.cpu_seconds() - std::exchange(rate_cpu_seconds_, load.cpu_seconds())) /
                       (now - std::exchange(rate_time_, now));
  }
  load.set_busy_core_count(busy_core_count_);
  return load;
}

}  // namespace roundtrip
