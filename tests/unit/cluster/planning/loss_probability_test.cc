// Runs the real placement and repair on 400 machines, and computes the chance that random losses leave some
// segment, component table or manifest without a copy. See journal/copysets.md for the figures.
#include <gmock/gmock.h>

#include <random>

#include "cluster/coordinator/planning/placement.h"
#include "cluster/coordinator/planning/segment_placer.h"
#include "cluster/coordinator/replication/repair.h"
#include "unit/cluster/membership_fixture.h"

namespace roundtrip {
namespace {

constexpr size_t kNodeCount = 400;
constexpr size_t kSeedCount = 3;
constexpr uint32_t kPartitionCount = 131;
constexpr size_t kSegmentsPerNode = 32;
constexpr size_t kManifestCount = 10;
constexpr uint64_t kBlobBytes = 1 << 20;
constexpr double kLossProbabilityMax = 0.05;
constexpr double kLoadRatioMax = 1.5;

// Every command succeeds at the next tick.
class CopyingEnvironment : public IdleEnvironment {
 public:
  double get_time_seconds() const override { return time_seconds; }
  void send_command(const std::string& address, const NodeCommand& command, double,
                    CommandCallback on_reply) override {
    copies.push_back({address, command.copy_blob().id(), std::move(on_reply)});
  }

  struct Copy {
    std::string address;
    std::string blob_id;
    CommandCallback on_reply;
  };
  double time_seconds = 0;
  std::vector<Copy> copies;
};

class LossProbabilityTest : public testing::Test {
 protected:
  LossProbabilityTest() {
    spdlog::set_level(spdlog::level::off);
    context.catalog.add_job_to_scope("job", /*includes_segments=*/true);
  }

  // `get_machine` maps the index of a node to its `--machine`.
  void add_nodes(
      size_t count, const std::function<std::string(size_t)>& get_machine = [](size_t index) {
        return fmt::format("machine-{}", index);
      }) {
    for (size_t added_count = 0; added_count < count; ++added_count) {
      const size_t index = membership.size();
      add_member(membership, fmt::format("10.0.{}.{}:7000", index / 250, index % 250), get_machine(index));
      membership[index].record.mutable_info()->set_is_metadata_member(index < kSeedCount);
    }
  }

  void run_job() {
    const Placement placement(membership, context.copy_count);
    const std::vector<NodeIndex>& nodes = placement.get_nodes();
    std::vector<std::vector<uint32_t>> partitions_by_node(membership.size());
    for (uint32_t piece = 0; piece < nodes.size(); ++piece) {
      const std::string builder =
          placement.place_piece(piece, nodes.size(), kPartitionCount, nodes.size())[0];
      partitions_by_node[*membership.find_node(builder)].push_back(piece % kPartitionCount);
    }
    SegmentPlacer segment_placer(placement, context.catalog, Job(), partitions_by_node);
    for (const NodeIndex node : nodes) {
      commit_blob(placement.place_copies({&node, 1}, node), BlobKind::kComponentTable);
      for (size_t count = 0; count < kSegmentsPerNode; ++count)
        commit_blob(segment_placer.place_segments(node), BlobKind::kSegment);
    }
    for (size_t count = 0; count < kManifestCount; ++count)
      commit_blob(plan_blob_write(placement, random(), {}, {}, {}).second.write_blob().placement(),
                  BlobKind::kManifest);
  }

  void lose_node(NodeIndex node, bool is_decommissioned) {
    membership.mark_down(node, "test");
    if (is_decommissioned) membership.decommission_node(node);
  }
  void lose_random_worker(bool is_decommissioned) {
    const std::vector<NodeIndex> workers = membership.list_work_nodes();
    lose_node(workers[random() % workers.size()], is_decommissioned);
  }

  void repair_blobs() {
    environment.time_seconds += ReplicationPolicy::kReplacementDelaySeconds;
    for (const double end_time = environment.time_seconds + 600; environment.time_seconds < end_time;) {
      environment.time_seconds += 0.02;
      repairer.repair_blobs();
      if (repairer.compute_shortage().under_replicated_count == 0) return;
      for (const CopyingEnvironment::Copy& copy : std::exchange(environment.copies, {})) {
        copy.on_reply(std::nullopt, {});
        report_copy(copy.blob_id, copy.address);
      }
    }
    FAIL() << "repair has not ended";
  }

  void expect_targets(std::string_view description) const {
    std::set<std::set<NodeIndex>> holder_sets;
    std::vector<double> copy_counts(membership.size());
    double total_count = 0;
    for (const auto& [id, entry] : context.catalog.get_entries()) {
      const std::vector<NodeIndex> holders = context.catalog.list_live_holders(id);
      holder_sets.emplace(holders.begin(), holders.end());
      for (const NodeIndex node : holders) ++copy_counts[node];
      total_count += static_cast<double>(holders.size());
    }
    const size_t node_count = membership.list_usable_nodes().size();
    const double load_ratio = std::ranges::max(copy_counts) * static_cast<double>(node_count) / total_count;
    const double probability = compute_loss_probability(holder_sets, node_count, 20);
    fmt::print(
        "{}: {} holder sets; loss by 4 nodes {:.4f}%, by 20 nodes {:.2f}%; fullest node {:.2f} x mean\n",
        description, holder_sets.size(), 100 * compute_loss_probability(holder_sets, node_count, 4),
        100 * probability, load_ratio);
    EXPECT_LE(probability, kLossProbabilityMax) << description;
    EXPECT_LE(load_ratio, kLoadRatioMax) << description;
  }

  CopyingEnvironment environment;
  CoordinatorContext context{environment, {}, get_copy_count_min(/*is_single_copy=*/false)};
  Membership& membership = context.membership;
  Repairer repairer{context};
  std::mt19937_64 random{std::seed_seq::result_type{1}};

 private:
  // An upper bound: the sum, over the sets, of the chance that the lost nodes include the whole set.
  static double compute_loss_probability(const std::set<std::set<NodeIndex>>& holder_sets, size_t node_count,
                                         size_t lost_count) {
    double sum = 0;
    for (const std::set<NodeIndex>& holders : holder_sets) {
      double probability = 1;
      for (size_t index = 0; index < holders.size() && probability > 0; ++index)
        probability *= static_cast<double>(lost_count - index) / static_cast<double>(node_count - index);
      sum += probability;
    }
    return sum;
  }

  void commit_blob(const BlobPlacement& placement, BlobKind kind) {
    BlobRef blob;
    blob.set_id(fmt::format("job/e1-{}/blob", ++blob_count_));
    blob.set_size(kBlobBytes);
    for (const auto& candidate : placement.candidates() | std::views::take(placement.copy_count()))
      blob.add_replicas(candidate.address());
    context.catalog.commit_blob(blob, kind);
    for (const std::string& address : blob.replicas()) report_copy(blob.id(), address);
  }

  void report_copy(const std::string& blob_id, const std::string& address) {
    InventoryUpdate update;
    update.set_scope_version(context.catalog.get_scope().version());
    update.add_added(blob_id);
    context.catalog.apply_inventory(*membership.find_node(address), update);
  }

  size_t blob_count_ = 0;
};

TEST_F(LossProbabilityTest, MeetsTheTargetsAfterLossesOneByOne) {
  add_nodes(kNodeCount);
  run_job();
  expect_targets("one job");
  for (size_t count = 0; count < 20; ++count) {
    lose_random_worker(/*is_decommissioned=*/count % 2 == 0);
    repair_blobs();
  }
  expect_targets("20 losses, each repaired");
  run_job();
  expect_targets("and a second job");
}

TEST_F(LossProbabilityTest, MeetsTheTargetsAfterTheLossOfARack) {
  add_nodes(kNodeCount);
  run_job();
  for (NodeIndex node = 120; node < 160; ++node) lose_node(node, /*is_decommissioned=*/false);
  repair_blobs();
  expect_targets("40 consecutive losses, repaired");
}

TEST_F(LossProbabilityTest, MeetsTheTargetsWhileMachinesAreReplaced) {
  add_nodes(kNodeCount);
  for (size_t job = 0; job < 4; ++job) {
    run_job();
    for (size_t count = 0; count < 5; ++count) lose_random_worker(/*is_decommissioned=*/true);
    repair_blobs();
    add_nodes(5);
  }
  run_job();
  expect_targets("five jobs, and 20 machines replaced at new addresses between them");
}

TEST_F(LossProbabilityTest, MeetsTheTargetsWithLabelledRacks) {
  add_nodes(kNodeCount, [](size_t index) { return fmt::format("rack-{}", index / 20); });
  run_job();
  expect_targets("20 labelled racks");
  for (NodeIndex node = 200; node < 220; ++node) lose_node(node, /*is_decommissioned=*/true);
  repair_blobs();
  expect_targets("one of them lost, repaired");
}

TEST_F(LossProbabilityTest, MeetsTheTargetsWithThreeLabelledZones) {
  add_nodes(kNodeCount, [](size_t index) { return fmt::format("zone-{}", index % 3); });
  run_job();
  expect_targets("three labelled zones");
  for (size_t count = 0; count < 20; ++count) {
    lose_random_worker(/*is_decommissioned=*/false);
    repair_blobs();
  }
  expect_targets("20 losses in them, each repaired");
}

}  // namespace
}  // namespace roundtrip
