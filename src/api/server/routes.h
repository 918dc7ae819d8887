// The route handlers, named after the operations of docs/openapi.yaml. A kNotFound error that is no ApiError
// means an unknown job.
#pragma once

#include "api/server/api_context.h"
#include "api/server/cycle_stream.h"

namespace roundtrip::routes {

// node_routes.cc
ServerResponse get_status_page(const RouteCall& call);
ServerResponse get_health(const RouteCall& call);
ServerResponse get_metrics(const RouteCall& call);
ServerResponse get_cluster(const RouteCall& call);
ServerResponse get_node_version(const RouteCall& call);
ServerResponse decommission_node(const RouteCall& call);

// job_routes.cc
ServerResponse list_jobs(const RouteCall& call);
ServerResponse submit_job(const RouteCall& call);
ServerResponse get_job(const RouteCall& call);
ServerResponse get_job_version(const RouteCall& call);
ServerResponse delete_job(const RouteCall& call);
ServerResponse cancel_job(const RouteCall& call);
ServerResponse resume_job(const RouteCall& call);
ServerResponse verify_job(const RouteCall& call);

// export_routes.cc
ServerResponse create_export_claim(const RouteCall& call);
ServerResponse revoke_export_claim(const RouteCall& call);
ServerResponse confirm_export(const RouteCall& call);
ServerResponse export_job(const RouteCall& call);

// component_routes.cc
ServerResponse get_component(const RouteCall& call);
ServerResponse get_component_batch(const RouteCall& call);
ServerResponse list_members(const RouteCall& call);
ServerResponse list_largest_components(const RouteCall& call);

// stream_routes.cc
ServerResponse stream_cycles(const RouteCall& call);
ServerResponse stream_components(const RouteCall& call);
ServerResponse stream_ranks(const RouteCall& call);
ServerResponse list_segments(const RouteCall& call);
ServerResponse read_blob(const RouteCall& call);
// The nodes that store the segments find the blocks with the account; only those blocks travel.
void write_account_blocks(PartCluster cluster, std::span<const RangeSegment> segments,
                          const std::string& account, bool reachable_only, CycleStream& stream);

}  // namespace roundtrip::routes
