// The quorum rule of the witnesses, as pure functions. Every set of reports that ends the wait after a
// restart intersects every set of witnesses that has confirmed a write. tests/model/witnesses.pml checks
// this.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <set>
#include <span>
#include <string>

#include "cluster/witness/witness.pb.h"

namespace roundtrip {

// In a shorter list, a write needs the members that are up, and a restart needs all members.
inline constexpr size_t kQuorumListSizeMin = 3;

// Half of the list, rounded up; 0 for a list below kQuorumListSizeMin. The metadata store orders the writes,
// so two write quorums need not intersect.
size_t get_write_quorum_size(size_t list_size);

inline bool is_final(const WitnessConfiguration& configuration) {
  return configuration.previous_lists().empty();
}
// Compares the versions. A final configuration is later than a joint one of the same version.
bool is_later_configuration(const WitnessConfiguration& left, const WitnessConfiguration& right);
// Whether a node that has `logged` replaces it by `written`.
bool replaces_configuration(const WitnessConfiguration& written, const WitnessConfiguration& logged);
// 0 for the version 0.
uint64_t digest_configuration(const WitnessConfiguration& configuration);
std::set<std::string> list_witnesses(const WitnessConfiguration& configuration);

enum class WriteState : uint8_t {
  kLogged,
  kPending,         // the node is up, and has not logged the write yet
  kUnavailable,     // it is down, or cannot write its log
  kDecommissioned,  // the same, and the operator has given it up
};
using WriteStateGetter = std::function<WriteState(const std::string& address)>;

// Whether a write is confirmed: in each list, a write quorum has logged it, or all that are not
// decommissioned.
bool has_write_quorum(const WitnessConfiguration& configuration, const WriteStateGetter& get_state);
// The unavailable members of those lists that lack a write quorum even if all pending members log the write.
std::set<std::string> list_blocking_witnesses(const WitnessConfiguration& configuration,
                                              const WriteStateGetter& get_state);

enum class ReportState : uint8_t {
  kAwaited,
  kDecommissioned,        // and it has not reported
  kWithoutConfiguration,  // its whole log has been read, but its disk is new or from an earlier release
  kFull,                  // its whole log has been read
};
using ReportStateGetter = std::function<ReportState(const std::string& address)>;

struct MergedReports {
  // The reports cover every confirmed write once this is empty.
  std::set<std::string> awaited_addresses;
  // With which the coordinator then continues. It is a new joint one unless a single final one applies.
  WitnessConfiguration configuration;
};

// `stored` is the configuration in the metadata, and `reported` has those in the nodes' logs. `default_list`
// replaces an empty list, as after an upgrade; a report without a configuration counts for it.
MergedReports merge_reports(const WitnessConfiguration& stored,
                            std::span<const WitnessConfiguration> reported, const WitnessSet& default_list,
                            const ReportStateGetter& get_state);

}  // namespace roundtrip
