// Applies the quorum rule of docs/internals/witnesses.md: decides when the metadata is known to be current
// and when a completion or a deletion is confirmed, and keeps the list of witnesses healthy.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "cluster/coordinator/restore/log_replicator.h"
#include "cluster/coordinator/restore/manifest_importer.h"
#include "cluster/witness/quorum.h"

namespace roundtrip {

// The keys in the metadata store:
//
//   witnesses/configuration     WitnessRecord
//   witnesses/entries/CHECKSUM  a JobLogPage of entries that nodes have reported and no job's record implied
inline constexpr std::string_view kWitnessKeyPrefix = "witnesses/";

class WitnessQuorum {
 public:
  WitnessQuorum(CoordinatorContext& context, ManifestImporter& importer);

  // `entries` has every key under kWitnessKeyPrefix. Call it after the jobs are loaded. Throws kCorrupt.
  void load_entries(std::span<const KeyValue> entries);
  void record_summary(NodeIndex node, const JobLogSummary& summary) { logs_.record_summary(node, summary); }
  // Reads the nodes' logs, repeats the deletions in them, and ends the wait once the reports suffice.
  void collect_reports();
  // Logs new entries and changes the list. Call it after collect_reports, once the warm-up has ended.
  void advance_writes();

  // Has every confirmed entry if is_current.
  const JobLog& get_log() const { return logs_.get_log(); }
  // Whether the metadata and the reports cover every confirmed entry. Until then nothing may change.
  bool is_current() const { return is_current_; }
  const WitnessSet& get_list() const { return logs_.get_configuration().list(); }
  bool has_unread_log() const { return logs_.has_unread_log(); }
  // Names the witnesses whose reports are awaited. Nothing if is_current.
  std::optional<Stall> find_report_stall() const;
  // Adds the awaited witnesses that the metadata does not list to the membership, so that they can be
  // decommissioned.
  void add_awaited_members();

  // Starts to log the completion or the deletion of `job`, and returns whether a write quorum has it.
  bool try_confirm_job(const Job& job);
  // Names the witnesses without which no write can be confirmed. Those that are up, but cannot write their
  // logs, count only if `includes_failed_writes`.
  std::optional<Stall> find_write_stall(bool includes_failed_writes) const;
  // Whether a failed witness is still in a list, which then tolerates fewer further failures.
  bool has_failed_witness() const;
  // The witnesses, and the former ones while a witness has not logged their removal: after a loss of the
  // metadata, a restart would wait for them. Empty while the list cannot change.
  std::set<std::string> list_required_addresses() const;
  // Whether the draining `node` should stay until the list has changed, which may need its vote.
  bool is_replacing_node(NodeIndex node) const;

 private:
  void import_deletions(const JobLogPage& page);
  void store_entries(const JobLogPage& page);
  void add_ended_jobs();
  bool has_continuous_seed() const;
  WitnessSet make_default_list() const;
  ReportState get_report_state(const std::string& address) const;
  // For the write of the present configuration and the first `entry_count` entries.
  WriteStateGetter make_write_state_getter(size_t entry_count) const;
  void change_configuration(WitnessConfiguration configuration);
  bool is_any_seed_draining() const;
  void update_list();
  void propose_list(WitnessSet list);
  void store_record();

  CoordinatorContext& context_;
  ManifestImporter& importer_;
  LogReplicator logs_;
  WitnessRecord stored_record_;
  std::set<std::string> former_witnesses_;  // of all lists of the last joint configuration
  bool is_current_ = false;
  std::set<std::string> awaited_addresses_;
  // By witness: the last time at which it was up and could write its log.
  std::map<std::string, double> healthy_time_by_address_;
  std::optional<size_t> selection_node_count_;  // the healthy candidates at the last selection
  uint64_t stored_membership_version_ = 0;
  double job_scan_time_ = 0;
  double selection_time_ = 0;
};

}  // namespace roundtrip
