// A node's InventoryReporter against the coordinator's BlobCatalog.
#include <gtest/gtest.h>

#include "cluster/inventory_group.h"
#include "unit/cluster/simulated_cluster.h"

namespace roundtrip {
namespace {

TEST(InventoryTest, CatalogMatchesTheDiskWheneverTheNodeHasListedAJob) {
  SimulatedCluster cluster(1);
  SimulatedNode node{.coordinator_epoch = 1};
  Membership membership(cluster.get_environment());
  membership.record_heartbeat(membership.find_or_add_node(""), node.info);
  BlobCatalog catalog(membership, 0);
  std::mt19937_64 random(1);
  size_t check_count = 0;
  size_t partial_count = 0;
  for (int step = 0; step < 600; ++step) {
    const std::string job_id = std::to_string(random() % 2);
    for (uint64_t count = random() % 3 == 0 ? random() % 400 : 0; count > 0; --count) {
      const uint64_t index = random() % 2000;
      const std::string id = fmt::format("{}/e1-{}/{}-0", job_id, index,
                                         index < 10    ? "manifest"
                                         : index < 100 ? "piece"
                                                       : "segment");
      if (node.blobs.erase(id) == 0) node.blobs[id];
    }
    if (random() % 8 == 0) catalog.remove_job_from_scope(job_id);
    if (random() % 4 == 0) catalog.add_job_to_scope(job_id, /*includes_segments=*/random() % 3 > 0);

    const InventoryUpdate update = cluster.make_heartbeat(node).inventory();
    partial_count += node.inventory_reporter.has_unlisted_group();
    const bool is_applied = random() % 10 > 0 && catalog.has_known_scope(update);
    const bool is_reply_lost = random() % 10 == 0;
    if (is_applied) catalog.apply_inventory(0, update);
    node.needs_full_inventory = !is_applied || is_reply_lost;
    HeartbeatReply reply;
    reply.mutable_term()->set_epoch(1);
    *reply.mutable_inventory_scope() = catalog.get_scope();
    if (!is_reply_lost) node.inventory_reporter.apply_reply(reply);

    if (!is_applied || get_group_version(catalog.get_scope(), get_segment_group(job_id)) == 0 ||
        !catalog.have_nodes_listed_job(job_id))
      continue;
    ++check_count;
    const auto is_of_job = [&](const std::string& id) { return get_job_prefix(id) == job_id; };
    ASSERT_TRUE(std::ranges::equal(std::views::keys(catalog.list_job_entries(job_id)),
                                   std::views::keys(node.blobs) | std::views::filter(is_of_job)))
        << "step " << step;
  }
  EXPECT_GT(check_count, 50);
  EXPECT_GT(partial_count, 20);
}

}  // namespace
}  // namespace roundtrip
