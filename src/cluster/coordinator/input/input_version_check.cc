#include "cluster/coordinator/input/input_version_check.h"

#include <algorithm>

#include "base/s3_uri.h"
#include "input/hive/excluded_directories.h"
#include "input/listing/input_comparison.h"
#include "input/listing/listing_service.h"

namespace roundtrip {
namespace {

// An S3 object costs one request.
constexpr size_t kBatchObjectCountMax = 32;
constexpr size_t kBatchFileCountMax = 1024;
// A mount can hang on one node, so a batch of shared files also goes to another after this time.
constexpr double kHedgeSeconds = 5;
constexpr double kRetrySeconds = 1;
constexpr double kStallSeconds = 20;
// A shared file is gone once this many nodes, or all, have found it missing.
constexpr size_t kIncompleteNodeCountMax = 8;

}  // namespace

InputVersionCheck::InputVersionCheck(CoordinatorContext& context, Job& job) : context_(context), job_(job) {
  std::map<std::pair<std::optional<NodeIndex>, bool>, Batch*> open_batches;
  const InputSnapshot& input = job.checkpoint.input();
  const InputSpec& spec = job.get_spec().input();
  std::optional<ExcludedDirectories> excluded_directories;
  if (!spec.time_column().empty() || job.checkpoint.ingest().has_only_directory_times())
    excluded_directories.emplace(spec, input);
  for (int file_index = 0; file_index < input.files_size(); ++file_index) {
    if (excluded_directories && excluded_directories->contains_file(input.files(file_index).copies(0).path()))
      continue;
    for (int copy_index = 0; copy_index < input.files(file_index).copies_size(); ++copy_index) {
      const FileCopy& copy = input.files(file_index).copies(copy_index);
      const std::optional<NodeIndex> holder = context.membership.find_node(copy.node());
      if (!copy.node().empty() && !holder) continue;
      const bool is_in_s3 = is_s3_uri(copy.path());
      Batch*& batch = open_batches[{holder, is_in_s3}];
      if (batch == nullptr || batch->path_bytes >= kListingPageBytes ||
          batch->copy_indexes.size() == (is_in_s3 ? kBatchObjectCountMax : kBatchFileCountMax)) {
        batch =
            &batches_.emplace(batches_.size(), Batch{.holder = holder, .is_in_s3 = is_in_s3}).first->second;
      }
      batch->copy_indexes.emplace_back(file_index, copy_index);
      batch->path_bytes += copy.path().size();
    }
  }
}

bool InputVersionCheck::advance_step() {
  if (change_) {
    throw Error(ErrorCode::kInvalidInput, "{}; delete the job and submit it again to read the new content",
                change_->what());
  }
  if (!batches_.empty()) {
    const std::vector<NodeIndex> nodes = list_available_nodes();
    std::erase_if(batch_index_by_busy_node_,
                  [&](const auto& entry) { return std::ranges::count(nodes, entry.first) == 0; });
    for (auto entry = batches_.begin();
         entry != batches_.end() && batch_index_by_busy_node_.size() < nodes.size();) {
      entry = advance_batch(entry->first, entry->second, nodes) ? batches_.erase(entry) : std::next(entry);
    }
  }
  const bool is_stalled = !batches_.empty() && context_.get_time_seconds() > progress_time_ + kStallSeconds;
  if (is_stalled)
    job_.stall = make_node_stall(context_.membership, ErrorCode::kUnavailable, describe_stall());
  if (std::exchange(is_stalled_, is_stalled) && !is_stalled) job_.stall.reset();
  return batches_.empty();
}

std::vector<NodeIndex> InputVersionCheck::list_available_nodes() const {
  const Membership& membership = context_.membership;
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    if (membership[node].is_up && !membership[node].record.is_decommissioned()) nodes.push_back(node);
  }
  std::ranges::stable_partition(nodes, [&](NodeIndex node) { return membership[node].is_usable(); });
  if (job_.get_spec().input().node_local()) return nodes;
  std::ranges::stable_partition(nodes, [&](NodeIndex node) {
    return membership[node].is_usable() &&
           find_frozen_digest(job_.checkpoint.input(), membership[node].get_address()) != nullptr;
  });
  return nodes;
}

bool InputVersionCheck::advance_batch(size_t index, Batch& batch, const std::vector<NodeIndex>& nodes) {
  if (batch.holder) {
    const Member& holder = context_.membership[*batch.holder];
    // A node that has not yet found a new coordinator is not lost.
    const bool is_awaited = holder.is_awaited && context_.get_time_seconds() < start_time_ + kHedgeSeconds;
    if (holder.record.is_decommissioned() || (!holder.is_up && !is_awaited)) return true;
  }
  const size_t node_count = std::min(nodes.size(), kIncompleteNodeCountMax);
  if (batch.incomplete_nodes.size() >= node_count) return true;
  const double now = context_.get_time_seconds();
  if (now < batch.next_request_time) return false;
  const auto is_candidate = [&](NodeIndex node) {
    return !batch_index_by_busy_node_.contains(node) && !batch.incomplete_nodes.contains(node) &&
           !batch.failed_nodes.contains(node) && context_.membership[node].is_up;
  };
  const std::span candidates =
      batch.holder ? std::span<const NodeIndex>(&*batch.holder, 1) : std::span(nodes);
  if (const auto node = std::ranges::find_if(candidates, is_candidate); node != candidates.end()) {
    batch.next_request_time = now + kHedgeSeconds;
    request_check(*node, index, batch);
    return false;
  }
  if (!batch.failed_nodes.empty()) batch.next_request_time = now + kRetrySeconds;
  batch.failed_nodes.clear();
  // The mounts of the remaining nodes hang or fail.
  return 2 * batch.incomplete_nodes.size() > node_count && now > batch.incomplete_time + kHedgeSeconds;
}

void InputVersionCheck::request_check(NodeIndex node, size_t index, const Batch& batch) {
  NodeCommand command;
  CheckInputRequest& request = *command.mutable_check_input();
  request.set_node_local(batch.holder.has_value());
  for (const auto& [file_index, copy_index] : batch.copy_indexes) {
    const FrozenFile& file = job_.checkpoint.input().files(file_index);
    ListedFile& listed = *request.add_files();
    listed.set_path(file.copies(copy_index).path());
    listed.set_size(file.size());
    listed.set_modified_ns(file.copies(copy_index).modified_ns());
    listed.set_change_token(file.copies(copy_index).change_token());
    listed.set_is_unlistable(file.copies(copy_index).is_unlistable());
  }
  batch_index_by_busy_node_[node] = index;
  context_.send_command(
      node, std::move(command), kLongCommandTimeoutSeconds,
      guard_.wrap_callback([this, node, index](const std::optional<Error>& error, const CommandReply&) {
        handle_reply(node, index, error);
      }));
}

void InputVersionCheck::handle_reply(NodeIndex node, size_t index, const std::optional<Error>& error) {
  if (const auto busy = batch_index_by_busy_node_.find(node);
      busy != batch_index_by_busy_node_.end() && busy->second == index) {
    batch_index_by_busy_node_.erase(busy);
  }
  if (error && error->get_code() == ErrorCode::kInvalidInput) change_ = error;
  const auto entry = batches_.find(index);
  if (entry == batches_.end()) return;
  Batch& batch = entry->second;
  batch.next_request_time = 0;
  if (error && error->get_code() != ErrorCode::kNotFound) {
    batch.failed_nodes.insert(node);
    last_failure_ = fmt::format("node {}: {}", context_.membership[node].get_address(), error->what());
    return;
  }
  progress_time_ = batch.incomplete_time = context_.get_time_seconds();
  last_failure_.clear();
  batch.incomplete_nodes.insert(node);
  if (!error || batch.holder || batch.is_in_s3) batches_.erase(entry);
}

std::string InputVersionCheck::describe_stall() const {
  std::string cause = last_failure_.empty() ? "no node is available" : last_failure_;
  for (const auto& [node, index] : batch_index_by_busy_node_) {
    if (!last_failure_.empty() || !batches_.contains(index)) continue;
    const auto [file_index, copy_index] = batches_.at(index).copy_indexes.front();
    cause = fmt::format("node {} has not answered for {} or a following file",
                        context_.membership[node].get_address(),
                        job_.checkpoint.input().files(file_index).copies(copy_index).path());
  }
  return "waiting to check that the input has not changed: " + cause;
}

}  // namespace roundtrip
