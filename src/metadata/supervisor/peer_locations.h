// A replaced machine and its successor can answer under one name, each to some seeds, and a DNS record or a
// relay can change that at any time. Each of two plans could then start a quorum. So a stop_id also stands
// for the machines that its member has reached, and no plan is made while two reports name different ones.
// tests/model/split_name.pml checks the rule.
#pragma once

#include <optional>

#include "metadata/supervisor/start_rule.h"

namespace roundtrip {

// Adds the machines of `reports` to `own_report`. Returns false if another machine has taken the name of one
// that `own_report` lists already. The member then needs a new stop_id.
bool try_record_peer_locations(MemberReport& own_report, const MemberReports& reports);

// The index of a member for which some report lists another machine than the one in `reports`.
std::optional<unsigned> find_disputed_member(const MemberReports& reports);

// How many other reports list a machine for `member_index`.
size_t count_location_records(const MemberReports& reports, unsigned member_index);

}  // namespace roundtrip
