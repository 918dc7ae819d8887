#include "metadata/supervisor/admission.h"

#include <algorithm>

#include "base/error.h"

namespace roundtrip {

EtcdStatus Admission::commit_empty_entry(const Members& members) {
  std::string cause = "no member is running";
  for (const auto& member : members) {
    const auto start_time = std::chrono::steady_clock::now();
    try {
      const EtcdStatus status = member->commit_empty_entry(timeout_.get_timeout());
      timeout_.record_request(start_time, true);
      committing_member_ = member;
      return status;
    } catch (const Error& error) {
      timeout_.record_request(start_time, false);
      cause = error.what();
    }
  }
  throw Error(ErrorCode::kUnavailable, "no quorum commits: {}", cause);
}

std::shared_ptr<EtcdClient> Admission::find_current_member(const Members& members) {
  commit_empty_entry(members);
  return committing_member_;
}

void Admission::advance_term(const Members& members) {
  const uint64_t term = commit_empty_entry(members).raft_term;
  if (old_term_ && term > *old_term_) return;
  old_term_ = term;

  EtcdClient* leader = nullptr;
  uint64_t follower_id = 0;
  for (const auto& member : members) {
    try {
      const EtcdStatus status = member->fetch_status(timeout_.get_timeout());
      if (status.leader_id == status.member_id) {
        leader = member.get();
      } else if (status.leader_id != 0) {
        follower_id = status.member_id;
      }
    } catch (const Error&) {
      continue;  // a quorum of five members does not need this one
    }
  }
  if (!leader || follower_id == 0) throw Error(ErrorCode::kUnavailable, "no leader with a follower answers");
  leader->transfer_leadership(follower_id, timeout_.get_timeout());
}

std::optional<EtcdStatus> Admission::confirm_new_term(const Members& members) {
  const EtcdStatus status = commit_empty_entry(members);
  return old_term_ && status.raft_term > *old_term_ ? std::optional(status) : std::nullopt;
}

}  // namespace roundtrip
