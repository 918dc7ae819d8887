#include "api/questions/account_listing.h"

#include <cmath>

#include "cluster/job_status.h"

namespace roundtrip {
namespace {

// The memory in which a part counts. Its reply takes about a sixth of that.
constexpr size_t kPartTableBytesMax = size_t{6} << 20;
// Bounds the replies that wait to be merged.
constexpr size_t kCallCountMax = 32;
// A longer list of top accounts is selected in several passes over all accounts.
constexpr uint64_t kTopCountPerPassMax = 20'000;
constexpr double kHashCount = 0x1p64;

}  // namespace

std::string format_account_header(const CycleQuery& query) {
  if (query.is_jsonl()) return "";
  std::string header = "account,cycle_count";
  for (unsigned length = 1; length <= query.max_length(); ++length)
    header += fmt::format(",length_{}", length);
  return header + "\n";
}

AccountListing::AccountListing(std::shared_ptr<const QueriedJob> job, CycleQuery query,
                               PreemptibleWriter& writer, JobLoader reload_job,
                               std::optional<size_t> table_bytes_max)
    : job_(std::move(job)),
      query_(std::move(query)),
      writer_(writer),
      reload_job_(std::move(reload_job)),
      table_bytes_max_(table_bytes_max),
      account_density_(static_cast<double>(std::min<uint64_t>(job_->status.layout().vertex_count(),
                                                              count_hops(job_->selection.totals))) /
                       kHashCount) {}

void AccountListing::check_hop_count(uint64_t hop_count) const {
  const uint64_t expected_count = count_hops(job_->selection.totals);
  if (query_.has_closed_since_whole() || hop_count == expected_count) return;
  throw Error(ErrorCode::kCorrupt, "the accounts' numbers of cycles add up to {}; {} were expected",
              hop_count, expected_count);
}

void AccountListing::append_row(const CountRow& row, Text& text) const {
  const bool is_jsonl = query_.is_jsonl();
  if (is_jsonl) append_text(text, R"({"account":)");
  is_jsonl ? append_json_string(text, row.account) : append_csv_field(text, row.account);
  append_text(text, is_jsonl ? R"(,"cycle_count":)" : ",");
  append_decimal(text, sum_counts(row.counts));
  for (unsigned index = 0; index < query_.max_length(); ++index) {
    append_text(text, is_jsonl && index == 0 ? R"(,"cycle_count_by_length":[)" : ",");
    append_decimal(text, row.counts[index]);
  }
  append_text(text, is_jsonl ? "]}\n" : "\n");
}

uint64_t AccountListing::visit_step(uint64_t hash_first, const CountRowVisitor& visit) {
  // The index of a job that has just completed is ready long before a scan of many steps has ended.
  if (hash_first > 0 && !job_->index && !job_->selection.is_partial && !query_.has_closed_since_whole()) {
    if (std::shared_ptr<const QueriedJob> job = reload_job_(); job && job->index) job_ = std::move(job);
  }
  if (can_use_index()) {
    Buffer rows;
    uint64_t hash_last = 0;
    has_index_failed_ = !try_read_index([&] {
      hash_last = job_->index->visit_rows(hash_first, [&](const CountRow& row) { row.append_encoded(rows); });
    });
    if (!has_index_failed_) {
      visit_count_rows(rows, visit);
      return hash_last;
    }
  }
  return scan_step(hash_first, visit);
}

uint64_t AccountListing::scan_step(uint64_t hash_first, const CountRowVisitor& visit) {
  const size_t bytes_max = table_bytes_max_.value_or(writer_.get_buffer_bytes());
  // A fifth of the table is left for the variation between intervals.
  const size_t row_count_max = bytes_max / AccountCountTable::get_row_bytes(query_.max_length());
  const double width = 0.8 * static_cast<double>(row_count_max) / account_density_;
  AccountHashInterval hashes{hash_first, UINT64_MAX};
  if (width < static_cast<double>(UINT64_MAX - hash_first) * 0.99)
    hashes.last = hash_first + static_cast<uint64_t>(width);

  PartRequest common;
  common.set_kind(PART_COUNT_ACCOUNTS);
  *common.mutable_query() = query_;
  common.set_hash_first(hashes.first);
  common.set_hash_last(hashes.last);
  common.set_bytes_max(std::min(bytes_max, kPartTableBytesMax));
  AccountCountTable table(query_.max_length());
  const auto add_result = [&](const PartRequest&, const PartResult& result) {
    if (result.hash_last() < hashes.last) table.drop_accounts_above(hashes.last = result.hash_last());
    visit_count_rows(as_bytes(result.rows()), [&](const CountRow& row) {
      if (!hashes.contains(row.account.compute_hash())) return;
      table.add_row(row);
      table.limit_memory(bytes_max, hashes);
    });
    common.set_hash_last(hashes.last);  // for the parts that have not started
    return true;
  };
  run_parts(job_->cluster, job_->plan_scan(), add_result, common, kCallCountMax);
  const size_t row_equivalents =
      table.get_memory_bytes() / AccountCountTable::get_row_bytes(query_.max_length());
  account_density_ =
      static_cast<double>(row_equivalents + 1) / (static_cast<double>(hashes.last - hashes.first) + 1);
  for (const uint32_t index : table.sort_indexes()) visit(table.get_row(index));
  return hashes.last;
}

uint64_t AccountListing::write_all_accounts() {
  uint64_t written_count = 0;
  uint64_t written_hop_count = 0;
  // Of the first row that is not written. A step that is repeated after a preemption may cover other hashes.
  std::optional<uint64_t> hash_first = 0;
  while (hash_first) {
    writer_.run_producer([&](const TextSink& sink) {
      Text text;
      uint64_t row_count = 0;
      uint64_t hop_count = 0;
      const auto flush_rows = [&](std::optional<uint64_t> next_hash) {
        flush_text(text, sink);
        writer_.mark_checkpoint();
        written_count += std::exchange(row_count, 0);
        written_hop_count += std::exchange(hop_count, 0);
        hash_first = next_hash;
      };
      uint64_t previous_hash = 0;
      const uint64_t hash_last = visit_step(*hash_first, [&](const CountRow& row) {
        const uint64_t hash = row.account.compute_hash();
        if (std::exchange(previous_hash, hash) != hash && text.size() >= kTextFlushBytes) flush_rows(hash);
        append_row(row, text);
        ++row_count;
        hop_count += sum_counts(row.counts);
      });
      flush_rows(hash_last == UINT64_MAX ? std::nullopt : std::optional(hash_last + 1));
    });
  }
  check_hop_count(written_hop_count);
  return written_count;
}

uint64_t AccountListing::write_top_accounts(uint64_t count_max, const TopAccountOptions& options) {
  const auto cancellation_time = std::chrono::steady_clock::now() + options.cancellation_delay;
  uint64_t written_count = 0;
  for (std::optional<TopAccounts::Entry> last_entry; written_count < count_max;) {
    const uint64_t pass_count = std::min(count_max - written_count, kTopCountPerPassMax);
    TopAccounts top_accounts(pass_count, last_entry, options.pass_bytes_max);
    uint64_t hop_count = 0;
    const CountRowVisitor add_row = [&](const CountRow& row) {
      top_accounts.add_row(row);
      hop_count += sum_counts(row.counts);
    };
    if (count_max <= kIndexedTopCount && can_use_index()) {
      job_->index->visit_top_rows(add_row);
    } else {
      uint64_t hash_first = 0;
      do {
        if (!can_use_index() && std::chrono::steady_clock::now() >= cancellation_time &&
            options.is_cancelled && options.is_cancelled())
          throw Error(ErrorCode::kAborted, "the client has closed its connection");
        writer_.run_producer([&](const TextSink&) { hash_first = visit_step(hash_first, add_row) + 1; });
      } while (hash_first != 0 && !(count_max <= kIndexedTopCount && can_use_index()));
      if (hash_first != 0) continue;
      check_hop_count(hop_count);
    }
    writer_.run_producer([&](const TextSink& sink) {
      Text text;
      top_accounts.visit_rows([&](const CountRow& row) {
        append_row(row, text);
        flush_text(text, sink, kTextFlushBytes);
      });
      flush_text(text, sink);
    });
    written_count += top_accounts.get_entries().size();
    if (!top_accounts.is_full()) break;
    last_entry = *top_accounts.get_entries().rbegin();
  }
  return written_count;
}

}  // namespace roundtrip
