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
    kDiffers,  // two other members agree on a page, and this one does not
  };

  MemberAudit(std::shared_ptr<EtcdClient> member, std::vector<std::shared_ptr<EtcdClient>> other_members);

  // Makes a pass begin with the next call.
  void restart_pass();
  // Checks the next page at `revision`, if one is due.
  Finding check_next_page(int64_t revision);

 private:
  // Also sets `due_time_`.
  RangePage read_own_page(const RangeRequest& request);

  std::shared_ptr<EtcdClient> member_;
  EtcdStore other_members_;
  std::string next_key_;
  std::chrono::steady_clock::time_point due_time_;
};

}  // namespace roundtrip
