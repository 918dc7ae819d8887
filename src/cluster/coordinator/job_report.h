// Describes a job to clients.
#pragma once

#include "cluster/coordinator/context.h"

namespace roundtrip {

// Without the lists that grow with the cluster or the graph.
JobStatus make_job_summary(const CoordinatorContext& context, const Job& job);
JobStatus make_job_status(const CoordinatorContext& context, const Job& job);
// For a complete job with its checkpoint. Returns nothing if its status is too large for a record.
std::optional<JobArchive> try_make_job_archive(const CoordinatorContext& context, const Job& job);

// Only the job's ID and its component table.
ResultSnapshot make_component_snapshot(const CoordinatorContext& context, const Job& job);
// The ranges have only their index. A finished range keeps its cycles, so make_range_page may follow later.
ResultSnapshot make_result_snapshot(const CoordinatorContext& context, const Job& job);

// The lists that may exceed a message. Each reply has a part of bounded size, from `request.page_start()` on.
ClientReply make_job_page(CoordinatorContext& context, const ClientRequest& request);
ClientReply make_input_page(const Job& job, const ClientRequest& request);
// Of the finished ranges `request.range_indexes()`.
ClientReply make_range_page(const CoordinatorContext& context, const Job& job, const ClientRequest& request);

}  // namespace roundtrip
