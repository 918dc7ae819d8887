#pragma once

#include <string>
#include <vector>

#include "cluster/node_options.h"
#include "cluster/status.pb.h"

namespace roundtrip {

// The IP address from which this machine reaches the seeds, or behind NAT the advertised one. It does not
// depend on the name or the interface that a node advertises. Machines behind NAT may share it. Throws
// kUnavailable.
std::string find_machine_address(const NodeOptions& options, const Address& advertised_address);

// See NodeInfo::machine_keys. The second key is equal only for nodes that share a network stack. Throws
// kUnavailable.
std::vector<std::string> list_machine_keys(const NodeOptions& options, const Address& advertised_address);

// See NodeInfo::volume. `info` has the node's address, machine and machine keys.
std::string identify_volume(const NodeOptions& options, const NodeInfo& info);

}  // namespace roundtrip
