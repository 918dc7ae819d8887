// Admission of a stopped member by a live quorum of the others.
//
// The member may have forgotten entries that it acknowledged and votes that it cast. Both are harmless once a
// leader that was elected after the member stopped has committed an entry without it: that leader has every
// committed entry, counts none of the member's old acknowledgements, and no old vote can complete a majority
// any more. So admission observes a commit, moves the leadership, and observes a commit in a later term.
//
// Valid only while the member stays stopped: use a new object for each stop. Not thread-safe. Methods throw
// kUnavailable if no quorum answers.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "metadata/adaptive_timeout.h"
#include "metadata/etcd_client.h"

namespace roundtrip {

class Admission {
 public:
  using Members = std::vector<std::shared_ptr<EtcdClient>>;

  // Records that every leader of a term after `term` was elected after the member stopped.
  void set_old_term(uint64_t term) { old_term_ = term; }

  // Moves the leadership among `members`, unless the term has already advanced.
  void advance_term(const Members& members);
  // Returns the status of an entry that is committed during this call, if its term is after the old one.
  std::optional<EtcdStatus> confirm_new_term(const Members& members);

  // Returns a member that has committed an entry during this call, and so knows the current membership.
  std::shared_ptr<EtcdClient> find_current_member(const Members& members);
  // The member through which the latest entry was committed.
  const std::shared_ptr<EtcdClient>& get_committing_member() const { return committing_member_; }

 private:
  EtcdStatus commit_empty_entry(const Members& members);

  std::optional<uint64_t> old_term_;
  AdaptiveTimeout timeout_;
  std::shared_ptr<EtcdClient> committing_member_;
};

}  // namespace roundtrip
