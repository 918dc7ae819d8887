#include "cluster/coordinator/state/stall.h"

#include <fmt/ranges.h>

#include "cluster/coordinator/item_list.h"

namespace roundtrip {
namespace {

std::string format_down_nodes(const Membership& membership, const auto& addresses) {
  std::vector<std::string> descriptions;
  for (const std::string& address : addresses) {
    const std::optional<NodeIndex> node = membership.find_node(address);
    const std::string fault = node ? membership[*node].disk_fault : "";
    descriptions.push_back(fault.empty() ? address : fmt::format("{} ({})", address, fault));
  }
  return format_items(descriptions);
}

}  // namespace

Stall make_node_stall(const Membership& membership, ErrorCode code, std::string reason) {
  const std::vector<std::string> down_nodes = membership.list_down_addresses();
  if (!down_nodes.empty())
    reason += fmt::format("; these nodes are down: {}", format_down_nodes(membership, down_nodes));
  return {code, std::move(reason), {}, {down_nodes.begin(), down_nodes.end()}};
}

void MissingBlobs::operator()(const BlobRef& blob, BlobKind kind, uint32_t partition_index) {
  if (catalog_.is_reachable(blob)) return;
  if (kind == BlobKind::kPiece) {
    stall_.missing_partitions.insert(partition_index);
  } else {
    other_blob_ids_.push_back(blob.id());
  }
  // The blob's own list names its writers, which are no use once they have reported that it is gone.
  const auto entry = catalog_.get_entries().find(blob.id());
  if (entry != catalog_.get_entries().end() && entry->second.copies.empty()) return;
  BlobRef located = blob;
  catalog_.refresh_replicas(located);
  stall_.missing_nodes.insert(located.replicas().begin(), located.replicas().end());
}

std::optional<Stall> MissingBlobs::make_stall() const {
  std::vector<std::string> subjects;
  if (!stall_.missing_partitions.empty())
    subjects.push_back("partitions " + format_items(stall_.missing_partitions));
  if (!other_blob_ids_.empty()) subjects.push_back("blobs " + format_items(other_blob_ids_));
  if (subjects.empty()) return std::nullopt;
  Stall stall = stall_;
  stall.reason = fmt::format("no replica is reachable for {}", fmt::join(subjects, " and "));
  if (!stall.missing_nodes.empty())
    stall.reason +=
        "; waiting for the nodes " + format_down_nodes(catalog_.get_membership(), stall.missing_nodes);
  return stall;
}

}  // namespace roundtrip
