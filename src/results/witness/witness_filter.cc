#include "results/witness/witness_filter.h"

#include "base/error.h"
#include "graph/transfers/transfer_details.h"
#include "results/witness/witness_block.h"

namespace roundtrip {
namespace {

constexpr int64_t kDaySeconds = 86400;

}  // namespace

bool is_closed_since(const WitnessHop& last_hop, const ClosedSince& closed_since) {
  const ExactTime time = last_hop.time;
  if (time >= closed_since.time) return true;
  if (time.whole % 60 != 0 || !has_calendar_time(last_hop.details) ||
      closed_since.time.whole >= time.whole + kDaySeconds)
    return false;
  TransferDetails details;
  decode_transfer_details(last_hop.details, time, details);
  // --time-format does not apply to Parquet dates and timestamps, which have the usual spelling.
  const int64_t period_seconds = closed_since.format_period_seconds && !has_usual_iso_time(last_hop.details)
                                     ? *closed_since.format_period_seconds
                                     : get_time_period_seconds(details.time);
  if (closed_since.time.whole >= time.whole + period_seconds) return false;
  throw Error(ErrorCode::kInvalidInput,
              "--closed-since is inside the {0} {1:?}, and the last transfer of a cycle has no more precise "
              "time; pass the start of that {0} or of the next, in UTC or with an offset",
              period_seconds == kDaySeconds ? "day" : "hour", details.time);
}

bool WitnessFilter::filter_block(ByteSpan block, const BlockVisitor& visit) {
  if (!closed_since_) return visit(block);
  Buffer kept_block;
  {
    WitnessBatch kept = decode_witness_block(block);
    CycleTotals totals;
    add_witness_totals(totals, kept);
    kept.keep_witnesses(
        [&](std::span<const WitnessHop> hops) { return is_closed_since(hops.back(), *closed_since_); });
    CycleTotals kept_totals;
    add_witness_totals(kept_totals, kept);
    subtract_totals(totals, kept_totals);
    add_totals(skipped_totals_, totals);
    if (kept.lengths.empty()) return true;
    encode_witness_block(kept, kept_block);
  }
  return visit(kept_block);
}

}  // namespace roundtrip
