// Lists a job's input once. Node-local input is listed by every node. Shared input is listed by one node, and
// by all others if that one fails, because its error may describe the node rather than the input.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/context.h"

namespace roundtrip {

class ListingRound {
 public:
  // Sends the requests. `first_node` is asked first for shared input, if it is up.
  ListingRound(CoordinatorContext& context, const InputSpec& spec, std::optional<NodeIndex> first_node,
               uint64_t hashed_bytes_max = 0);

  bool poll_completion();
  // Reopens the round for the nodes, by address, whose listings must have further content hashes. Returns
  // false if all of these were requested before.
  bool request_hashes(const std::map<std::string, std::vector<std::string>>& hash_paths);

  // By peer address.
  const std::map<std::string, InputListing>& get_listings() const { return listings_; }
  // The nodes that find no input or refuse it, as opposed to those with a transient fault.
  const std::map<NodeIndex, Error>& get_refusals() const { return refusals_; }
  // kInvalidInput if the input is bad, kNotFound if shared input has no file, and kUnavailable if no node
  // could list it.
  std::optional<Error> find_error() const;

 private:
  void request_listing(NodeIndex node);
  void ask_next_node();

  CoordinatorContext& context_;
  ListInputRequest request_;
  std::vector<NodeIndex> unasked_nodes_;  // the next one is last
  std::set<NodeIndex> pending_nodes_;
  double start_time_;
  double hedge_time_ = 0;
  double reply_time_ = 0;
  std::map<std::string, InputListing> listings_;
  std::map<std::string, std::set<std::string>> hash_paths_;
  std::map<NodeIndex, Error> refusals_;
  std::vector<Error> faults_;
  CallbackGuard guard_;
};

}  // namespace roundtrip
