// Measures a new coordinator's time and memory on synthetic records and the inventories of 400 nodes. The
// time leaves out the election and the transfer from the metadata store, whose keys and bytes it counts.
//
//   failover_benchmark TASK_COUNT ARCHIVED_JOB_COUNT
#include <malloc.h>
#include <spdlog/spdlog.h>

#include "base/catch_error.h"
#include "base/cpu_clock.h"
#include "base/hash.h"
#include "base/random_id.h"
#include "cluster/coordinator/coordinator.h"
#include "cluster/coordinator/job_report.h"
#include "cluster/inventory_group.h"

namespace roundtrip {
namespace {

constexpr uint32_t kNodeCount = 400;
constexpr uint32_t kShardCount = 6400;
constexpr uint32_t kRangeCount = 12800;
constexpr unsigned kCopyCount = 3;

// No command is answered, and the clock moves only in run_callbacks.
class MapEnvironment : public CoordinatorEnvironment {
 public:
  double get_time_seconds() const override { return now_; }
  int64_t get_unix_time_ms() const override { return 1; }
  uint64_t generate_random_id() override { return roundtrip::generate_random_id(); }
  void send_command(const std::string&, const NodeCommand&, double, CommandCallback) override {}
  LinkStatus get_link_status(const std::string&) override { return {}; }
  size_t get_queued_transaction_count() const override { return 0; }
  void confirm_writes(std::function<void()> on_confirmed) override {
    callbacks_.push_back(std::move(on_confirmed));
  }
  void read_prefix(std::string prefix, std::function<void(std::span<const KeyValue>)> on_read) override {
    confirm_writes([this, prefix, on_read] { on_read(read_entries(prefix)); });
  }
  void queue_transaction(Transaction transaction, std::string_view) override {
    for (auto& [kind, key, value] : transaction.operations) {
      values_.erase(values_.lower_bound(key), kind == Transaction::Operation::Kind::kDeletePrefix
                                                  ? values_.lower_bound(get_prefix_end(key))
                                                  : values_.upper_bound(key));
      if (kind == Transaction::Operation::Kind::kPut) values_[key] = std::move(value);
    }
  }

  std::vector<KeyValue> read_entries(std::string_view prefix) const {
    std::vector<KeyValue> entries;
    for (auto entry = values_.lower_bound(prefix); entry != values_.end() && entry->first.starts_with(prefix);
         ++entry) {
      entries.push_back({entry->first, entry->second});
    }
    return entries;
  }
  void run_callbacks() {
    now_ += 0.001;
    for (const auto& callback : std::exchange(callbacks_, {})) callback();
  }

 private:
  double now_ = 1000;
  std::map<std::string, std::string, std::less<>> values_;
  std::vector<std::function<void()>> callbacks_;
};

class SyntheticCluster {
 public:
  SyntheticCluster(uint64_t task_count, uint64_t archived_job_count) : heartbeats_(kNodeCount) {
    CoordinatorContext context(environment, {}, get_copy_count_min(false));
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      NodeInfo& info = *heartbeats_[node].mutable_info();
      info.set_address(fmt::format("10.0.{}.{}:7400", node / 200, node % 200));
      info.set_incarnation(1);
      info.set_thread_count(2);
      info.set_memory_bytes(uint64_t{8} << 30);
      context.membership.record_heartbeat(context.membership.find_or_add_node(info.address()), info);
      context.membership.store_record(node);
    }
    const Job& job = run_search(context.jobs, task_count);
    context.catalog.remove_job_from_scope(job.get_id());
    for (uint64_t index = 0; index < archived_job_count; ++index) add_archived_copy(context, job, index);
  }

  std::string make_full_heartbeat(NodeIndex node, const InventoryScope& scope) {
    Heartbeat heartbeat = heartbeats_[node];
    InventoryUpdate& update = *heartbeat.mutable_inventory();
    update.set_sequence(++sequence_);
    update.set_is_full(true);
    update.set_scope_version(scope.version());
    update.clear_added();
    for (const std::string& id : heartbeats_[node].inventory().added()) {
      if (is_in_scope(scope, id)) update.add_added(id);
    }
    return heartbeat.SerializeAsString();
  }

  MapEnvironment environment;

 private:
  BlobRef store_blob(const std::string& job_id, std::string_view name, unsigned copy_count = kCopyCount) {
    BlobRef blob;
    blob.set_id(fmt::format("{}/{}/{}", job_id, format_attempt_id(1, ++sequence_, UINT64_MAX), name));
    blob.set_size(1'000'000);
    blob.set_checksum(mix_bits(sequence_));
    for (unsigned copy = 0; copy < copy_count; ++copy) {
      Heartbeat& heartbeat = heartbeats_[(sequence_ + copy) % kNodeCount];
      blob.add_replicas(heartbeat.info().address());
      heartbeat.mutable_inventory()->add_added(blob.id());
    }
    return blob;
  }

  Job& run_search(JobStore& jobs, uint64_t task_count) {
    JobSpec spec;
    spec.set_name("running");
    spec.set_min_length(1);
    spec.set_max_length(6);
    Job& job = jobs.create_job(spec);
    environment.run_callbacks();
    JobCheckpoint part;
    PartitionResult& graph = *part.mutable_partition();
    graph.mutable_layout()->set_partition_count(128);
    for (uint32_t index = 0; index < kShardCount; ++index) {
      *part.add_components()->mutable_component_table() = store_blob(job.get_id(), "table");
      PieceRecord& piece = *graph.add_pieces();
      piece.set_index(index);
      *piece.mutable_blob() = store_blob(job.get_id(), "piece");
    }
    for (uint32_t end = 1; end <= kRangeCount; ++end) graph.mutable_plan()->add_range_ends(end * 100'000);
    jobs.commit_checkpoint(job, part, PHASE_SEARCH);
    for (TaskId task_id = 0; task_id < task_count; ++task_id) {
      SearchResult result;
      *result.mutable_segment() = store_blob(job.get_id(), "segment-0");
      for (uint64_t count = 1; count <= 100'000; count *= 10)
        result.mutable_totals()->add_count_by_length(count);
      result.mutable_totals()->set_digest(mix_bits(task_id));
      *result.add_children() = job.ledger.get_open_tasks().at(task_id).task;
      jobs.commit_tasks(job, {task_id}, {result});
    }
    return job;
  }

  // Nobody reads the job, so its blobs exist only as digests.
  void add_archived_copy(CoordinatorContext& context, const Job& original, uint64_t index) {
    const std::string job_id = fmt::format("{:016x}", mix_bits(index));
    JobRecord record = original.record;
    record.set_job_id(job_id);
    record.set_state(JOB_COMPLETE);
    record.set_phase(PHASE_DONE);
    JobArchive archive = try_make_job_archive(context, original).value_or(JobArchive());
    archive.mutable_status()->mutable_spec()->set_name(job_id);
    context.jobs.import_archived_job(record, store_blob(job_id, "manifest-0-0", 5), archive);
    InventoryUpdate update;
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      update.set_is_full(index == 0);
      (*update.mutable_digest_by_job())[job_id] =
          (*heartbeats_[node].mutable_inventory()->mutable_digest_by_job())[job_id] = mix_bits(++sequence_);
      context.catalog.apply_inventory(node, update);
    }
    Job& audited_job = *context.jobs.find_job_by_id(job_id);
    context.jobs.commit_audit(audited_job,
                              context.catalog.compute_copy_digest(job_id, audited_job.record.manifest().id()),
                              kCopyCount);
  }

  std::vector<Heartbeat> heartbeats_;  // with every blob ID
  uint64_t sequence_ = 0;
};

double measure_heap_megabytes() {
  const struct mallinfo info = mallinfo();
  return static_cast<double>(info.uordblks + info.hblkhd) / 1e6;
}

void run_benchmark(uint64_t task_count, uint64_t archived_job_count) {
  SyntheticCluster cluster(task_count, archived_job_count);
  MapEnvironment& environment = cluster.environment;
  const std::vector<KeyValue> entries = environment.read_entries(kJobKeyPrefix);
  fmt::println("read at failover: {} keys, {} bytes; read later: {} bytes", entries.size(),
               RangePage{entries}.get_size_bytes(),
               RangePage{environment.read_entries(kHistoryKeyPrefix)}.get_size_bytes());

  const double start_megabytes = measure_heap_megabytes();
  double seconds = -measure_thread_cpu_seconds();
  Coordinator coordinator(environment, {}, {}, get_copy_count_min(false),
                          environment.read_entries(kNodeKeyPrefix), entries, {});
  seconds += measure_thread_cpu_seconds();
  for (const ClientAction action : {ACTION_GET_STATUS, ACTION_GET_RANGES}) {
    const auto send_heartbeat = [&](const std::string& bytes) {
      return coordinator.handle_heartbeat(parse_record<Heartbeat>("a heartbeat", bytes));
    };
    const InventoryScope scope = send_heartbeat(cluster.make_full_heartbeat(0, {})).inventory_scope();
    std::vector<std::string> heartbeats;
    size_t heartbeat_bytes = 0;
    for (NodeIndex node = 0; node < kNodeCount; ++node)
      heartbeat_bytes += heartbeats.emplace_back(cluster.make_full_heartbeat(node, scope)).size();

    seconds -= measure_thread_cpu_seconds();
    std::ranges::for_each(heartbeats, send_heartbeat);
    ClientRequest request;
    request.set_action(action);
    request.set_job_name("running");
    bool is_answered = false;
    coordinator.handle_request(request, [&](const std::optional<Error>& error, const ClientReply&) {
      if (error) throw Error(*error);
      is_answered = true;
    });
    for (; !is_answered; environment.run_callbacks()) coordinator.advance_state();
    seconds += measure_thread_cpu_seconds();
    heartbeats.clear();
    fmt::println("{} answered after {:.2f} CPU s, with {} bytes of heartbeats and a heap of {:.0f} MB",
                 ClientAction_Name(action), seconds, heartbeat_bytes,
                 measure_heap_megabytes() - start_megabytes);
  }
}

}  // namespace
}  // namespace roundtrip

int main(int argument_count, char** arguments) {
  spdlog::set_level(spdlog::level::err);
  const auto error = roundtrip::catch_error([&] {
    if (argument_count != 3)
      throw std::invalid_argument("usage: failover_benchmark TASK_COUNT ARCHIVED_JOB_COUNT");
    roundtrip::run_benchmark(std::stoull(arguments[1]), std::stoull(arguments[2]));
  });
  if (error) spdlog::error("{}", error->what());
  return error ? 1 : 0;
}
