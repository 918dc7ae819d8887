#include "api/protocol/status_json.h"

#include <fmt/chrono.h>

#include <cmath>

#include "api/protocol/api_error.h"
#include "api/protocol/job_spec_json.h"
#include "api/protocol/result_selection.h"
#include "cluster/job_status.h"

namespace roundtrip {
namespace {

double round_to_thousandths(double value) { return std::round(value * 1000) / 1000; }

Json describe_estimate(const JobStatus& status) {
  if (!status.has_estimate()) return nullptr;
  const SearchEstimate& estimate = status.estimate();
  Json accounts = Json::array();
  const auto& counts = estimate.cycle_count_by_rank();
  std::vector<HeavyAccount> heavy_accounts(estimate.heavy_accounts().begin(),
                                           estimate.heavy_accounts().end());
  std::ranges::sort(heavy_accounts, {}, &HeavyAccount::vertex);
  for (const HeavyAccount& account : heavy_accounts) {
    const auto count = counts.find(account.vertex());
    accounts.push_back({{"account", account.account()},
                        {"in_degree", account.in_degree()},
                        {"out_degree", account.out_degree()},
                        {"committed_cycle_count", count == counts.end() ? Json() : Json(count->second)}});
  }
  return {{"cycle_count", estimate.cycle_count()},
          {"segment_bytes", estimate.segment_bytes()},
          {"remaining_seconds", round_to_thousandths(estimate.remaining_seconds())},
          {"measured", estimate.is_measured()},
          {"heaviest_accounts", std::move(accounts)}};
}

Json describe_costs(const JobStatus& status) {
  Json seconds = Json::object();
  Json phases = Json::object();
  uint64_t network_bytes = 0;
  uint64_t spilled_bytes = 0;
  for (int phase = 0; phase < status.phase_costs_size(); ++phase) {
    const PhaseCost& cost = status.phase_costs(phase);
    const char* name = get_phase_name(static_cast<JobPhase>(phase));
    seconds[name] = round_to_thousandths(cost.seconds());
    phases[name] = {{"network_bytes", cost.network_bytes()},
                    {"spilled_bytes", cost.spilled_bytes()},
                    {"attempt_count", cost.attempt_count()},
                    {"worker_count", cost.worker_count()}};
    network_bytes += cost.network_bytes();
    spilled_bytes += cost.spilled_bytes();
  }
  const SearchStrategy strategy =
      status.has_strategy_choice() ? status.strategy_choice().strategy() : status.spec().strategy();
  return {{"partition_count", status.layout().partition_count()},
          {"strategy", kStrategyNames.at(strategy)},
          {"fits_memory_once", status.layout().fits_memory_once()},
          {"cut_edge_share", status.layout().has_cut_edge_share()
                                 ? Json(round_to_thousandths(status.layout().cut_edge_share()))
                                 : Json()},
          {"strategy_reason", status.strategy_choice().reason()},
          {"phase_seconds", std::move(seconds)},
          {"network_bytes", network_bytes},
          {"spilled_bytes", spilled_bytes},
          {"segment_bytes", status.segment_bytes()},
          {"phase_costs", std::move(phases)}};
}

Json describe_placement(const JobStatus& status) {
  Json partitions = Json::array();
  for (const PartitionStatus& partition : status.partitions()) {
    partitions.push_back(
        {{"storage_nodes", partition.storage_nodes()}, {"serving_nodes", partition.serving_nodes()}});
  }
  Json usage = Json::array();
  for (const NodeUsage& node : status.node_usage()) {
    usage.push_back({{"node", node.node()},
                     {"search_cpu_seconds", round_to_thousandths(node.search_cpu_seconds())},
                     {"peak_resident_bytes", node.peak_resident_bytes()}});
  }
  return {{"coordinator", status.coordinator()},
          {"epoch", status.epoch()},
          {"partitions", std::move(partitions)},
          {"node_usage", std::move(usage)}};
}

}  // namespace

Json describe_time(int64_t unix_ms) {
  if (unix_ms == 0) return nullptr;
  return fmt::format("{:%FT%T}Z",
                     std::chrono::sys_time<std::chrono::milliseconds>(std::chrono::milliseconds(unix_ms)));
}

Json describe_totals(const CycleTotals& totals, unsigned max_length) {
  std::vector<uint64_t> counts(totals.count_by_length().begin(), totals.count_by_length().end());
  while (!counts.empty() && counts.back() == 0) counts.pop_back();
  counts.resize(std::max<size_t>(counts.size(), max_length));
  return {{"cycle_count", count_cycles(totals)},
          {"cycle_count_by_length", counts},
          {"cycle_digest", format_digest(totals.digest())}};
}

Json describe_answer(const JobStatus& status, const CycleTotals& totals) {
  Json answer = {{"min_length", status.spec().min_length()},
                 {"max_length", status.spec().max_length()},
                 {"account_count", status.account_count()},
                 {"edge_count", status.edge_count()}};
  answer.update(describe_totals(totals, status.spec().max_length()));
  answer["component_count"] = status.component_count();
  answer["largest_component_size"] = status.largest_component_size();
  answer["component_digest"] = format_digest(status.component_digest());
  return answer;
}

Json describe_rows(const RowCounts& rows) {
  return {{"read", rows.read()},
          {"kept", rows.kept()},
          {"filtered", rows.filtered()},
          {"rejected", rows.rejected()}};
}

Json describe_job(const JobStatus& status) {
  const ApiErrorKind error_kind = to_api_error_kind(static_cast<ErrorCode>(status.error_code()));
  Json job = {{"job", status.spec().name()},
              {"job_id", status.job_id()},
              {"state", get_state_name(status.state())},
              {"reason", status.reason()},
              {"error_code", status.error_code() == 0 ? Json() : Json(get_traits(error_kind).name)},
              {"missing_partitions", status.missing_partitions()},
              {"missing_nodes", status.missing_nodes()},
              {"phase", get_phase_name(status.phase())},
              {"phase_progress", round_to_thousandths(status.phase_progress())},
              {"partial", status.state() != JOB_COMPLETE},
              {"range_count", status.range_count()},
              {"finished_range_count", status.finished_range_count()},
              {"finished_ranges", describe_intervals(status.finished_ranges())},
              {"submitted_at", describe_time(status.submitted_unix_ms())},
              {"finished_at", describe_time(status.finished_unix_ms())}};
  job.update(describe_answer(status, status.totals()));
  job.update({{"committed_cycle_count", status.committed_cycle_count()},
              {"estimate", describe_estimate(status)},
              {"input_file_count", status.input_file_count()},
              {"input_bytes", status.input_bytes()},
              {"rows", describe_rows(status.rows())},
              {"excluded_account_count", status.excluded_account_count()},
              {"through_account_count", status.through_account_count()},
              {"rejected_examples", status.rejected_examples()},
              {"warnings", status.warnings()},
              {"specification", describe_job_spec(status.spec())}});
  job.update(describe_costs(status));
  job.update(describe_placement(status));
  return job;
}

const char* get_node_state_name(NodeState state) {
  switch (state) {
    case NODE_UP:
      return "up";
    case NODE_DECOMMISSIONING:
      return "decommissioning";
    case NODE_DECOMMISSIONED:
      return "decommissioned";
    default:
      return "down";
  }
}

Json describe_node(const NodeStatus& node, std::string_view coordinator) {
  const NodeInfo& info = node.info();
  const NodeLoad& load = node.load();
  return {{"id", info.address()},
          {"state", get_node_state_name(node.state())},
          {"disk_fault", node.disk_fault().empty() ? Json() : Json(node.disk_fault())},
          {"warning", node.warning().empty() ? Json() : Json(node.warning())},
          {"endpoint", info.api_endpoint()},
          {"pid", info.pid() == 0 ? Json() : Json(info.pid())},
          {"data_dir", info.data_directory()},
          {"metadata_member", info.is_metadata_member()},
          {"coordinator", info.address() == coordinator},
          {"machine", info.machine()},
          {"threads", info.thread_count()},
          {"memory_bytes", info.memory_bytes()},
          {"load",
           {{"busy_cores", round_to_thousandths(load.busy_core_count())},
            {"cpu_seconds", round_to_thousandths(load.cpu_seconds())},
            {"worker_count", load.worker_count()},
            {"resident_bytes", load.resident_bytes()},
            {"peak_resident_bytes", load.peak_resident_bytes()},
            {"sent_bytes", load.sent_bytes()},
            {"spilled_bytes", load.spilled_bytes()},
            {"blob_count", load.blob_count()},
            {"stored_bytes", load.stored_bytes()},
            {"available_disk_bytes", load.available_disk_bytes()},
            {"dropped_copy_count", load.dropped_copy_count()}}}};
}

Json describe_cluster(const ClusterStatus& status) {
  Json nodes = Json::array();
  for (const NodeStatus& node : status.nodes()) nodes.push_back(describe_node(node, status.coordinator()));
  return {{"coordinator", status.coordinator()},
          {"epoch", status.epoch()},
          {"under_replicated_blob_count", status.under_replicated_blob_count()},
          {"unreachable_blob_count", status.unreachable_blob_count()},
          {"nodes", std::move(nodes)}};
}

}  // namespace roundtrip
