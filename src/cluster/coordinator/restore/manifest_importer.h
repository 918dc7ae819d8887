// Compares the manifests that other coordinators wrote with the metadata, and restores what the metadata has
// lost: a job, its later commits, or its deletion. See docs/internals/witnesses.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/replication/blob_transfer.h"
#include "cluster/coordinator/runner/job_runner.h"

namespace roundtrip {

class ManifestImporter {
 public:
  ManifestImporter(CoordinatorContext& context, JobRunner& runner) : context_(context), runner_(runner) {}

  // Only while the witnesses' reports cover every confirmed deletion.
  void import_manifests();
  // For a deletion in a node's log.
  void import_deletion(const std::string& job_id);
  // Whether an unread manifest may be newer than the metadata, so that an answer about a job
  // may be outdated.
  bool is_import_pending() const;
  // Whether a node has listed a manifest that is newer than the metadata, however long its read takes.
  bool has_unread_manifest(const Job& job) const { return outdated_job_ids_.contains(job.get_id()); }
  // Whether the manifest `blob_id` has been read, and the metadata has all of its contents.
  bool is_redundant(const std::string& blob_id) const { return redundant_ids_.contains(blob_id); }

 private:
  // A complete run of a job that is complete with another run, or has commits of one.
  struct OtherRun {
    bool is_earlier = false;
    std::string unavailable_blob_id;  // one of its result, when its manifest was read; empty if none
  };

  bool is_blob_available(const std::string& blob_id) const;
  OtherRun inspect_other_run(const JobManifest& manifest, bool is_earlier) const;
  bool should_replace_result(const OtherRun& run, const Job& job) const;
  bool is_replaced_run(const BlobId& manifest, const Job* job) const;
  void find_unread_manifests();
  bool is_read_due(const std::string& blob_id) const;
  void read_manifest(const std::string& blob_id);
  void cancel_predecessor(const JobManifest& manifest);
  void apply_manifest(const BlobRef& blob, JobManifest& manifest);
  void verify_job(Job& job, const BlobRef& blob, const JobManifest& manifest);
  bool try_import_as_archived(const BlobRef& blob, const JobManifest& manifest);

  CoordinatorContext& context_;
  JobRunner& runner_;
  BlobTransfer transfer_{context_};
  double scan_time_ = 0;
  uint64_t scanned_membership_version_ = 0;
  // The unread manifests, by whether their IDs show them to be newer than the metadata.
  std::set<std::string> newer_ids_;
  std::set<std::string> older_ids_;
  std::set<std::string> redundant_ids_;
  std::set<std::string> outdated_job_ids_;
  std::map<std::string, OtherRun> other_run_by_id_;  // by the ID of a manifest that has been read
  std::map<std::string, size_t> read_failure_count_by_id_;
  // Infinite for a manifest that has an unknown format or contradicts the metadata.
  std::map<std::string, double> retry_time_by_id_;
};

}  // namespace roundtrip
