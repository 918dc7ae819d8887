#include "cluster/node/partitions/partition_server.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <future>

#include "base/bytes.h"
#include "base/scope_exit.h"
#include "cluster/control_methods.h"
#include "graph/graph_piece.h"
#include "net/frame.h"
#include "net/handshake.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/tcp_proxy.h"

namespace roundtrip {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMemoryBytes = 1 << 20;
constexpr const char* kGraphId = "job/run";

// The graph has one vertex, with a self-loop.
LoadPartitionsCommand create_load_command(MemoryBlobs& blobs, const std::string& blob_name) {
  LoadPartitionsCommand command;
  command.mutable_routes()->set_graph_id(kGraphId);
  GraphLayout& layout = *command.mutable_layout();
  layout.set_vertex_count(1);
  layout.set_partition_count(1);
  layout.set_piece_count(1);
  AccountList accounts;
  accounts.push_back(AccountView::from_integer(7));
  const std::unique_ptr<BlobWriter> writer = blobs.create_blob(blob_name);
  write_piece(
      layout, 0, accounts, [](Direction, uint32_t, Array<Vertex>& neighbors) { neighbors.push_back(0); },
      *writer);
  *command.add_pieces()->mutable_blob() = writer->finish();
  return command;
}

OutgoingMessage create_query(uint32_t partition_index, size_t body_bytes) {
  PartitionQueryHeader header;
  header.set_graph_id(kGraphId);
  header.set_partition_index(partition_index);
  return encode_message(header, Buffer(body_bytes, 0));
}

// A new coordinator may run a task of the same run again, after the nodes have loaded its uncommitted piece.
TEST(PartitionServerTest, ReloadsAPartitionWhosePieceHasAnotherBlobId) {
  Transport transport{TransportOptions()};
  MemoryBlobs blobs;
  ComputePool pool(1);
  MemoryBudget memory(kMemoryBytes);
  PartitionServer server(transport, blobs, pool, memory, /*thread_count=*/1);
  for (uint64_t epoch = 1; epoch <= 2; ++epoch) {
    const LoadPartitionsCommand command = create_load_command(blobs, std::to_string(epoch));
    server.load_partitions(command, {epoch, 1});
    EXPECT_TRUE(server.find_piece_writer(command.pieces(0).blob().id())) << epoch;
  }
  transport.stop();
}

TEST(PartitionServerTest, QueuedQueriesFitTheMemory) {
  constexpr size_t kQueryBytes = kMemoryBytes / 4;
  constexpr size_t kQueryCount = 8;
  Transport transport({.silence_timeout = 1h});
  MemoryBlobs blobs;
  std::optional<ComputePool> pool(std::in_place, 1);
  MemoryBudget memory(kMemoryBytes);
  PartitionServer server(transport, blobs, *pool, memory, /*thread_count=*/1);
  server.load_partitions(create_load_command(blobs, "piece"), {1, 1});
  std::promise<void> unblock_pool;
  pool->submit_job([unblocked = unblock_pool.get_future().share()] { unblocked.wait(); }, /*cost=*/0);

  std::atomic<size_t> queued_bytes = kQueryCount * kQueryBytes;
  for (size_t index = 0; index < kQueryCount; ++index) {
    transport.start_call(transport.get_address(), kPartitionQueryMethod, create_query(0, kQueryBytes),
                         {.timeout = 1h}, [&](const CallResult&) { queued_bytes -= kQueryBytes; });
  }
  // The server refuses a query for partition 1 after it has queued or refused the connection's earlier ones.
  EXPECT_THROW(
      transport.call(transport.get_address(), kPartitionQueryMethod, create_query(1, 0), {.timeout = 1min}),
      Error);
  EXPECT_EQ(queued_bytes.load(), kQueryBytes) << "only the first query may exceed the limit";

  transport.stop();
  server.stop();
  unblock_pool.set_value();
  pool.reset();
}

// Returns false if the peer has not taken all `bytes` within the socket's timeout.
bool try_send_bytes(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size <= 0) return false;
    bytes.remove_prefix(size);
  }
  return true;
}

// Returns a socket with a small send buffer that has completed the handshake with `server`.
int connect_worker(const Transport& server) {
  const int descriptor = connect_to_loopback(server.get_listen_port());
  const int buffer_bytes = 64 << 10;
  setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof(buffer_bytes));
  const timeval timeout{.tv_sec = 60};
  setsockopt(descriptor, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
  const HandshakeIdentity identity{.own_address = "127.0.0.1:1"};
  Handshake handshake(identity, server.get_address());
  const auto send_message = [&](std::string message) {
    EXPECT_TRUE(
        try_send_bytes(descriptor, OutgoingFrame({FrameKind::kHandshake}, {std::move(message)}).prefix));
  };
  FrameDecoder decoder([&](const FrameHeader&, const Message& message) {
    send_message(handshake.accept_message(message.header).value_or(""));
  });
  send_message(handshake.start());
  while (!handshake.is_complete()) {
    const ssize_t size = recv(descriptor, decoder.get_target().data(), decoder.get_target().size(), 0);
    check_invariant(size > 0, "the server answers the greeting");
    decoder.commit_bytes(size);
  }
  return descriptor;
}

// An expected failure; see docs/known-issues.md. The sockets' buffers take less than half of a query.
TEST(PartitionServerTest, KnownIssuePartlyReceivedQueriesExceedTheMemory) {
  constexpr size_t kWorkerCount = 100;
  Transport transport({.silence_timeout = 1h});
  MemoryBlobs blobs;
  ComputePool pool(1);
  MemoryBudget memory(kMemoryBytes);
  PartitionServer server(transport, blobs, pool, memory, /*thread_count=*/1);
  server.load_partitions(create_load_command(blobs, "piece"), {1, 1});
  std::vector<int> descriptors;
  const ScopeExit close_sockets([&] {
    transport.stop();
    std::ranges::for_each(descriptors, close);
  });

  const OutgoingFrame frame({.kind = FrameKind::kRequest, .method_id = kPartitionQueryMethod.id},
                            create_query(0, kMemoryBytes));
  // The last byte of each query is still in transit.
  const std::string bytes = frame.prefix + std::string(kMemoryBytes - 1, '\0');
  size_t accepted_query_count = 0;
  while (accepted_query_count < kWorkerCount &&
         try_send_bytes(descriptors.emplace_back(connect_worker(transport)), bytes))
    ++accepted_query_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(accepted_query_count, kWorkerCount), "accepted_query_count");
}

}  // namespace
}  // namespace roundtrip
