// Takes the Raft leadership for one etcd member when the cluster is better off so, on a thread of its own:
//
//   - Another member has no leader, although this one has. Their link is then cut, and its node could
//     confirm no transaction, which needs two current members.
//   - The leader is on the coordinator's node. That node's failure would then need two elections in a row.
//
// A transfer is an ordinary Raft election, so it affects no safety argument.
#pragma once

#include <thread>

#include "metadata/election.h"
#include "metadata/etcd_client.h"

namespace roundtrip {

class LeaderPlacer {
 public:
  // `clients` and `seeds` have one entry per member. `election` must outlive this object.
  LeaderPlacer(unsigned member_index, std::vector<std::shared_ptr<EtcdClient>> clients,
               std::vector<std::string> seeds, const Election& election);

 private:
  // Throws kUnavailable.
  void check_leader();
  // Returns whether it has requested the transfer.
  bool try_take_leadership(EtcdClient& leader, uint64_t own_id, std::string_view reason);

  const unsigned member_index_;
  const std::vector<std::shared_ptr<EtcdClient>> clients_;
  const std::vector<std::string> seeds_;
  const Election& election_;
  uint64_t check_count_ = 0;
  std::optional<uint64_t> last_finding_check_;
  uint64_t next_transfer_check_ = 0;
  // Once per epoch, because the coordinator's member may be the only one that reaches all others.
  uint64_t relieved_epoch_ = 0;
  std::jthread thread_;
};

}  // namespace roundtrip
