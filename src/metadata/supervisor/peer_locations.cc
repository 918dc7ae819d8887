#include "metadata/supervisor/peer_locations.h"

#include <algorithm>

namespace roundtrip {
namespace {

// 0 if `report` lists no machine for `member_index`.
uint64_t get_listed_digest(const std::optional<MemberReport>& report, unsigned member_index) {
  const auto index = static_cast<int>(member_index);
  return report && index < report->peer_location_digests_size() ? report->peer_location_digests(index) : 0;
}

bool lists_other_machine(const MemberReports& reports, unsigned member_index, uint64_t location_digest) {
  return std::ranges::any_of(reports, [&](const std::optional<MemberReport>& report) {
    const uint64_t digest = get_listed_digest(report, member_index);
    return digest != 0 && digest != location_digest;
  });
}

}  // namespace

bool try_record_peer_locations(MemberReport& own_report, const MemberReports& reports) {
  auto& digests = *own_report.mutable_peer_location_digests();
  while (digests.size() < std::ssize(reports)) digests.Add(0);
  for (int index = 0; index < digests.size(); ++index) {
    const std::optional<MemberReport>& report = reports[index];
    if (digests[index] == 0) {
      if (report) digests[index] = report->location_digest();
    } else if (report ? report->location_digest() != digests[index]
                      : lists_other_machine(reports, index, digests[index])) {
      return false;
    }
  }
  return true;
}

std::optional<unsigned> find_disputed_member(const MemberReports& reports) {
  for (unsigned index = 0; index < reports.size(); ++index) {
    const std::optional<MemberReport>& report = reports[index];
    if (report && lists_other_machine(reports, index, report->location_digest())) return index;
  }
  return std::nullopt;
}

size_t count_location_records(const MemberReports& reports, unsigned member_index) {
  size_t count = 0;
  for (unsigned index = 0; index < reports.size(); ++index)
    count += index != member_index && get_listed_digest(reports[index], member_index) != 0;
  return count;
}

}  // namespace roundtrip
