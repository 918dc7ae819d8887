// The partition phase of a time-ordered job.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "graph/transfers/shard_transfers.h"
#include "partition/partition_stages.h"
#include "partition/transfers/transfer_search_plan.h"
#include "unit/support/graph_pieces.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/pipeline_runner.h"
#include "unit/support/scc_requests.h"
#include "unit/support/test_graphs.h"
#include "unit/support/worker_group.h"

namespace roundtrip {
namespace {

struct Payment {
  auto operator<=>(const Payment&) const = default;
  std::string format_details() const { return fmt::format("{}>{}@{}", source, target, transfer.time); }
  uint8_t get_flags() const { return transfer.time % 4; }

  uint32_t source;
  uint32_t target;
  Transfer transfer;
};

// The get_chained_flag of each direction.
using FlagsByPayment = std::map<Payment, uint8_t>;

class TransferPartitionTest : public testing::Test {
 protected:
  // Returns what the pieces have.
  FlagsByPayment run_phases(const std::set<Payment>& payments, uint32_t shard_count,
                            uint64_t memory_bytes = 64 << 20) {
    TestGraph graph;
    for (const Payment& payment : payments) {
      graph.edges.emplace_back(payment.source, payment.target);
      graph.vertex_count = std::max({graph.vertex_count, payment.source + 1, payment.target + 1});
    }
    MemoryBlobs blobs;
    std::vector<GraphShard> shards = write_shards(graph, shard_count, blobs);
    write_transfers(graph, payments, shards, blobs);
    std::vector<SccResult> components(shard_count);
    run_worker_group({.worker_count = shard_count}, blobs, [&](WorkerContext& context) {
      store_scc_results(run_scc(context, make_scc_request(context.exchange, shards)), components);
    });
    options.shape = {shard_count, shard_count, memory_bytes, 1 << 30};
    options.community_partition_counts = {options.partition_count};
    PipelineRunner runner(list_partition_programs(), blobs, options.shape);
    result = merge_partition_stages(runner.run_stages(make_partition_planner(shards, components, options)));
    spilled_bytes = runner.counters.spilled_bytes;
    const std::vector<uint32_t> ids = find_expected_components(graph);
    EXPECT_EQ(result.layout().edge_count(),
              std::ranges::count_if(std::set(graph.edges.begin(), graph.edges.end()),
                                    [&](const auto& edge) { return ids[edge.first] == ids[edge.second]; }));
    return read_pieces(graph, blobs);
  }

  PartitionOptions options;
  PartitionResult result;
  uint64_t spilled_bytes = 0;

 private:
  static void write_transfers(const TestGraph& graph, const std::set<Payment>& payments,
                              std::span<GraphShard> shards, MemoryBlobs& blobs) {
    const VertexNumbering numbering(shards.size());
    std::vector<uint32_t> account_counts(shards.size());
    std::vector<Vertex> vertices;
    for (uint32_t vertex = 0; vertex < graph.vertex_count; ++vertex) {
      const std::string id = graph.make_account_id(vertex);
      const uint32_t shard = select_bucket(AccountView::parse_text(id).compute_hash(), shards.size());
      vertices.push_back(numbering.make_vertex(account_counts[shard]++, shard));
    }
    std::vector<Payment> sorted(payments.begin(), payments.end());
    std::ranges::sort(sorted, {}, [&](const Payment& payment) {
      return std::tuple(vertices[payment.target], payment.transfer, vertices[payment.source]);
    });
    for (uint32_t shard = 0; shard < shards.size(); ++shard) {
      ShardTransferWriter writer(blobs, shard);
      for (const Payment& payment : sorted) {
        if (numbering.get_shard(vertices[payment.target]) != shard) continue;
        writer.append_record({numbering.get_local_index(vertices[payment.target]), vertices[payment.source],
                              payment.transfer, payment.get_flags(),
                              Buffer(as_bytes(payment.format_details()))});
      }
      ShardTransfers& transfers = *shards[shard].mutable_transfers() = writer.finish();
      transfers.mutable_time_scale()->set_tick_max(1 << 20);
      transfers.mutable_rule()->set_min_ratio(0.9);
      transfers.mutable_rule()->set_max_ratio(1);
    }
  }

  FlagsByPayment read_pieces(const TestGraph& graph, BlobSource& blobs) const {
    const GraphLayout& layout = result.layout();
    std::map<std::string, uint32_t> vertices_by_id;
    for (uint32_t vertex = 0; vertex < graph.vertex_count; ++vertex)
      vertices_by_id[graph.make_account_id(vertex)] = vertex;
    std::vector<GraphPartition> partitions;
    for (uint32_t index = 0; index < layout.partition_count(); ++index) {
      std::vector<BlobRef> pieces;
      for (uint32_t piece = index; piece < layout.piece_count(); piece += layout.partition_count())
        pieces.push_back(result.pieces(static_cast<int>(piece)).blob());
      partitions.push_back(
          load_graph_partition(layout, index, blobs, pieces, make_serial_loop(pieces.size())));
    }
    const auto get_piece = [&](Vertex rank) {
      return rank % layout.piece_count() / layout.partition_count();
    };
    const auto get_vertex = [&](Vertex rank) {
      const GraphPartition& partition = partitions[rank % partitions.size()];
      return vertices_by_id.at(
          partition.accounts[partition.pieces[get_piece(rank)].first_account + rank / layout.piece_count()]
              .to_string());
    };
    const EntryCodec codec(layout);
    const TransferRule rule(layout.transfers().rule());
    FlagsByPayment stored;
    uint64_t entry_count = 0;
    for (Vertex rank = 0; rank < layout.vertex_count(); ++rank) {
      const TransferTable& table = partitions[rank % partitions.size()].transfers[get_piece(rank)];
      for (const Direction direction : kDirections) {
        const TransferRow row = table.get_row(direction, rank / layout.piece_count());
        for (uint32_t index = 0; index < row.size; ++index, ++entry_count) {
          const RowEntry entry = codec.load_entry(row.get_entry(index));
          Payment payment{get_vertex(rank), get_vertex(entry.neighbor), entry.transfer};
          if (direction == kBackward) {
            std::swap(payment.source, payment.target);
            const auto details =
                table.find_details(rule, codec, rank / layout.piece_count(), entry.neighbor, entry.transfer);
            EXPECT_EQ(as_text(details.value_or(ByteSpan())), payment.format_details());
          }
          stored[payment] |= entry.is_extensible ? get_chained_flag(direction) : 0;
        }
      }
    }
    EXPECT_EQ(entry_count, 2 * stored.size());
    EXPECT_EQ(layout.transfers().transfer_count(), stored.size());
    EXPECT_EQ(result.plan().range_ends().empty() ? 0 : *result.plan().range_ends().rbegin(),
              layout.vertex_count());
    return stored;
  }
};

TEST_F(TransferPartitionTest, SendsEveryTransferBetweenRankedAccountsToBothPieces) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const TestGraph graph = make_random_graph(1 + random() % 60, 1 + random() % 150, seed);
    const std::vector<uint32_t> ids = find_expected_components(graph);
    std::set<uint32_t> ranked;
    for (const auto& [source, target] : graph.edges) {
      if (ids[source] == ids[target]) ranked.insert(source);
    }
    std::set<Payment> payments;
    FlagsByPayment expected;
    for (const auto& [source, target] : graph.edges) {
      const Payment payment{source, target, {static_cast<int64_t>(random() % 9), 1 + random() % 9 / 7.0}};
      payments.insert(payment);
      if (ranked.contains(source) && ranked.contains(target)) expected[payment] = payment.get_flags();
    }
    options.partition_count = 1 + random() % 3;
    EXPECT_TRUE(run_phases(payments, 1 + random() % 4) == expected);
  }
}

TEST_F(TransferPartitionTest, PiecesDoNotDependOnMemory) {
  std::set<Payment> payments = {{1, 0, {5000, 1}}, {1, 2, {3, 1}}, {2, 0, {4, 1}}};
  for (int64_t time = 0; time < 150'000; ++time) payments.insert({0, 1, {time, 1.0 + time % 5}});
  options.partition_count = 2;
  EXPECT_EQ(run_phases(payments, 2).size(), payments.size());
  EXPECT_EQ(spilled_bytes, 0);
  const PartitionResult original = result;
  options.original_layout = original.layout();
  run_phases(payments, 2, /*memory_bytes=*/1 << 20);
  EXPECT_GT(spilled_bytes, 0);
  EXPECT_TRUE(std::ranges::equal(result.pieces(), original.pieces(), {}, &PieceRecord::content_checksum,
                                 &PieceRecord::content_checksum));
}

TEST(TransferSearchPlanTest, RankBucketsAreConsecutive) {
  for (uint32_t bucket = 0; bucket <= RankHistogram::get_bucket(kNoVertex); ++bucket) {
    EXPECT_EQ(RankHistogram::get_bucket(RankHistogram::get_first_rank(bucket)), bucket);
    EXPECT_EQ(RankHistogram::get_bucket(RankHistogram::get_first_rank(bucket + 1) - 1), bucket);
  }
}

TEST(TransferSearchPlanTest, AStartWithManyTransfersIsAloneInItsRange) {
  const SearchPlan plan =
      plan_transfer_search({{0, 0, 1'000'000}}, /*vertex_count=*/1000, /*range_count=*/8, 6);
  ASSERT_GE(plan.range_ends_size(), 3);
  EXPECT_EQ(plan.range_ends(0), 2);
  EXPECT_EQ(plan.range_ends(1), 3);
  EXPECT_EQ(*plan.range_ends().rbegin(), 1000);
}

}  // namespace
}  // namespace roundtrip
