// Chooses the witnesses, so that no single failure that is likely takes a write quorum with it.
#pragma once

#include <span>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/witness/witness.pb.h"

namespace roundtrip {

// Any four of this many may fail at once.
inline constexpr size_t kWitnessCountMax = 9;

// Whether `member` may be a witness: a restore of the seeds does not affect it, and it stays in the cluster.
bool is_witness_candidate(const Membership& membership, const Member& member);

// Spreads the witnesses over `healthy_nodes`, which must be candidates. While they are fewer than two, the
// candidates in `current_list` stay in it, so that a restart still waits for them. With `keeps_witnesses`,
// the healthy nodes of `current_list` are preferred.
WitnessSet select_witnesses(const Membership& membership, std::span<const NodeIndex> healthy_nodes,
                            const WitnessSet& current_list, bool keeps_witnesses);

}  // namespace roundtrip
