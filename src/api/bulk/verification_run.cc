#include "api/bulk/verification_run.h"

#include "api/protocol/result_selection.h"
#include "api/protocol/status_json.h"
#include "cluster/snapshot_checks.h"
#include "results/verification.h"

namespace roundtrip {
namespace {

constexpr PartWeightLimits kVerificationWeights = {.min = 1 << 20, .max = 256 << 20};

void verify_component_table(const PartCluster& cluster, const ResultSnapshot& snapshot) {
  PartRequest prototype;
  prototype.set_kind(PART_VERIFY_COMPONENTS);
  ComponentTableTotals totals;
  run_parts(cluster, plan_parts(cluster, prototype, list_component_inputs(snapshot), kVerificationWeights),
            [&](const PartRequest&, const PartResult& result) {
              totals.account_count += result.row_count();
              totals.component_count += result.component_count();
              totals.digest += result.component_digest();
              return true;
            });
  const JobStatus& status = snapshot.status();
  if (totals.account_count != status.account_count() || totals.component_count != status.component_count() ||
      totals.digest != status.component_digest()) {
    throw Error(ErrorCode::kCorrupt,
                "the component table has {} accounts, {} components and digest {:016x}, but the job's status "
                "has {}, {} and {:016x}",
                totals.account_count, totals.component_count, totals.digest, status.account_count(),
                status.component_count(), status.component_digest());
  }
}

}  // namespace

Json verify_results(const PartCluster& cluster, const ResultSnapshot& snapshot, bool reachable_only) {
  ResultSelection selection = select_results(snapshot, reachable_only);
  check_snapshot_totals(snapshot);
  PartRequest prototype;
  prototype.set_kind(PART_VERIFY_SEGMENTS);
  run_parts(cluster, plan_parts(cluster, prototype, selection.segments, kVerificationWeights),
            [](const PartRequest&, const PartResult&) { return true; });
  const bool has_components = try_read_components(snapshot, reachable_only, selection,
                                                  [&] { verify_component_table(cluster, snapshot); });

  Json report = {{"job", snapshot.status().spec().name()}, {"verified", true}};
  report.update(describe_coverage(selection));
  report["segment_count"] = selection.segments.size();
  report.update(describe_totals(selection.totals, snapshot.status().spec().max_length()));
  report["components_verified"] = has_components;
  return report;
}

}  // namespace roundtrip
