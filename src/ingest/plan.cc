#include "ingest/plan.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "base/error.h"
#include "ingest/file_format.h"
#include "ingest/input_warnings.h"
#include "ingest/row_reader.h"

namespace roundtrip {
namespace {

// For rows of two 12-digit IDs and little else.
constexpr uint64_t kTextBytesPerRow = 24;
constexpr uint64_t kCompressedBytesPerRow = 10;

// The pending edges, the sorted edges and the dictionary at once, with the shares that run_ingest gives them.
constexpr uint64_t kMemoryBytesPerRow = 24;

// The phases before the search take about rows / W + kRowsPerPeer * W row times on W workers, because the
// coordinator commands each, and the owner of a hub exchanges packets with each. That is least at
// W = sqrt(rows / kRowsPerPeer).
constexpr double kRowsPerPeer = 2500;

// A pass of the second shuffle should fill a few batches per pair of workers, and a few parts of a blob.
constexpr uint64_t kPassRowsPerPairMin = 16 << 10;
constexpr uint64_t kPassRowsPerWorkerMin = 1 << 20;
constexpr uint64_t kPassCountMax = 8;

// Each split pays for opening its file and selecting the layout.
constexpr uint64_t kSplitBytesMin = 256 << 10;
constexpr uint64_t kSplitCostBytes = 16 << 10;
constexpr uint64_t kSplitsPerWorkerMax = 16;

FileFormat get_format(const FrozenFile& file) { return get_file_format(file.copies(0).path()); }

uint64_t get_bytes_per_row(const FrozenFile& file) {
  return get_format(file) == FileFormat::kText ? kTextBytesPerRow : kCompressedBytesPerRow;
}

// The cost of reading one byte of `file`, relative to plain text.
double get_byte_cost(const FrozenFile& file) {
  return static_cast<double>(kTextBytesPerRow) / get_bytes_per_row(file);
}

[[noreturn]] void throw_unreachable(const FrozenFile& file) {
  std::set<std::string> nodes;
  for (const FileCopy& copy : file.copies()) nodes.insert(copy.node());
  throw Error(ErrorCode::kUnavailable, "input file {} is held only by unreachable nodes: {}",
              file.copies(0).path(), fmt::join(nodes, ", "));
}

// Gives each file, or each part of it, to the least loaded worker that can read it.
class SplitAssigner {
 public:
  SplitAssigner(const FrozenInput& input, std::span<const std::string> worker_nodes)
      : input_(input), splits_(worker_nodes.size()), costs_(worker_nodes.size()) {
    for (uint32_t worker = 0; worker < worker_nodes.size(); ++worker) {
      workers_by_node_[""].push_back(worker);
      if (!worker_nodes[worker].empty()) workers_by_node_[worker_nodes[worker]].push_back(worker);
    }
    for (const FrozenFile& file : input.files())
      mean_cost_ += file.size() * get_byte_cost(file) + kSplitCostBytes;
    mean_cost_ /= worker_nodes.size();
  }

  void assign_file(uint32_t file_index) {
    const FrozenFile& file = input_.files(file_index);
    const double byte_cost = get_byte_cost(file);
    const double split_bytes_min =
        std::max<double>(kSplitBytesMin, mean_cost_ / byte_cost / kSplitsPerWorkerMax);
    uint64_t begin = 0;
    do {
      const auto [worker, copy] = select_worker(file);
      uint64_t end = begin + std::max(split_bytes_min, (mean_cost_ - costs_[worker]) / byte_cost);
      if (is_compressed_text(get_format(file)) || end + split_bytes_min / 2 > file.size()) end = file.size();

      InputSplit& split = splits_[worker].emplace_back();
      split.set_file_index(file_index);
      split.mutable_file()->set_path(copy->path());
      split.mutable_file()->set_size(file.size());
      split.mutable_file()->set_modified_ns(copy->modified_ns());
      split.mutable_file()->set_change_token(copy->change_token());
      split.set_begin(begin);
      split.set_end(end);
      costs_[worker] += (end - begin) * byte_cost + kSplitCostBytes;
      begin = end;
    } while (begin < file.size());
  }

  std::vector<InputSplit>& get_splits(uint32_t worker) { return splits_[worker]; }

 private:
  std::pair<uint32_t, const FileCopy*> select_worker(const FrozenFile& file) {
    std::pair<uint32_t, const FileCopy*> best{0, nullptr};
    for (const FileCopy& copy : file.copies()) {
      for (const uint32_t worker : workers_by_node_[copy.node()]) {
        if (best.second == nullptr || costs_[worker] < costs_[best.first]) best = {worker, &copy};
      }
    }
    if (best.second == nullptr) throw_unreachable(file);
    return best;
  }

  const FrozenInput& input_;
  std::map<std::string, std::vector<uint32_t>> workers_by_node_;  // "" has all workers
  std::vector<std::vector<InputSplit>> splits_;
  std::vector<double> costs_;
  double mean_cost_ = 0;
};

}  // namespace

uint64_t estimate_row_count(const FrozenInput& input) {
  uint64_t row_count = 0;
  for (const FrozenFile& file : input.files()) row_count += file.size() / get_bytes_per_row(file);
  return row_count;
}

uint32_t select_ingest_worker_count(const FrozenInput& input, uint32_t worker_count_max,
                                    uint64_t worker_memory_bytes) {
  const auto row_count = static_cast<double>(estimate_row_count(input));
  const double count_for_speed = std::round(std::sqrt(row_count / kRowsPerPeer));
  const double count_for_memory = std::ceil(row_count * kMemoryBytesPerRow / (worker_memory_bytes + 1));
  return std::max(1.0, std::min<double>(std::max(count_for_speed, count_for_memory), worker_count_max));
}

std::vector<std::string> select_reader_nodes(const FrozenInput& input,
                                             std::span<const std::string> live_nodes) {
  const std::set<std::string> live(live_nodes.begin(), live_nodes.end());
  std::set<std::string> selected{""};
  for (const FrozenFile& file : input.files()) {
    const auto find_copy_on = [&](const std::set<std::string>& nodes) {
      return std::ranges::find_if(file.copies(),
                                  [&](const FileCopy& copy) { return nodes.contains(copy.node()); });
    };
    if (find_copy_on(selected) != file.copies().end()) continue;
    const auto live_copy = find_copy_on(live);
    if (live_copy == file.copies().end()) throw_unreachable(file);
    selected.insert(live_copy->node());
  }
  return {std::next(selected.begin()), selected.end()};
}

std::vector<IngestRequest> plan_ingest(const InputSpec& spec, const FrozenInput& input,
                                       std::span<const std::string> worker_nodes) {
  // The files with the least freedom of placement go first, so that the others can even out the load.
  std::vector<std::tuple<int, bool, int64_t, uint32_t>> order;
  for (const FrozenFile& file : input.files()) {
    order.emplace_back(file.copies_size(), !is_compressed_text(get_format(file)), -file.size(), order.size());
  }
  std::ranges::sort(order);
  SplitAssigner assigner(input, worker_nodes);
  for (const auto& entry : order) assigner.assign_file(std::get<uint32_t>(entry));

  InputSpec worker_spec = spec;
  worker_spec.clear_paths();
  worker_spec.clear_manifest();
  std::vector<IngestRequest> requests(worker_nodes.size());
  const uint64_t row_count = estimate_row_count(input);
  const uint64_t pass_rows = std::max(kPassRowsPerWorkerMin, kPassRowsPerPairMin * requests.size());
  const uint64_t pass_count = std::min(row_count / requests.size() / pass_rows, kPassCountMax);
  for (uint32_t worker = 0; worker < requests.size(); ++worker) {
    requests[worker].set_estimated_row_count(row_count);
    requests[worker].set_pass_count_max(pass_count);
    *requests[worker].mutable_spec() = worker_spec;
    for (InputSplit& split : assigner.get_splits(worker)) *requests[worker].add_splits() = std::move(split);
  }
  return requests;
}

IngestSummary merge_ingest_results(std::span<const IngestResult> results) {
  IngestSummary summary;
  RowCounts& rows = *summary.mutable_rows();
  for (const IngestResult& result : results) {
    *summary.add_shards() = result.shard();
    summary.set_account_count(summary.account_count() + result.shard().account_count());
    summary.set_edge_count(summary.edge_count() + result.shard().edge_count());
    rows.set_read(rows.read() + result.rows().read());
    rows.set_kept(rows.kept() + result.rows().kept());
    rows.set_filtered(rows.filtered() + result.rows().filtered());
    rows.set_rejected(rows.rejected() + result.rows().rejected());
    add_anomalies(*summary.mutable_anomalies(), result.anomalies());
    for (const std::string& example : result.rejected_examples()) {
      if (std::cmp_less(summary.rejected_examples_size(), kBadRowExampleCountMax)) {
        summary.add_rejected_examples(example);
      }
    }
  }
  return summary;
}

}  // namespace roundtrip
