// Reads and changes the member IDs of the supervised etcd cluster.
//
// Raft counts votes and acknowledgements by member ID, so two processes must never have the same one. A seed
// that cannot prove that its predecessor has ended therefore takes a new ID, and the removal of the old one
// fences that predecessor.
//
// Every method throws kUnavailable. A failed change may still take effect.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "metadata/supervisor/member_layout.h"

namespace roundtrip {

class EtcdMembership {
 public:
  // Fetches the members that the running member `source_index` knows, which may be outdated. Changes also go
  // through that member. `layout` must outlive this object.
  EtcdMembership(const MemberLayout& layout, unsigned source_index);

  // 0 while the seed has no member, as between the two steps of replace_member.
  uint64_t get_member_id(unsigned member_index) const;
  std::vector<unsigned> list_member_indexes() const;
  // In ascending order.
  std::vector<uint64_t> list_member_ids() const;

  void remove_member(unsigned member_index);
  // Returns the new ID.
  uint64_t replace_member(unsigned member_index);

 private:
  nlohmann::json send_request(const Address& address, const char* method, const char* path,
                              std::string body) const;

  const MemberLayout& layout_;
  const unsigned source_index_;
  std::map<unsigned, uint64_t> id_by_index_;
};

}  // namespace roundtrip
