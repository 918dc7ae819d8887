// Applies --closed-since. It turns each block into a smaller one, so that no reader needs to know of it.
#pragma once

#include <optional>

#include "graph/time_scale.h"
#include "results/block_stream.h"
#include "results/cycle_totals.h"

namespace roundtrip {

struct WitnessHop;

struct ClosedSince {
  ExactTime time;
  // The period that a time in the job's --time-format stands for. Absent if the job has no such format.
  std::optional<int64_t> format_period_seconds = std::nullopt;
};

// Whether the last hop of a witness is at `closed_since` or later. Throws kInvalidInput if the time of that
// hop names only a day or an hour, and `closed_since` is inside that period.
bool is_closed_since(const WitnessHop& last_hop, const ClosedSince& closed_since);

class WitnessFilter {
 public:
  // Without `closed_since`, blocks of any kind pass unchanged, and none is counted.
  explicit WitnessFilter(std::optional<ClosedSince> closed_since = std::nullopt)
      : closed_since_(closed_since) {}

  // Calls `visit` with the cycles of `block` whose witness ends at `closed_since` or later, unless there is
  // none. Returns false if `visit` did. Throws kCorrupt, and as is_closed_since does.
  bool filter_block(ByteSpan block, const BlockVisitor& visit);

  // Of the cycles that were left out.
  const CycleTotals& get_skipped_totals() const { return skipped_totals_; }

 private:
  std::optional<ClosedSince> closed_since_;
  CycleTotals skipped_totals_;
};

}  // namespace roundtrip
