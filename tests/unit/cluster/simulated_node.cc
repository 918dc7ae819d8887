#include "unit/cluster/simulated_node.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/catch_error.h"
#include "base/hash.h"
#include "cluster/control_methods.h"
#include "cluster/witness/quorum.h"
#include "search/search.h"
#include "storage/blob_id.h"
#include "storage/copy_counter.h"

namespace roundtrip {
namespace {

constexpr double kShortCommandSeconds = 0.002;

std::string get_blob_id(const RunWorkersCommand& command, std::string_view name, uint32_t index) {
  return fmt::format("{}/{}/{}-{}", command.job_id(), command.attempt_id(), name, index);
}

BlobLifetime get_blob_lifetime(std::string_view id) {
  const auto is_in_id = [id](std::string_view name) { return id.find(name) != std::string_view::npos; };
  return is_in_id(".accounts-") || is_in_id(".edges-") || is_in_id("/ids-") ? BlobLifetime::kTemporary
                                                                            : BlobLifetime::kPermanent;
}

JobLogSummary summarize_job_log(const SimulatedNode& node) {
  JobLogSummary summary;
  *summary.mutable_configuration() = node.witness_configuration;
  summary.set_digest(node.job_log.get_digest());
  return summary;
}

uint32_t count_searched_starts(const SearchRequest& request) {
  const auto start_count_max = static_cast<uint32_t>(request.quantum_seconds() / kSimulatedSecondsPerStart);
  return std::min(static_cast<uint32_t>(estimate_start_count(request.task())), start_count_max);
}

bool has_cycle_in_phase(uint32_t start, SearchPhase phase) {
  return phase == SEARCH_PHASE_ALL || (start % 5 == 0) == (phase == SEARCH_PHASE_CROSSING);
}

// In the crossing phase, a worker of a cell completes the tasks whose home is its partition.
std::vector<uint32_t> list_home_starts(const SearchRequest& request, uint32_t home) {
  std::vector<SearchTask> tasks(request.joint_tasks().begin(), request.joint_tasks().end());
  tasks.push_back(request.task());
  std::vector<uint32_t> starts;
  for (const SearchTask& task : tasks) {
    if (task.first_start() % request.layout().partition_count() != home) continue;
    for (uint32_t start = task.first_start(); start < task.end_start(); start += get_start_stride(task))
      starts.push_back(start);
  }
  return starts;
}

}  // namespace

SimulatedNode& SimulatedNodes::add_node(const std::string& machine, const std::string& host) {
  const std::string address =
      host.empty() ? fmt::format("node-{:03}:1", nodes_.size()) : fmt::format("{}:{}", host, nodes_.size());
  NodeInfo& info = nodes_[address].info;
  info.set_address(address);
  info.set_incarnation(1);
  info.set_machine(machine);
  info.set_volume(machine);
  info.set_thread_count(1);
  info.set_memory_bytes(uint64_t{512} << 20);
  return nodes_[address];
}

void SimulatedNodes::restart_node(const std::string& address, bool is_wiped) {
  SimulatedNode& node = get_node(address);
  SimulatedNode restarted{.info = node.info};
  restarted.info.set_incarnation(node.info.incarnation() + 1);
  restarted.info.set_has_new_disk(is_wiped);
  if (!is_wiped) {
    restarted.blobs = std::move(node.blobs);
    restarted.manifest_contents = std::move(node.manifest_contents);
    restarted.job_log = std::move(node.job_log);
    restarted.witness_configuration = node.witness_configuration;
  }
  node = std::move(restarted);
}

Heartbeat SimulatedNodes::make_heartbeat(SimulatedNode& node) const {
  Heartbeat heartbeat;
  *heartbeat.mutable_info() = node.info;
  *heartbeat.mutable_load() = node.load;
  heartbeat.mutable_load()->set_available_disk_bytes(
      node.available_disk_bytes.value_or(node.is_disk_full ? 0 : available_disk_bytes));
  *heartbeat.mutable_link_load() = node.link_load;
  heartbeat.mutable_machine_times()->set_busy_seconds(node.load.uptime_seconds());
  heartbeat.mutable_machine_times()->set_stolen_seconds(node.stolen_share * node.load.uptime_seconds());
  heartbeat.set_is_draining(node.is_draining);
  if (node.metadata_spare_bytes) heartbeat.set_metadata_spare_bytes(*node.metadata_spare_bytes);
  heartbeat.set_lacks_descriptors(node.lacks_descriptors);
  heartbeat.set_disk_fault(node.disk_fault);
  for (const auto& [id, starts] : node.dropped_blobs)
    heartbeat.add_jobs_of_dropped_copies(get_job_prefix(id));
  *heartbeat.mutable_serving() = node.serving;
  for (const auto& [run_id, outcomes] : node.outcomes_by_run)
    (*heartbeat.mutable_progress_by_attempt())[run_id] = 0;
  heartbeat.mutable_progress_by_attempt()->insert(node.cpu_seconds_by_attempt.begin(),
                                                  node.cpu_seconds_by_attempt.end());
  heartbeat.mutable_chunk_waits()->Assign(node.chunk_waits.begin(), node.chunk_waits.end());
  if (node.needs_full_inventory) *heartbeat.mutable_job_log_summary() = summarize_job_log(node);
  std::map<std::string, uint64_t, std::less<>> digest_by_job;
  for (const auto& [id, starts] : node.blobs)
    digest_by_job[std::string(get_job_prefix(id))] += digest_blob_id(id);
  const auto list_blobs = [&](const std::string& job_id) {
    std::vector<std::string> ids;
    for (auto blob = node.blobs.lower_bound(job_id);
         blob != node.blobs.end() && get_job_prefix(blob->first) == job_id; ++blob) {
      ids.push_back(blob->first);
    }
    return ids;
  };
  *heartbeat.mutable_inventory() = node.inventory_reporter.make_update(
      digest_by_job, list_blobs, node.needs_full_inventory, node.coordinator_epoch);
  return heartbeat;
}

double SimulatedNodes::get_search_seconds(const SearchRequest& request) const {
  if (request.task().has_slice()) return first_start_seconds;
  const bool has_extra_work = request.task().first_start() == 0 && first_start_slice_count == 0;
  return count_searched_starts(request) * kSimulatedSecondsPerStart +
         (has_extra_work ? first_start_seconds : 0);
}

double SimulatedNodes::get_command_seconds(const SimulatedNode& node, const NodeCommand& command) {
  if (is_command_hung && is_command_hung(command)) return INFINITY;
  if (command.has_run_task())
    return get_task_seconds(command.run_task()) * node.slowdown + node.task_delay_seconds;
  if (command.has_copy_blob()) {
    double seconds = kShortCommandSeconds + node.copy_delay_seconds;
    for (const std::string& address : command.copy_blob().replicas()) {
      const SimulatedNode& holder = get_node(address);
      if (holder.damaged_ids.contains(command.copy_blob().id())) seconds += holder.damaged_read_seconds;
    }
    return seconds;
  }
  if (command.has_await_segments()) return segment_sync_seconds;
  if (command.has_ping()) return kShortCommandSeconds + ping_delay_seconds;
  if (command.has_load_partitions()) return kShortCommandSeconds + load_delay_seconds;
  if (!command.has_run_workers()) return kShortCommandSeconds;
  const RunWorkersCommand& run = command.run_workers();
  double seconds = kSimulatedPhaseSeconds;
  if (run.workers(0).has_search()) {
    seconds = kShortCommandSeconds + get_search_seconds(run.workers(0).search());
  }
  double slowdown = 1;
  for (const std::string& address : run.worker_addresses())
    slowdown = std::max(slowdown, get_node(address).slowdown);
  return seconds * slowdown;
}

CommandReply SimulatedNodes::execute_command(SimulatedNode& node, const NodeCommand& command) {
  CommandReply reply;
  for (const std::string& peer : command.probe_peers().values()) {
    if (!node.can_reach(get_node(peer))) reply.add_unreachable_peers(peer);
  }
  if (command.has_list_input()) {
    ListedFile& file = *reply.mutable_listing()->add_files();
    file.set_path("/input.csv");
    file.set_size(input_bytes);
    if (command.list_input().spec().node_local()) file.set_content_hash(node.info.address());
    for (uint32_t index = 0; index < small_input_file_count; ++index) {
      ListedFile& small_file = *reply.mutable_listing()->add_files();
      small_file.set_path(fmt::format("/small-{:07}.csv", index));
      small_file.set_size(100);
    }
  }
  if (segment_sync_seconds > 0 && !command.run_workers().graph_id().empty()) {
    node.syncing_attempts[command.run_workers().attempt_id()] = command.run_workers();
    reply.set_is_syncing(true);
    return reply;
  }
  const auto syncing = node.syncing_attempts.extract(command.await_segments());
  const RunWorkersCommand& run = syncing ? syncing.mapped() : command.run_workers();
  for (const WorkerRequest& request : run.workers()) *reply.add_results() = run_worker(node, run, request);
  for (const RunTaskCommand& task : command.run_task().grouped_tasks()) {
    CommandReply& grouped = *reply.add_grouped_replies();
    if (const auto error = catch_error([&] { run_task(node, task, command.term().epoch(), grouped); })) {
      grouped.set_error_code(static_cast<uint32_t>(error->get_code()));
      grouped.set_error_message(error->what());
    }
  }
  if (command.has_run_task()) run_task(node, command.run_task(), command.term().epoch(), reply);
  if (command.has_list_tasks()) {
    for (const auto& [key, outcome] : node.outcomes_by_run[command.list_tasks()])
      *reply.add_task_outcomes() = outcome;
  }
  node.outcomes_by_run.erase(command.cancel_attempt());
  if (command.has_load_partitions()) {
    const LoadPartitionsCommand& load = command.load_partitions();
    partition_count_ = load.layout().partition_count();
    std::set<uint32_t> partitions;
    for (const PieceRecord& piece : load.pieces()) {
      const uint32_t partition = piece.index() % load.layout().partition_count();
      if (std::ranges::count(node.serving.partitions(), partition) == 0) find_source(node, piece.blob());
      partitions.insert(partition);
    }
    node.serving.set_graph_id(load.routes().graph_id());
    node.serving.mutable_partitions()->Assign(partitions.begin(), partitions.end());
  }
  if (command.has_copy_blob()) {
    const std::string& id = command.copy_blob().id();
    if (command.verifies_copy() && node.damaged_ids.erase(id) > 0) node.blobs.erase(id);
    const bool is_in_memory =
        id.starts_with(node.serving.graph_id() + "/") &&
        std::ranges::count(node.serving.partitions(),
                           std::stoul(id.substr(id.rfind('-') + 1)) % partition_count_) > 0;
    const SimulatedNode& source = is_in_memory ? node : find_source(node, command.copy_blob());
    if (node.is_disk_full) throw Error(ErrorCode::kDiskFull, "the disk is full");
    node.blobs[id] = is_in_memory ? std::vector<uint32_t>()
                                  : (source.blobs.contains(id) ? source.blobs : source.dropped_blobs).at(id);
    node.dropped_blobs.erase(id);
    if (source.manifest_contents.contains(id)) node.manifest_contents[id] = source.manifest_contents.at(id);
  }
  for (const std::string& id : command.delete_blobs().blob_ids()) node.blobs.erase(id);
  for (const std::string& job_id : command.delete_blobs().job_ids()) {
    std::erase_if(node.blobs, [&](const auto& entry) { return entry.first.starts_with(job_id + "/"); });
  }
  if (command.has_write_job_log()) {
    if (node.is_disk_reserve_full) throw Error(ErrorCode::kDiskFull, "the disk's reserve is full");
    const JobLogWrite& write = command.write_job_log();
    for (const JobLogEntry& entry : write.page().entries()) node.job_log.add_entry(entry);
    if (replaces_configuration(write.configuration(), node.witness_configuration))
      node.witness_configuration = write.configuration();
    *reply.mutable_job_log_summary() = summarize_job_log(node);
  }
  if (command.has_read_job_log())
    *reply.mutable_job_log_page() = node.job_log.read_page(command.read_job_log());
  if (command.has_write_blob()) {
    const WriteBlobCommand& write = command.write_blob();
    if (write.offset() == 0) node.upload_by_prefix[write.prefix()].clear();
    std::string& contents = node.upload_by_prefix[write.prefix()];
    if (contents.size() != write.offset()) throw Error(ErrorCode::kUnavailable, "the upload is lost");
    contents += write.contents();
    if (write.has_more()) return reply;
    *reply.mutable_blob() = write_blob(node, write.prefix() + "/" + write.name(), write.placement());
    for (const std::string& replica : reply.blob().replicas()) {
      get_node(replica).manifest_contents[reply.blob().id()] = contents;
    }
    node.upload_by_prefix.erase(write.prefix());
  }
  if (const std::string& id = command.read_local_blob(); !id.empty()) {
    if (!node.blobs.contains(id) || !node.manifest_contents.contains(id))
      throw Error(ErrorCode::kNotFound, "there is no copy of blob {}", id);
    const std::string& contents = node.manifest_contents.at(id);
    reply.set_contents(contents.substr(command.read_offset(), kBlobPartBytes));
    reply.mutable_blob()->set_size(contents.size());
    reply.mutable_blob()->set_id(id);
  }
  return reply;
}

WorkerResult SimulatedNodes::run_worker(SimulatedNode& node, const RunWorkersCommand& command,
                                        const WorkerRequest& request) {
  if (request.has_scc()) check_memory(PHASE_SCC, command.worker_addresses_size());
  for (const std::string& peer : command.worker_addresses()) {
    if (node.worker_error_code) throw Error(*node.worker_error_code, "the disk is broken");
    if (!node.can_reach(get_node(peer)) || get_node(peer).worker_error_code)
      throw Error(ErrorCode::kAborted, "lost the connection to {}", peer);
  }
  WorkerResult result;
  if (request.has_scc()) {
    for (const auto& [index, shard] : request.scc().shards()) {
      find_source(node, shard.in_edges());
      SccResult& output = (*result.mutable_scc()->mutable_shards())[index];
      *output.mutable_component_table() =
          write_blob(node, get_blob_id(command, "table", index), command.placement());
      *output.mutable_component_ids() =
          write_blob(node, get_blob_id(command, "ids", index), command.placement());
      if (index > 0) continue;
      ComponentTotals& totals = *output.mutable_totals();
      totals.set_component_digest(component_digest);
      totals.set_account_count(kSimulatedVertexCount);
      totals.set_cyclic_vertex_count(kSimulatedVertexCount);
      totals.set_cyclic_edge_count(kSimulatedEdgeCount);
    }
  } else {
    *result.mutable_search() = search_starts(node, command, request);
    result.set_cpu_seconds(get_search_seconds(request.search()));
  }
  return result;
}

void SimulatedNodes::check_memory(JobPhase phase, uint32_t part_count) const {
  if (fits_memory && !fits_memory(phase, part_count))
    throw Error(ErrorCode::kOutOfMemory, "the shard is too large");
}

SearchResult SimulatedNodes::search_starts(SimulatedNode& node, const RunWorkersCommand& command,
                                           const WorkerRequest& worker_request) {
  const SearchRequest& request = worker_request.search();
  for (uint32_t partition = 0; partition < request.layout().partition_count(); ++partition) {
    if (request.task().phase() == SEARCH_PHASE_LOCAL) {
      const uint32_t home = request.task().first_start() % request.layout().partition_count();
      if (std::ranges::count(node.serving.partitions(), home) > 0) break;
      throw Error(ErrorCode::kUnavailable, "partition {} is not in memory", home);
    }
    const auto is_replica = [&](const auto& entry) {
      const ServingState& serving = entry.second.serving;
      return node.can_reach(entry.second) && serving.graph_id() == command.graph_id() &&
             std::ranges::count(serving.partitions(), partition) > 0;
    };
    if (std::ranges::none_of(nodes_, is_replica)) {
      throw Error(ErrorCode::kUnavailable, "no replica of partition {} answers", partition);
    }
  }
  SearchResult result;
  if (result_padding_bytes > 0) {
    result.mutable_unknown_fields()->AddLengthDelimited(/*number=*/1000,
                                                        std::string(result_padding_bytes, 'x'));
  }
  if (request.task().has_slice()) return result;
  for (uint32_t index = 0; request.task().first_start() == 0 && index < first_start_slice_count; ++index) {
    SearchTask& child = *result.add_children();
    child.set_end_start(1);
    child.mutable_slice();
  }
  // The workers of a cell take the start vertices in turn, and the last worker returns the rest.
  const uint32_t stride = get_start_stride(request.task());
  const uint32_t first = request.task().first_start() + count_searched_starts(request) * stride;
  const uint32_t worker_count = command.worker_addresses_size();
  std::vector<uint32_t> starts;
  for (uint32_t start = request.task().first_start() + worker_request.worker_index(); start < first;
       start += worker_count * stride)
    starts.push_back(start);
  const SearchPhase phase = request.task().phase();
  const bool is_crossing_cell = phase == SEARCH_PHASE_CROSSING && request.send_paths();
  if (is_crossing_cell) starts = list_home_starts(request, worker_request.worker_index());
  std::erase_if(starts, [phase](uint32_t start) { return !has_cycle_in_phase(start, phase); });
  if (!starts.empty())
    *result.mutable_segment() = write_blob(
        node, get_blob_id(command, "segment", worker_request.worker_index()), command.placement(), starts);
  CycleTotals& totals = *result.mutable_totals();
  totals.add_count_by_length(starts.size());
  for (const uint32_t start : starts)
    totals.set_digest(totals.digest() + mix_bits(start) + cycle_digest_offset);

  if (is_crossing_cell || worker_request.worker_index() + 1 < worker_count) return result;
  const uint32_t rest_count =
      static_cast<uint32_t>(estimate_start_count(request.task())) - count_searched_starts(request);
  const uint32_t child_count = std::min(rest_count, 4U);
  for (uint32_t index = 0; index < child_count; ++index) {
    SearchTask& child = *result.add_children();
    child.set_first_start(first + rest_count * index / child_count * stride);
    child.set_end_start(
        std::min(first + rest_count * (index + 1) / child_count * stride, request.task().end_start()));
    child.set_start_stride(stride);
    child.set_phase(phase);
  }
  return result;
}

BlobRef SimulatedNodes::write_blob(SimulatedNode& writer, const std::string& id,
                                   const BlobPlacement& placement, const std::vector<uint32_t>& starts) {
  BlobRef blob;
  blob.set_id(id);
  blob.set_size(starts.size() * segment_bytes_per_cycle +
                std::ranges::count(starts, 0) * first_start_segment_bytes);
  bool has_full_disk = false;
  const CopyCounter counter(placement, get_blob_lifetime(id));
  std::vector<std::string_view> holders;
  // Seeds fill the last position only if no other candidate can.
  for (const bool expects_worker : {true, false}) {
    for (const BlobPlacement::Candidate& candidate : placement.candidates()) {
      const size_t count = counter.count_copies(holders, expects_worker);
      if (holders.size() == std::min(counter.get_full_count(), synced_copy_count_max)) break;
      SimulatedNode& holder = get_node(candidate.address());
      has_full_disk |= holder.is_disk_full;
      holders.push_back(candidate.address());
      if (counter.count_copies(holders, expects_worker) == count || !writer.can_reach(holder) ||
          holder.is_disk_full || !holder.blobs.emplace(id, starts).second)
        holders.pop_back();
    }
  }
  for (const std::string_view address : holders) blob.add_replicas(address);
  if (holders.size() >= std::min(counter.get_count_min(), synced_copy_count_max)) return blob;
  throw Error(has_full_disk ? ErrorCode::kDiskFull : ErrorCode::kUnavailable, "cannot store blob {}", id);
}

const SimulatedNode& SimulatedNodes::find_source(const SimulatedNode& reader, const BlobRef& blob) {
  for (const std::string& address : blob.replicas()) {
    const SimulatedNode& holder = get_node(address);
    const bool has_copy = holder.blobs.contains(blob.id()) || holder.dropped_blobs.contains(blob.id());
    if (reader.can_reach(holder) && holder.disk_fault.empty() && has_copy &&
        !holder.damaged_ids.contains(blob.id()))
      return holder;
  }
  throw Error(ErrorCode::kUnavailable, "cannot read blob {}", blob.id());
}

}  // namespace roundtrip
