// Gives the newest large complete jobs an account index, and deletes all other indexes. It builds one at a
// time, and only while no job runs.
//
// The metadata does not mention indexes. A new coordinator finds them in the nodes' inventories. An index can
// be computed again, and a reader checks that it belongs to the job's segments, so no decision here affects
// an answer.
#pragma once

#include "cluster/coordinator/history/job_loader.h"
#include "cluster/coordinator/index/index_build.h"
#include "cluster/coordinator/scan_limiter.h"

namespace roundtrip {

// The least bytes of segments for which a job gets an index: the value of the environment variable
// ROUNDTRIP_INDEXED_BYTES_MIN, or else a size below which a scan is fast enough.
uint64_t read_indexed_bytes_min();

class IndexKeeper {
 public:
  // A job with less than `segment_bytes_min` of segments gets no index.
  IndexKeeper(CoordinatorContext& context, JobLoader& loader, uint64_t segment_bytes_min)
      : context_(context), loader_(loader), segment_bytes_min_(segment_bytes_min) {}

  // Call it after the job runner has advanced.
  void advance_indexes();
  // Sets `account_index`, if the snapshot's job has one whose blobs are all reachable.
  void add_index_blobs(ResultSnapshot& snapshot) const;

 private:
  struct StoredIndex {
    std::string prefix;
    AccountIndexDescriptor descriptor;
    double reachable_time = 0;  // when all its blobs were last reachable
    // The job's generation and number of replaced ranges, when its segments were last compared with the
    // index.
    std::optional<std::pair<uint64_t, int>> checked_version;
  };
  struct Retry {
    double time = 0;
    double delay_seconds = 0;
  };

  void scan_jobs();
  std::vector<Job*> list_indexed_jobs();
  bool is_index_valid(const Job& job, StoredIndex& index) const;
  bool is_reachable(const StoredIndex& index) const;
  // Returns whether `prefix`, which an earlier coordinator wrote, may still turn out to be an index of
  // `job_id`.
  bool examine_prefix(const std::string& prefix, const std::string& job_id);
  void read_descriptor(const std::string& prefix, const std::string& job_id, const std::string& blob_id);
  void delete_prefix(const std::string& prefix);

  void start_build(Job& job);
  void advance_build();
  void record_failure(const std::string& job_id, const Error& error);
  void end_build(bool keeps_blobs);

  CoordinatorContext& context_;
  JobLoader& loader_;
  const uint64_t segment_bytes_min_;
  ScanLimiter scan_limiter_{context_.environment};
  double busy_time_ = context_.get_time_seconds();  // when a job last ran

  // These are by job ID.
  std::map<std::string, uint64_t> segment_bytes_by_job_;
  std::map<std::string, StoredIndex> index_by_job_;
  std::map<std::string, Retry> retry_by_job_;

  std::map<std::string, double> discovery_time_by_prefix_;  // of the prefixes that are being examined
  std::set<std::string> rejected_prefixes_;
  std::set<std::pair<NodeIndex, std::string>> pending_deletions_;
  BlobTransfer transfer_{context_};
  std::optional<IndexBuild> build_;
  double build_start_time_ = 0;
};

}  // namespace roundtrip
