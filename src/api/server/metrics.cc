#include "api/server/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>

#include "api/protocol/result_selection.h"
#include "api/protocol/status_json.h"
#include "cluster/job_status.h"

namespace roundtrip {
namespace {

const prometheus::Histogram::BucketBoundaries kRequestSecondsBuckets = {0.0005, 0.001, 0.005, 0.01, 0.05,
                                                                        0.1,    0.5,   1,     5,    30};

// The values of one scrape. A name that ends in "_total" is a counter, and any other a gauge.
class MetricSnapshot {
 public:
  template <class Number>
  void add_value(std::string_view name, const char* help, Number value,
                 const prometheus::Labels& labels = {}) {
    const std::string full_name = fmt::format("roundtrip_{}", name);
    const auto number = static_cast<double>(value);
    if (name.ends_with("_total")) {
      prometheus::BuildCounter().Name(full_name).Help(help).Register(registry_).Add(labels).Increment(number);
    } else {
      prometheus::BuildGauge().Name(full_name).Help(help).Register(registry_).Add(labels).Set(number);
    }
  }

  std::string format_text() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

 private:
  prometheus::Registry registry_;
};

void add_node_values(MetricSnapshot& snapshot, Node& node) {
  const NodeLoad load = node.get_load();
  snapshot.add_value("node_ready", "1 if a coordinator counts this node as up.", node.is_ready());
  snapshot.add_value("node_coordinator", "1 if this node is the coordinator.", node.is_coordinator());
  snapshot.add_value("node_cpu_seconds_total", "CPU time of the process.", load.cpu_seconds());
  snapshot.add_value("node_workers", "Workers that run on this node.", load.worker_count());
  snapshot.add_value("node_resident_bytes", "Resident memory.", load.resident_bytes());
  snapshot.add_value("node_peak_resident_bytes", "Peak resident memory.", load.peak_resident_bytes());
  snapshot.add_value("node_memory_limit_bytes", "The value of --node-memory.",
                     node.get_info().memory_bytes());
  snapshot.add_value("node_spilled_bytes_total", "Bytes spilled to disk.", load.spilled_bytes());
  snapshot.add_value("node_blobs", "Blob copies on this node.", load.blob_count());
  snapshot.add_value("node_stored_bytes", "Size of the blob copies on this node.", load.stored_bytes());
  snapshot.add_value("node_available_disk_bytes", "Space left for blobs.", load.available_disk_bytes());
  snapshot.add_value("node_dropped_copies_total", "Corrupt copies found.", load.dropped_copy_count());
  for (const MethodTraffic& traffic : node.get_transport().get_traffic()) {
    const prometheus::Labels labels = {{"method", traffic.method_name}};
    snapshot.add_value("peer_sent_bytes_total", "Bytes sent to peers.", traffic.sent_bytes, labels);
    snapshot.add_value("peer_received_bytes_total", "Bytes received from peers.", traffic.received_bytes,
                       labels);
  }
}

void add_cluster_values(MetricSnapshot& snapshot, const ClusterStatus& cluster) {
  for (const NodeState state : {NODE_UP, NODE_DOWN, NODE_DECOMMISSIONING, NODE_DECOMMISSIONED}) {
    snapshot.add_value("cluster_nodes", "Nodes by state.",
                       std::ranges::count(cluster.nodes(), state, &NodeStatus::state),
                       {{"state", get_node_state_name(state)}});
  }
  for (const NodeStatus& node : cluster.nodes()) {
    if (node.disk_fault().empty()) continue;
    snapshot.add_value("cluster_disk_fault", "1 for each node whose data disk has failed or hangs.", 1,
                       {{"node", node.info().address()}, {"cause", node.disk_fault()}});
  }
  for (const NodeStatus& node : cluster.nodes()) {
    if (node.warning().empty()) continue;
    snapshot.add_value("cluster_node_warning",
                       "1 for each node that was slow or failed work in the last 5 minutes.", 1,
                       {{"node", node.info().address()}, {"cause", node.warning()}});
  }
  for (const NodeStatus& node : cluster.nodes()) {
    if (!node.info().is_metadata_member() || node.state() == NODE_DECOMMISSIONED) continue;
    snapshot.add_value("cluster_seed_up", "1 if the seed is up and in the metadata quorum.",
                       node.state() == NODE_UP, {{"node", node.info().address()}});
  }
  snapshot.add_value("cluster_epoch", "Rises with each coordinator election.", cluster.epoch());
  snapshot.add_value("cluster_under_replicated_blobs", "Blobs that await repair.",
                     cluster.under_replicated_blob_count());
  snapshot.add_value("cluster_single_copy_blobs", "Blobs that await repair and have one reachable copy.",
                     cluster.single_copy_blob_count());
  snapshot.add_value("cluster_unreachable_blobs", "Blobs without a reachable copy.",
                     cluster.unreachable_blob_count());
}

// The label is not `job`, which Prometheus reserves for the scrape configuration.
void add_job_values(MetricSnapshot& snapshot, const JobStatus& job) {
  const std::string& name = job.spec().name();
  const prometheus::Labels labels = {{"name", name}};
  snapshot.add_value(
      "job_state", "1 for the job's state and phase.", 1,
      {{"name", name}, {"state", get_state_name(job.state())}, {"phase", get_phase_name(job.phase())}});
  snapshot.add_value("job_ranges", "Start-vertex ranges.", job.range_count(), labels);
  snapshot.add_value("job_finished_ranges", "Finished start-vertex ranges.", job.finished_range_count(),
                     labels);
  snapshot.add_value("job_cycles", "Cycles in the finished ranges.", count_cycles(job.totals()), labels);
  snapshot.add_value("job_segment_bytes", "Size of one copy of the segments.", job.segment_bytes(), labels);
  snapshot.add_value("job_finished_timestamp_seconds", "When the job ended, or 0.",
                     job.finished_unix_ms() / 1000, labels);
  for (int phase = 0; phase < job.phase_costs_size(); ++phase) {
    snapshot.add_value("job_phase_seconds", "Wall-clock time by phase.", job.phase_costs(phase).seconds(),
                       {{"name", name}, {"phase", get_phase_name(static_cast<JobPhase>(phase))}});
  }
}

void add_coordinator_values(MetricSnapshot& snapshot, Node& node) {
  add_cluster_values(snapshot, node.get_client().get_cluster_status());
  const JobList list = node.get_client().list_jobs(/*omits_input_paths=*/true);
  for (const JobStatus& job : list.jobs()) add_job_values(snapshot, job);
}

}  // namespace

struct Metrics::RequestMetrics {
  prometheus::Registry registry;
  prometheus::Family<prometheus::Histogram>& seconds = prometheus::BuildHistogram()
                                                           .Name("roundtrip_http_request_seconds")
                                                           .Help("Time until the response is ready to send.")
                                                           .Register(registry);
};

Metrics::Metrics(Node& node) : node_(node), requests_(std::make_unique<RequestMetrics>()) {}

Metrics::~Metrics() = default;

void Metrics::record_request(std::string_view method, std::string_view route, unsigned status,
                             std::chrono::duration<double> duration) {
  const prometheus::Labels labels = {
      {"method", std::string(method)}, {"route", std::string(route)}, {"status", std::to_string(status)}};
  requests_->seconds.Add(labels, kRequestSecondsBuckets).Observe(duration.count());
}

std::string Metrics::format_text() {
  MetricSnapshot snapshot;
  add_node_values(snapshot, node_);
  try {
    if (node_.is_coordinator()) add_coordinator_values(snapshot, node_);
  } catch (const Error& error) {
    spdlog::warn("cluster_metrics_unavailable error={:?}", error.what());
  }
  return snapshot.format_text() + prometheus::TextSerializer().Serialize(requests_->registry.Collect());
}

}  // namespace roundtrip
