#include "cluster/coordinator/state/segment_index.h"

#include <algorithm>
#include <ranges>

#include "storage/blob_id.h"

namespace roundtrip {
namespace {

// The ledger has the commits in the order of their arrival or replay, which differs among coordinators.
void append_results(const TaskLedger::Range& range, std::vector<const SearchResult*>& results) {
  std::vector<const TaskCommit*> commits;
  for (const TaskCommit& commit : range.get_result_commits()) commits.push_back(&commit);
  std::ranges::sort(commits, {}, &TaskCommit::task_id);
  for (const TaskCommit* commit : commits) results.push_back(&commit->result());
}

void append_results(const RangeReplacement& replacement, std::vector<const SearchResult*>& results) {
  for (const SearchResult& result : replacement.results()) results.push_back(&result);
}

}  // namespace

SegmentIndex::SegmentIndex(const Job& job) : ledger_(job.ledger) {
  for (const RangeReplacement& replacement : job.checkpoint.range_replacements())
    replacements_by_range_[replacement.range_index()].push_back(&replacement);
}

std::vector<const SearchResult*> SegmentIndex::list_current_results(uint32_t range_index) const {
  std::vector<const SearchResult*> results;
  if (const auto entry = replacements_by_range_.find(range_index); entry != replacements_by_range_.end()) {
    append_results(*entry->second.back(), results);
  } else {
    append_results(ledger_.get_ranges()[range_index], results);
  }
  return results;
}

std::vector<const SearchResult*> SegmentIndex::list_superseded_results(uint32_t range_index) const {
  std::vector<const SearchResult*> results;
  const auto entry = replacements_by_range_.find(range_index);
  if (entry == replacements_by_range_.end()) return results;
  append_results(ledger_.get_ranges()[range_index], results);
  for (const RangeReplacement* replacement : entry->second | std::views::take(entry->second.size() - 1))
    append_results(*replacement, results);
  return results;
}

// A position in the list of replacements could recur after a restore of the metadata, but a blob ID cannot.
uint64_t SegmentIndex::get_revision(uint32_t range_index) const {
  if (!replacements_by_range_.contains(range_index)) return 0;
  uint64_t revision = 0;
  for (const SearchResult* result : list_current_results(range_index))
    revision += digest_blob_id(result->segment().id());
  return revision;
}

uint64_t SegmentIndex::sum_segment_bytes() const {
  uint64_t bytes = ledger_.get_segment_bytes();
  for (const auto& [range_index, replacements] : replacements_by_range_) {
    bytes -= ledger_.get_ranges()[range_index].segment_bytes;
    for (const SearchResult& result : replacements.back()->results()) bytes += result.segment().size();
  }
  return bytes;
}

void SegmentIndex::visit_superseded_segments(const BlobVisitor& visit) const {
  const auto visit_result = [&](const SearchResult& result) {
    if (result.has_segment()) visit(result.segment(), BlobKind::kSupersededSegment, 0);
  };
  for (const auto& [range_index, replacements] : replacements_by_range_) {
    for (const SearchResult* result : list_superseded_results(range_index)) visit_result(*result);
  }
  for (const TaskLedger::Range& range : ledger_.get_ranges()) {
    if (range.restarted_tasks.empty()) continue;
    for (const TaskCommit& commit : range.commits) {
      if (range.is_superseded(commit.task_id())) visit_result(commit.result());
    }
  }
}

}  // namespace roundtrip
