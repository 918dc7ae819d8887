// Lists a job's input once. Node-local input is listed by every node. Shared input is listed by a few nodes,
// and by all others if one fails or they disagree, because a node may lack a mount with some or all of the
// files.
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

  // By peer address. Of equal listings of shared input, only the first few are kept.
  const std::map<std::string, InputListing>& get_listings() const { return listings_; }
  // The nodes that lack files or refuse the input, as opposed to those with a transient fault.
  const std::map<NodeIndex, Error>& get_refusals() const { return refusals_; }
  // kInvalidInput if the input is bad, kNotFound if shared input has no file, and kUnavailable if no node
  // could list it.
  std::optional<Error> find_error() const;

 private:
  void request_listing(NodeIndex node);
  void ask_next_node();
  void refuse_partial_listings();

  CoordinatorContext& context_;
  ListInputRequest request_;
  std::vector<NodeIndex> unasked_nodes_;  // the next one is last
  std::set<NodeIndex> pending_nodes_;
  size_t listing_count_min_;
  size_t reply_count_ = 0;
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
