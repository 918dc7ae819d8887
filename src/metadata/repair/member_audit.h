// Compares a member's keys with those of the other members, a page at a time, because etcd does not detect a
// damaged value or key in its database file. Not thread-safe.
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "metadata/etcd_store.h"

namespace roundtrip {

class MemberAudit {
 public:
  static constexpr size_t kPageEntryCount = 2048;

  enum class Finding : uint8_t {
    kNone,
    kIntact,   // a pass over all keys has ended without a difference
    kDiffers,  // two other members without damage agree on a page, and this one does not
    // The page is damaged or differs, and another member has damage. A refill could copy that, or discard the
    // only intact data, so the coordinator must repair the entries.
    kNeedsRepair,
  };

  MemberAudit(std::shared_ptr<EtcdClient> member, std::vector<std::shared_ptr<EtcdClient>> other_members);

  // Makes a pass begin with the next call.
  void restart_pass();
  // Checks the next page at `revision`, if one is due. A jump of the revision also restarts the pass, because
  // the member may have received a snapshot.
  Finding check_next_page(int64_t revision);
  // Whether the member has skipped or repeated log entries: two other members have another history of
  // revisions. False if no check is due or too few members answer.
  bool has_diverged();

 private:
  // The current revisions of the other members that answer.
  std::vector<int64_t> fetch_other_revisions() const;
  bool has_different_history();
  Finding classify_difference(int64_t revision, bool do_others_agree) const;
  // Also sets `due_time_`.
  RangePage read_own_page(const RangeRequest& request);

  std::shared_ptr<EtcdClient> member_;
  std::vector<std::shared_ptr<EtcdClient>> other_clients_;
  EtcdStore other_members_;
  std::chrono::steady_clock::time_point history_due_time_;
  std::string next_key_;
  size_t entry_count_ = kPageEntryCount;  // lower among large values
  int64_t previous_revision_ = 0;
  std::chrono::steady_clock::time_point due_time_;
};

}  // namespace roundtrip
