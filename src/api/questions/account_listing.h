// Writes the accounts on a cycle with their numbers of cycles, in bounded memory.
//
// The accounts are taken in steps, each for an interval of their hashes. A step reads the index or, without
// one, has the nodes count the interval's accounts in all blocks.
#pragma once

#include "api/questions/queried_job.h"
#include "api/server/preemptible_writer.h"

namespace roundtrip {

// The CSV header line; empty for JSONL.
std::string format_account_header(const CycleQuery& query);

struct TopAccountOptions {
  // The accounts of one pass stay in memory without a share of the reader memory.
  size_t pass_bytes_max = SIZE_MAX;
  // If set, it is polled between the steps of a scan, because a pass may write nothing for hours.
  std::function<bool()> is_cancelled;
  // A client may close its sending direction after the request, so a shorter listing is never cancelled.
  std::chrono::seconds cancellation_delay{10};
};

class AccountListing {
 public:
  // Returns the job again, with an index if it has got one meanwhile. May return null.
  using JobLoader = std::function<std::shared_ptr<const QueriedJob>()>;

  // `query` has no accounts. A step of a scan takes about `table_bytes_max` of memory.
  AccountListing(std::shared_ptr<const QueriedJob> job, CycleQuery query, PreemptibleWriter& writer,
                 JobLoader reload_job, std::optional<size_t> table_bytes_max = std::nullopt);

  // Both return the number of rows. This one writes them by ascending hash of their accounts.
  uint64_t write_all_accounts();
  // In the order of TopAccounts.
  uint64_t write_top_accounts(uint64_t count_max, const TopAccountOptions& options = {});

 private:
  // Visits the rows of the next step, by ascending hash. Returns the greatest hash that the step has covered.
  uint64_t visit_step(uint64_t hash_first, const CountRowVisitor& visit);
  uint64_t scan_step(uint64_t hash_first, const CountRowVisitor& visit);
  bool can_use_index() const { return job_->index && !has_index_failed_ && !query_.has_closed_since_whole(); }
  // Throws kCorrupt unless `hop_count`, the sum of the counts of all accounts, fits the committed cycles.
  void check_hop_count(uint64_t hop_count) const;
  void append_row(const CountRow& row, Text& text) const;

  std::shared_ptr<const QueriedJob> job_;
  const CycleQuery query_;
  PreemptibleWriter& writer_;
  const JobLoader reload_job_;
  const std::optional<size_t> table_bytes_max_;
  bool has_index_failed_ = false;
  // The number of accounts per hash; at first an upper bound, and then that of the last step of a scan.
  double account_density_;
};

}  // namespace roundtrip
