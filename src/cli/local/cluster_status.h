// The state of a local cluster.
#pragma once

#include <map>

#include "cli/client/api_client.h"
#include "cli/local/cluster_layout.h"

namespace roundtrip {

// The coordinator's view, from the first node of `access` that is ready; null if there is none.
Json try_fetch_membership(const ApiAccess& access);
// `membership` is a result of try_fetch_membership.
std::map<std::string, Json> index_nodes_by_id(const Json& membership);

// The Cluster document of the API, corrected by the state of the processes. `access` names the nodes to ask;
// none of them needs to answer.
Json describe_local_cluster(const ClusterLayout& layout, const ApiAccess& access);

}  // namespace roundtrip
