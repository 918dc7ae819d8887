#include "cluster/snapshot_checks.h"

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "results/cycle_totals.h"

namespace roundtrip {

void check_snapshot_totals(const ResultSnapshot& snapshot) {
  const JobStatus& status = snapshot.status();
  CycleTotals job_totals;
  for (const FinishedRange& range : snapshot.ranges()) {
    CycleTotals range_totals;
    for (const RangeSegment& segment : range.segments()) {
      if (segment.has_blob() || status.spec().count_only()) add_totals(range_totals, segment.totals());
    }
    if (!have_equal_totals(range_totals, range.totals())) {
      throw Error(ErrorCode::kCorrupt, "the segments of range {} of job {} have {}, but {} are committed",
                  range.index(), status.spec().name(), format_totals(range_totals),
                  format_totals(range.totals()));
    }
    add_totals(job_totals, range_totals);
  }
  if (!have_equal_totals(job_totals, status.totals())) {
    throw Error(ErrorCode::kCorrupt, "the ranges of job {} have {}, but its status has {}",
                status.spec().name(), format_totals(job_totals), format_totals(status.totals()));
  }
}

std::string compute_input_version(const InputSnapshot& input) {
  uint64_t digest = input.files_size();
  for (const FrozenFile& file : input.files()) {
    digest = mix_bits(digest + file.size());
    if (file.copies().empty()) continue;
    const FileCopy& copy = file.copies(0);
    digest = mix_bits(digest + static_cast<uint64_t>(copy.modified_ns()));
    digest = compute_checksum(as_bytes(copy.path()), compute_checksum(as_bytes(copy.node()), digest));
  }
  return fmt::format("{:016x}", digest);
}

}  // namespace roundtrip
