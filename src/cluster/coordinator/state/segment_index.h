// The segments that hold each range's cycles: those of its task commits, or of its latest RangeReplacement.
#pragma once

#include <map>
#include <vector>

#include "cluster/coordinator/state/job.h"

namespace roundtrip {

// It points into the job, and is invalid after the next commit.
class SegmentIndex {
 public:
  explicit SegmentIndex(const Job& job);

  // A result without cycles has no segment. Both lists are whole only if the job is loaded. Their order
  // is the same on every coordinator: commits ascend by task ID, and a replacement keeps its stored order.
  std::vector<const SearchResult*> list_current_results(uint32_t range_index) const;
  // The results that were current before a replacement.
  std::vector<const SearchResult*> list_superseded_results(uint32_t range_index) const;
  // 0 if the range has never been replaced.
  uint64_t get_revision(uint32_t range_index) const;
  // Of one copy of the current segments.
  uint64_t sum_segment_bytes() const;
  // Visits the segments that no reader needs. These include the commits before a restart of their range.
  void visit_superseded_segments(const BlobVisitor& visit) const;

 private:
  const TaskLedger& ledger_;
  std::map<uint32_t, std::vector<const RangeReplacement*>> replacements_by_range_;
};

}  // namespace roundtrip
