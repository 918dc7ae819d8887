#include "cluster/node/partition_server.h"

#include <gtest/gtest.h>

#include "graph/graph_piece.h"
#include "unit/support/memory_blobs.h"

namespace roundtrip {
namespace {

// A new coordinator may run a task of the same run again, after the nodes have loaded its uncommitted piece.
TEST(PartitionServerTest, ReloadsAPartitionWhosePieceHasAnotherBlobId) {
  Transport transport{TransportOptions()};
  MemoryBlobs blobs;
  ComputePool pool(1);
  MemoryBudget memory(1 << 20);
  PartitionServer server(transport, blobs, pool, memory, /*thread_count=*/1);
  LoadPartitionsCommand command;
  command.mutable_routes()->set_graph_id("job/run");
  GraphLayout& layout = *command.mutable_layout();
  layout.set_vertex_count(1);
  layout.set_partition_count(1);
  layout.set_piece_count(1);
  AccountList accounts;
  accounts.push_back(AccountView::from_integer(7));
  BlobRef& blob = *command.add_pieces()->mutable_blob();
  for (uint64_t epoch = 1; epoch <= 2; ++epoch) {
    const std::unique_ptr<BlobWriter> writer = blobs.create_blob(std::to_string(epoch));
    write_piece(
        layout, 0, accounts, [](Direction, uint32_t, Array<Vertex>& neighbors) { neighbors.push_back(0); },
        *writer);
    blob = writer->finish();
    server.load_partitions(command, {epoch, 1});
    EXPECT_TRUE(server.find_piece_writer(blob.id())) << blob.id();
  }
  transport.stop();
}

}  // namespace
}  // namespace roundtrip
