#include "search/walks/block_builder.h"

#include <gmock/gmock.h>

#include "results/segment_reader.h"
#include "results/segment_writer.h"

namespace roundtrip {
namespace {

TEST(BlockBuilderTest, ResolvesTheAccountsOfQueuedBlocksInOneCall) {
  std::vector<size_t> resolved_counts;
  std::vector<std::string> stored_blocks;
  SegmentWriter writer(
      [&](std::span<const Vertex> vertices, AccountList& accounts) {
        resolved_counts.push_back(vertices.size());
        for (const Vertex vertex : vertices)
          accounts.push_back(AccountView::parse_text(fmt::format("v{}", vertex)));
      },
      [&](ByteSpan block) {
        BlockReader reader(block);
        std::string& text = stored_blocks.emplace_back();
        reader.visit_cycles([&](unsigned, std::span<const uint32_t> indexes) {
          for (const uint32_t index : indexes) text += reader.get_accounts()[index].to_string();
        });
      });
  BlockBuilder blocks([&](std::span<CycleGraph> graphs) { return writer.write_blocks(graphs); },
                      /*queued_load_max=*/2);
  for (Vertex start = 0; const double load : {0.9, 0.4, 0.4, 0.4, 0.9, 0.9}) {
    CycleGraph graph;
    graph.add_self_loop(start++);
    blocks.add_graph(graph, load, /*pair_count=*/1);
    EXPECT_DOUBLE_EQ(blocks.estimate_cycle_count(), start);
  }
  blocks.flush_block();
  EXPECT_THAT(resolved_counts, testing::ElementsAre(4, 2));
  EXPECT_THAT(stored_blocks, testing::ElementsAre("v0", "v1v2", "v4", "v5", "v3"));
}

}  // namespace
}  // namespace roundtrip
