// Runs listing, planning and the phase on files in a temporary directory, and reads the shards back.
#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "graph/shard.h"
#include "ingest/ingest_stages.h"
#include "ingest/plan.h"
#include "ingest/stages/tasks.h"
#include "input/listing/freeze.h"
#include "input/listing/listing.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/pipeline_runner.h"
#include "unit/support/temporary_directory.h"
#include "unit/support/throws_error.h"

namespace roundtrip {

using EdgeSet = std::set<std::pair<std::string, std::string>>;

struct IngestOutcome {
  IngestSummary summary;
  EdgeSet edges;
  std::vector<std::vector<std::string>> accounts;  // by shard and local index
  std::vector<StagePlan> stages;
  uint64_t shuffled_bytes = 0;
  uint64_t vertex_digest = 0;  // of the edges as vertices, in the order of their frames
  uint64_t spilled_bytes = 0;
};

inline auto throws_bad_input(const std::string& text) { return throws_error(ErrorCode::kInvalidInput, text); }

class IngestFixture : public testing::Test {
 protected:
  std::string write_file(const std::string& name, std::string_view content) {
    const std::filesystem::path path = directory.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path, std::ios::binary) << content;
    return path;
  }

  InputSnapshot freeze_path(const std::string& path) {
    ListInputRequest request;
    request.mutable_spec()->add_paths(path);
    return *freeze_input(request.spec(), {{"node", list_input(request, directory.get_path())}}).input;
  }

  // Cuts the one file at `path` into `split_count` equal splits, which go to three tasks in turn.
  std::vector<ReadArguments> split_evenly(const std::string& path, uint64_t split_count) {
    FileRange range = plan_read_tasks(freeze_path(path), {})[0].ranges(0);
    std::vector<ReadArguments> tasks(3);
    const uint64_t size = range.file().size();
    for (uint64_t index = 0; index < split_count; ++index) {
      range.set_begin(size * index / split_count);
      range.set_end(size * (index + 1) / split_count);
      if (range.begin() < range.end()) *tasks[index % tasks.size()].add_ranges() = range;
    }
    return tasks;
  }

  // The files go to `shard_count` tasks in turn.
  IngestOutcome ingest_path(const std::string& path) {
    std::vector<ReadArguments> tasks(shard_count);
    for (const ReadArguments& task : plan_read_tasks(freeze_path(path), {})) {
      for (const FileRange& range : task.ranges()) {
        if (range.begin() > 0) continue;
        FileRange& whole_file = *tasks[range.file_index() % shard_count].add_ranges() = range;
        whole_file.set_end(range.file().size());
      }
    }
    return ingest_splits(tasks);
  }
  IngestOutcome ingest_text(std::string_view text) { return ingest_path(write_file("input.csv", text)); }

  IngestOutcome ingest_splits(const std::vector<ReadArguments>& read_tasks) {
    const PipelineShape shape{.task_memory_bytes = memory_bytes, .task_memory_bytes_max = memory_bytes};
    const StagePlanner planner = make_ingest_planner(
        spec, read_tasks, {.shape = shape, .shard_count = shard_count, .key_format = key_format});
    MemoryBlobs blobs;
    PipelineRunner runner(list_ingest_programs(), blobs, shape);
    runner.stop_source = stop_source;
    IngestOutcome outcome;
    outcome.summary = merge_ingest_stages(runner.run_stages([&](std::span<const StageResults> stages) {
      if (stages.size() == 1 && on_input_read) on_input_read();
      for (const uint32_t channel :
           {kSourceChannel, kTargetChannel, kLookupChannel, kSinkChannel, kEdgeChannel})
        outcome.shuffled_bytes += stages.empty() ? 0 : runner.count_chunk_bytes(stages.size() - 1, channel);
      std::optional<StagePlan> stage = planner(stages);
      if (stage) outcome.stages.push_back(*stage);
      return stage;
    }));
    outcome.spilled_bytes = runner.counters.spilled_bytes;
    read_accounts(blobs, outcome);
    read_edges(blobs, outcome);
    return outcome;
  }

  TemporaryDirectory directory;
  InputSpec spec;
  uint32_t shard_count = 3;
  KeyFormat key_format = KEY_FORMAT_HEX_DIGITS;
  uint64_t memory_bytes = 64 << 20;  // of a task
  std::stop_source stop_source;
  std::function<void()> on_input_read;

 private:
  static void read_accounts(BlobSource& blobs, IngestOutcome& outcome) {
    std::set<std::string> distinct_accounts;
    for (const GraphShard& shard : outcome.summary.shards()) {
      const size_t shard_index = outcome.accounts.size();
      std::vector<std::string>& accounts = outcome.accounts.emplace_back();
      scan_accounts(blobs, shard, [&](uint32_t, const AccountList& list) {
        for (size_t index = 0; index < list.size(); ++index) {
          ASSERT_EQ(select_bucket(list[index].compute_hash(), outcome.summary.shards_size()), shard_index);
          accounts.push_back(list[index].to_string());
        }
      });
      distinct_accounts.insert(accounts.begin(), accounts.end());
    }
    EXPECT_EQ(outcome.summary.account_count(), distinct_accounts.size());
  }

  static void read_edges(BlobSource& blobs, IngestOutcome& outcome) {
    const VertexNumbering numbering(outcome.accounts.size());
    for (size_t shard = 0; shard < outcome.accounts.size(); ++shard) {
      scan_in_edges(blobs, outcome.summary.shards(shard), [&](auto targets, auto sources) {
        for (size_t i = 0; i < targets.size(); ++i) {
          outcome.vertex_digest = mix_bits(outcome.vertex_digest + i) + pack_key(targets[i], sources[i]);
          outcome.edges.emplace(
              outcome.accounts[numbering.get_shard(sources[i])].at(numbering.get_local_index(sources[i])),
              outcome.accounts[shard].at(targets[i]));
        }
      });
    }
    EXPECT_EQ(outcome.summary.edge_count(), outcome.edges.size());
  }
};

}  // namespace roundtrip
