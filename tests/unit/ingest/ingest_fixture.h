// Runs listing, planning and the phase on files in a temporary directory, and reads the shards back.
#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "graph/shard.h"
#include "ingest/freeze.h"
#include "ingest/ingest.h"
#include "ingest/listing.h"
#include "ingest/plan.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/temporary_directory.h"
#include "unit/support/throws_error.h"
#include "unit/support/worker_group.h"

namespace roundtrip {

using EdgeSet = std::set<std::pair<std::string, std::string>>;

struct IngestOutcome {
  IngestSummary summary;
  EdgeSet edges;
  std::vector<std::vector<std::string>> accounts;  // by shard and local index
  WorkerGroupTotals totals;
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

  FrozenInput freeze_path(const std::string& path) {
    ListInputRequest request;
    request.mutable_spec()->add_paths(path);
    return *freeze_input(request.spec(), {{"node", list_input(request, directory.get_path())}}).input;
  }

  // Cuts the one file at `path` into `split_count` equal splits, which go to the workers in turn.
  std::vector<IngestRequest> split_evenly(const std::string& path, uint64_t split_count) {
    const IngestRequest whole = plan_ingest(spec, freeze_path(path), std::vector<std::string>(1))[0];
    std::vector<IngestRequest> requests(group.worker_count);
    for (IngestRequest& request : requests) *request.mutable_spec() = spec;
    const uint64_t size = whole.splits(0).file().size();
    for (uint64_t index = 0; index < split_count; ++index) {
      InputSplit split = whole.splits(0);
      split.set_begin(size * index / split_count);
      split.set_end(size * (index + 1) / split_count);
      if (split.begin() < split.end()) *requests[index % requests.size()].add_splits() = split;
    }
    return requests;
  }

  IngestOutcome ingest_path(const std::string& path) {
    return run_requests(plan_ingest(spec, freeze_path(path), std::vector<std::string>(group.worker_count)));
  }
  IngestOutcome ingest_text(std::string_view text) { return ingest_path(write_file("input.csv", text)); }

  IngestOutcome run_requests(const std::vector<IngestRequest>& requests) {
    MemoryBlobs blobs;
    std::vector<IngestResult> results(requests.size());
    IngestOutcome outcome;
    outcome.totals = run_worker_group(group, blobs, [&](WorkerContext& context) {
      const uint32_t index = context.exchange.get_worker_index();
      results[index] = run_ingest(context, requests[index]);
    });
    outcome.summary = merge_ingest_results(results);
    read_accounts(blobs, outcome);
    read_edges(blobs, outcome);
    return outcome;
  }

  TemporaryDirectory directory;
  InputSpec spec;
  WorkerGroupOptions group{.worker_count = 3};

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
