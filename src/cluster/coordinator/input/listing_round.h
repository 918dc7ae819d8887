// Lists a job's input once. Node-local input is listed by every node. Shared input is listed by a few nodes,
// and by all others if one fails or they disagree, because a node may lack a mount with some or all of the
// files. Otherwise the others report only a digest, and list the input if that differs. Nodes list a growing
// input at different moments, so if they differ, they are asked once more to confirm the longest listing.
// docs/guarantees.md states which differences between the nodes are tolerated.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/input/digest_round.h"
#include "input/listing/input_limits.h"

namespace roundtrip {

struct ListingOptions {
  // These addresses are asked first for shared input, in this order.
  std::vector<std::string> preferred_nodes;
  // From get_required_nodes of the previous round.
  std::set<NodeIndex> required_nodes;
  // As in ListInputRequest.
  uint64_t hashed_bytes_max = 0;
  bool requires_snapshot = false;
  bool checks_memory = false;  // refuses a list that does not fit the coordinator
  // For a round that examines only frozen files, which therefore needs no agreement about the others either.
  bool accepts_unfinished_delivery = false;
  // If set, the listings of shared input keep only these files. Only the constructor reads it.
  const InputSnapshot* frozen_input = nullptr;
  // Ingest has found no time column, which would take precedence over a file's date directory.
  bool has_only_directory_times = false;
  // Of each node's first listing; random if absent. A node continues a listing that it still has under this
  // ID.
  std::optional<uint64_t> listing_id = std::nullopt;
};

class ListingRound {
 public:
  // Sends the requests.
  ListingRound(CoordinatorContext& context, const InputSpec& spec, const ListingOptions& options);

  // Waits for every node whose listing makes progress.
  bool poll_completion();
  // Reopens the round for the nodes, by address, whose listings must have further content hashes. Returns
  // false if all of these were requested before.
  bool request_hashes(const std::map<std::string, std::vector<std::string>>& hash_paths);
  // Whether the completed round has an error only because some nodes lack files of the longest listing.
  bool has_lagging_nodes() const;
  // Whether every node that is up has listed or refused the input, or has a fault that shows no change of it.
  bool has_answers_of_all_up_nodes() const;
  // The nodes whose view of a shared input differs from that of others. The next round needs their answers,
  // because their silence would otherwise look like agreement.
  const std::set<NodeIndex>& get_required_nodes() const { return required_nodes_; }
  // The next poll_completion asks the nodes again to confirm the longest listing. Requires has_lagging_nodes.
  void restart_confirmation() { confirmation_.reset(); }

  // By peer address. Of the listings of shared input with equal paths, only the first few are kept, and only
  // one if they are long.
  const std::map<std::string, InputListing>& get_listings() const { return listings_; }
  // Of every node that has listed the input.
  std::vector<ListingDigest> list_digests() const;
  // Changes whenever any node reports another listing or refusal.
  const std::set<uint64_t>& get_reply_hashes() const {
    return (confirmation_ ? *confirmation_ : *this).reply_hashes_;
  }
  // The nodes that lack files or refuse the input, as opposed to those with a transient fault.
  const std::map<NodeIndex, Error>& get_refusals() const { return refusals_; }
  // Why the node has no listing and no refusal; empty if it has one, or is decommissioned.
  std::string explain_missing_listing(NodeIndex node) const;
  // Whether the node has no answer because it is or was down, unless that has lasted for --dead-timeout.
  bool is_recently_down(NodeIndex node) const;
  // Whether the node has no answer because its files are changing or unfinished.
  bool sees_changing_input(NodeIndex node) const;
  // For node-local input, true of every node that was up and not decommissioned when the round began.
  bool was_asked_first(NodeIndex node) const { return sampled_nodes_.contains(node); }
  // The first explain_missing_listing for the nodes with these addresses, or empty text.
  std::string explain_missing_listings(std::span<const std::string> addresses) const;
  // A node without the mount also lacks the files of `input`. Empty if one of the nodes that have listed
  // those has answered, or if none of them ever will.
  std::string explain_unconfirmed_removal(const InputSnapshot& input) const;
  // Names the access that the round waits for, once no listing has made progress for a long time.
  std::optional<Error> find_stall() const;
  // When a listing last reported progress.
  double get_progress_time() const {
    return std::max({progress_time_, confirmation_ ? confirmation_->progress_time_ : 0,
                     digest_round_ ? digest_round_->get_progress_time() : 0});
  }
  // kInvalidInput if the input is bad, kNotFound if shared input has no file, kUnavailable if too few nodes
  // could list it, and kConflict if the nodes disagree about it.
  std::optional<Error> find_error() const;

 private:
  struct PendingListing {
    uint64_t id;
    double progress_time;
    std::string current_path;
    InputListing listing;     // the pages so far
    uint64_t file_count = 0;  // of those pages, also if they were not stored
    // Its pages are only compared with a stored listing of the same paths.
    bool is_compared = false;
  };

  // The confirmation of `candidate`, which is a listing of `first_round`.
  ListingRound(const ListingRound& first_round, const InputListing& candidate);

  bool has_answer(NodeIndex node) const;
  void ask_first_nodes(const std::function<bool(NodeIndex)>& is_eligible);
  void request_listing(NodeIndex node, std::optional<uint64_t> listing_id);
  void send_request(NodeIndex node, ListInputRequest request);
  void accept_page(NodeIndex node, InputListing page);
  void ask_next_node();
  bool ask_nodes_with_other_digests();
  void refuse_partial_listings();
  bool poll_listings();
  bool repeat_changing_listings();
  void require_nodes_with_changing_input();
  void require_disagreeing_nodes();
  bool select_candidate();
  void accept_confirmation();
  bool requires_agreement() const;
  // Has the job's time filter only if that certainly skips the excluded date directories.
  const InputSpec& get_comparison_spec() const;
  std::optional<Error> find_listing_conflict() const;
  std::map<NodeIndex, Error> list_objections() const;
  size_t count_listing_nodes() const;
  std::map<NodeIndex, Error> list_silent_nodes() const;
  bool lacks_required_answer() const;
  bool is_outnumbered_by_faults(size_t node_count) const;
  std::optional<Error> find_disagreement() const;
  Error make_disagreement(ErrorCode code, const std::map<NodeIndex, Error>& failures) const;

  CoordinatorContext& context_;
  ListInputRequest request_;
  std::vector<std::string> preferred_nodes_;
  bool skips_excluded_directories_;
  std::function<bool(ListedFile&)> select_file_;  // may be empty
  std::optional<uint64_t> first_listing_id_;
  std::set<NodeIndex> required_nodes_;
  std::set<NodeIndex> sampled_nodes_;  // those that were asked first
  std::set<NodeIndex> down_nodes_;  // whose listing is missing because they were down; they may be up again
  std::vector<NodeIndex> unasked_nodes_;     // the next one is last
  std::optional<DigestRound> digest_round_;  // of the nodes that were not asked first, until it is evaluated
  std::set<NodeIndex> differing_nodes_;      // those that were asked because of their result in it
  std::map<NodeIndex, PendingListing> pending_listings_;
  size_t listing_count_min_;
  size_t reply_count_ = 0;
  size_t repetition_count_ = 0;
  double start_time_;
  double hedge_time_ = 0;
  double reply_time_ = 0;
  double progress_time_ = 0;
  InputLimitCheck limit_check_;  // of the first listings of node-local input
  std::map<std::string, InputListing> listings_;
  std::map<NodeIndex, ListingDigest> digests_;
  std::map<std::string, std::set<std::string>> hash_paths_;
  std::map<NodeIndex, Error> refusals_;
  std::map<NodeIndex, Error> faults_;
  std::optional<Error> fatal_error_;
  // Of the listings that are not stored.
  std::optional<Error> conflict_;
  std::optional<Error> missing_file_conflict_;  // of the partial listings
  // The refused partial listings: those that lack files which count, and those that lack only excluded files.
  size_t incomplete_listing_count_ = 0;
  size_t equivalent_listing_count_ = 0;
  std::set<uint64_t> reply_hashes_;
  // The error of the round while its only remaining listing, the candidate, is not confirmed.
  std::optional<Error> candidate_error_;
  bool is_confirmed_ = false;
  std::unique_ptr<ListingRound> confirmation_;
  CallbackGuard guard_;
};

}  // namespace roundtrip
