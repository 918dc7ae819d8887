// Several nodes in one process, on loopback sockets, each with a FaultyFileSystem.
#include "storage/blob_store.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <future>

#include "net/rpc.h"
#include "storage/blob_service.h"
#include "unit/storage/faulty_file_system.h"
#include "unit/storage/test_blobs.h"
#include "unit/support/throws_error.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kSmallBytes = 1000;
constexpr size_t kLargeBytes = 5 * kBlobPartBytesMax + 123;

struct TestNode {
  ~TestNode() { stop(); }

  void start(const BlobStoreOptions& options) {
    local.emplace(LocalStoreOptions{.directory = "/blobs", .reserve_bytes = 0}, disk);
    TransportOptions transport_options{.cluster_secret = "secret"};
    if (!address.empty()) transport_options.listen_address = parse_address(address);
    transport.emplace(transport_options);
    address = transport->get_address();
    store.emplace(*transport, *local, options);
  }
  // The stopped transport stays, and the node is unreachable.
  void stop() {
    transport->stop();
    disk.set_paused(false);
    store.reset();
    local.reset();
  }

  std::string address;
  FaultyFileSystem disk;
  std::optional<LocalStore> local;
  std::optional<Transport> transport;
  std::optional<BlobStore> store;
};

// By default nothing is hedged, so the holders do not depend on timing. Node 0 writes.
class BlobStoreTest : public testing::Test {
 protected:
  BlobStoreTest() {
    spdlog::set_level(spdlog::level::off);
    options.is_node_live = [this](const std::string& node) {
      return !is_node_1_suspected || node != nodes[1].address;
    };
    for (TestNode& node : nodes) node.start(options);
  }

  void restart(size_t index) {
    nodes[index].stop();
    nodes[index].disk.crash(CrashKind::kPowerLoss);
    nodes[index].start(options);
  }
  std::vector<std::string> get_addresses(const std::vector<size_t>& indexes) const {
    std::vector<std::string> addresses;
    for (const size_t index : indexes) addresses.push_back(nodes[index].address);
    return addresses;
  }
  BlobPlacement make_placement(const std::vector<size_t>& indexes) const {
    BlobPlacement placement;
    placement.set_copy_count(copy_count);
    placement.set_copy_count_min(2);
    for (const size_t index : indexes) {
      BlobPlacement::Candidate& candidate = *placement.add_candidates();
      candidate.set_address(nodes[index].address);
      candidate.set_failure_domain(failure_domains[index]);
      candidate.set_is_seed(index < seed_count);
    }
    return placement;
  }
  // Runs `inject_fault` when about half of the bytes are sent.
  BlobRef write_blob(
      size_t size, const std::vector<size_t>& placement, const std::function<void()>& inject_fault = [] {}) {
    const std::string name = std::to_string(++blob_count);
    const std::string contents = make_contents("job/a/" + name, size);
    const auto attempt = nodes[0].store->open_attempt("job/a", make_placement(placement));
    const auto writer = attempt->create_blob(name);
    writer->append(as_bytes(contents).first(size / 2));
    inject_fault();
    writer->append(as_bytes(contents).subspan(size / 2));
    return writer->finish();
  }
  // The copies must survive a power loss.
  void expect_holders(const BlobRef& blob, const std::vector<size_t>& indexes) {
    EXPECT_THAT(blob.replicas(), testing::UnorderedElementsAreArray(get_addresses(indexes)));
    for (const size_t index : indexes) {
      nodes[index].disk.crash(CrashKind::kPowerLoss);
      EXPECT_TRUE(has_intact_copy(*nodes[index].local, blob)) << "node " << index;
    }
  }
  bool is_readable(size_t index, const BlobRef& blob) {
    return as_text(nodes[index].store->read_blob(blob)) == make_contents(blob.id(), blob.size());
  }
  void flip_bit(size_t index, const BlobRef& blob, size_t offset) {
    nodes[index].disk.edit_file(get_file_path(blob.id()), [&](std::string& bytes) { bytes[offset] ^= 1; });
  }
  void wait_until_file_count(size_t index, size_t count) {
    while (nodes[index].disk.list_directory("/blobs").size() != count + 1) std::this_thread::sleep_for(1ms);
  }

  BlobStoreOptions options{.write_hedge_delay = 1h, .read_hedge_delay = 1h};
  uint32_t copy_count = 2;
  size_t seed_count = 0;
  std::array<uint32_t, 5> failure_domains = {0, 1, 2, 3, 4};
  std::atomic<bool> is_node_1_suspected = false;
  std::atomic<unsigned> blob_count = 0;
  std::array<TestNode, 5> nodes;
};

TEST_F(BlobStoreTest, WritesTwoCopiesThatEveryNodeReads) {
  for (const size_t size : {size_t{0}, kSmallBytes, kBlobPartBytesMax, 2 * kBlobPartBytesMax, kLargeBytes}) {
    const BlobRef blob = write_blob(size, {0, 1, 2});
    EXPECT_EQ(blob.checksum(), make_blob_ref(blob.id(), size).checksum());
    expect_holders(blob, {0, 1});
    for (size_t index = 0; index < nodes.size(); ++index) EXPECT_TRUE(is_readable(index, blob));
  }
  EXPECT_THAT(nodes[2].local->list_blobs(), IsEmpty());
}

TEST_F(BlobStoreTest, GivesATemporaryBlobOnlyTheMinimumOfCopies) {
  copy_count = 3;
  const auto attempt = nodes[0].store->open_attempt("job/a", make_placement({3, 1, 0, 2}));
  expect_holders(attempt->create_blob("x", BlobLifetime::kTemporary)->finish(), {3, 1});
  expect_holders(attempt->create_blob("y")->finish(), {3, 1, 0});
  EXPECT_THAT([&] { attempt->create_blob("../x"); }, throws_error(ErrorCode::kInvalidInput));
}

TEST_F(BlobStoreTest, FinishWaitsForTheSecondSync) {
  nodes[1].disk.pause_at_sync();
  auto blob = std::async(std::launch::async, [&] { return write_blob(kSmallBytes, {0, 1}); });
  nodes[1].disk.wait_until_blocked();
  EXPECT_EQ(blob.wait_for(50ms), std::future_status::timeout);
  nodes[1].disk.set_paused(false);
  expect_holders(blob.get(), {0, 1});
}

TEST_F(BlobStoreTest, NeverConfirmsOneCopy) {
  EXPECT_THAT([&] { write_blob(kLargeBytes, {0, 1}, [&] { nodes[1].stop(); }); },
              throws_error(ErrorCode::kUnavailable));
  EXPECT_THAT([&] { write_blob(kSmallBytes, {0, 1}); },
              throws_error(ErrorCode::kUnavailable, nodes[1].address));
  failure_domains[2] = failure_domains[0];
  EXPECT_THAT([&] { write_blob(kSmallBytes, {0, 2}); }, throws_error(ErrorCode::kUnavailable));
  EXPECT_THAT([&] { write_blob(kSmallBytes, {}); }, throws_error(ErrorCode::kUnavailable));
}

TEST_F(BlobStoreTest, FailsIfEveryHolderDiesInMidStream) {
  const auto stop_holders = [&] {
    nodes[1].stop();
    nodes[2].stop();
  };
  EXPECT_THAT([&] { write_blob(kLargeBytes, {1, 2, 3, 0}, stop_holders); },
              throws_error(ErrorCode::kUnavailable));
}

TEST_F(BlobStoreTest, ReplacesDeadHolder) {
  expect_holders(write_blob(kLargeBytes, {1, 2, 3}, [&] { nodes[1].stop(); }), {2, 3});
  expect_holders(write_blob(kLargeBytes, {1, 2, 0}), {2, 0});
  expect_holders(write_blob(kSmallBytes, {1, 2, 3}), {2, 3});
}

TEST_F(BlobStoreTest, RestartedHolderFetchesTheBlobIfThereIsNoSpare) {
  expect_holders(write_blob(kLargeBytes, {0, 1}, [&] { restart(1); }), {0, 1});
}

TEST_F(BlobStoreTest, SurvivesAFailureAtEveryWriteOfAHolder) {
  for (const size_t size : {kSmallBytes, 2 * kBlobPartBytesMax + 1}) {
    for (uint64_t write_count = 0;; ++write_count) {
      nodes[1].disk.stop_after_writes(write_count);
      const BlobRef blob = write_blob(size, {1, 2, 3});
      restart(1);
      restart(0);  // forgets that node 1 failed
      const bool has_failed = std::ranges::count(blob.replicas(), nodes[1].address) == 0;
      expect_holders(blob, {2, has_failed ? 3U : 1U});
      if (!has_failed) break;
    }
  }
}

TEST_F(BlobStoreTest, RewritesACopyWhoseSyncFailed) {
  for (const size_t size : {kSmallBytes, kLargeBytes}) {
    nodes[1].disk.fail_one_sync(0);
    expect_holders(write_blob(size, {0, 1}), {0, 1});
  }
}

TEST_F(BlobStoreTest, ReplacesFullHolder) {
  nodes[1].disk.set_capacity(kLargeBytes / 2);
  expect_holders(write_blob(kLargeBytes, {1, 0, 2}), {0, 2});
  EXPECT_THAT([&] { write_blob(kLargeBytes, {1, 0}); }, throws_error(ErrorCode::kDiskFull));
  wait_until_file_count(1, 0);
}

TEST_F(BlobStoreTest, ReplacesPausedHolderAfterTheHedgeDelay) {
  options.write_hedge_delay = 20ms;
  for (const size_t size : {kSmallBytes, kLargeBytes}) {
    restart(0);
    const BlobRef blob = write_blob(size, {1, 2, 3}, [&] { nodes[1].disk.set_paused(true); });
    expect_holders(blob, {2, 3});
    nodes[1].disk.set_paused(false);
  }
}

TEST_F(BlobStoreTest, HolderThatLostTheHedgeOfTheFirstPartIsASpare) {
  options.write_hedge_delay = 20ms;
  restart(0);
  nodes[2].disk.set_paused(true);
  const BlobRef blob = write_blob(kLargeBytes, {1, 2, 3}, [&] {
    nodes[2].disk.set_paused(false);
    nodes[1].disk.set_paused(true);
  });
  expect_holders(blob, {2, 3});
}

TEST_F(BlobStoreTest, HolderThatTrailsByOnePartContinuesIfTheFasterOneFails) {
  options.write_hedge_delay = 20ms;
  restart(0);
  const std::string contents = make_contents("job/a/x", kLargeBytes);
  const auto attempt = nodes[0].store->open_attempt("job/a", make_placement({1, 2, 3}));
  const auto writer = attempt->create_blob("x");
  nodes[1].disk.stop_after_writes(3);  // the file's creation and two parts
  nodes[2].disk.pause_after_writes(2);
  // Returns when the third part is in flight.
  writer->append(as_bytes(contents).first(3 * kBlobPartBytesMax + 1));
  nodes[2].disk.pause_after_writes(UINT64_MAX);
  nodes[2].disk.set_paused(false);
  writer->append(as_bytes(contents).subspan(3 * kBlobPartBytesMax + 1));
  expect_holders(writer->finish(), {2, 3});
}

TEST_F(BlobStoreTest, ReplacesPausedHolderOnTheLivenessHint) {
  nodes[1].disk.pause_at_sync();
  auto blob = std::async(std::launch::async, [&] { return write_blob(kLargeBytes, {1, 2, 3}); });
  nodes[1].disk.wait_until_blocked();
  is_node_1_suspected = true;
  expect_holders(blob.get(), {2, 3});
  expect_holders(write_blob(kSmallBytes, {1, 2, 3}), {2, 3});
  nodes[1].disk.set_paused(false);
  expect_holders(write_blob(kLargeBytes, {1, 2}), {1, 2});  // a wrong hint costs no availability
}

TEST_F(BlobStoreTest, ReplacesASlowThirdHolderWithinItsFailureDomain) {
  copy_count = 3;
  failure_domains = {0, 1, 2, 2, 1};
  for (const size_t size : {kSmallBytes, kLargeBytes}) {
    is_node_1_suspected = false;
    nodes[1].disk.pause_at_sync();
    auto blob = std::async(std::launch::async, [&] { return write_blob(size, {0, 1, 2, 3, 4}); });
    nodes[1].disk.wait_until_blocked();
    is_node_1_suspected = true;
    expect_holders(blob.get(), {0, 2, 4});
    nodes[1].disk.set_paused(false);
    restart(0);  // forgets that node 1 was slow
  }
}

TEST_F(BlobStoreTest, AwaitsASlowThirdHolderWithoutASpareUntilItIsDown) {
  copy_count = 3;
  options.write_hedge_delay = 1ms;
  restart(0);
  nodes[1].disk.pause_at_sync();
  auto blob = std::async(std::launch::async, [&] { return write_blob(kSmallBytes, {0, 1, 2}); });
  nodes[1].disk.wait_until_blocked();
  EXPECT_EQ(blob.wait_for(200ms), std::future_status::timeout);
  is_node_1_suspected = true;
  expect_holders(blob.get(), {0, 2});
  nodes[1].disk.set_paused(false);
}

TEST_F(BlobStoreTest, GoesWithoutTheThirdCopyOnlyIfNoCandidateCanTakeIt) {
  copy_count = 3;
  expect_holders(write_blob(kLargeBytes, {0, 1, 2, 3}, [&] { nodes[1].stop(); }), {0, 2, 3});
  for (const size_t size : {kSmallBytes, kLargeBytes}) expect_holders(write_blob(size, {0, 1, 2}), {0, 2});
}

TEST_F(BlobStoreTest, KeepsACopyOffTheSeedsWhileAWorkerCanTakeIt) {
  copy_count = seed_count = 3;
  expect_holders(write_blob(kLargeBytes, {0, 1, 3, 2, 4}, [&] { nodes[3].stop(); }), {0, 1, 4});
  expect_holders(write_blob(kSmallBytes, {0, 1, 3, 2, 4}), {0, 1, 4});
  nodes[4].stop();
  expect_holders(write_blob(kSmallBytes, {0, 1, 3, 2, 4}), {0, 1, 2});
}

TEST_F(BlobStoreTest, PausedHolderWithoutASpareTimesOut) {
  options.stall_timeout = 200ms;
  restart(0);
  nodes[1].disk.set_paused(true);
  EXPECT_THAT([&] { write_blob(kSmallBytes, {2, 1}); }, throws_error(ErrorCode::kUnavailable));
}

TEST_F(BlobStoreTest, AbortWakesABlockedWriter) {
  const auto attempt = nodes[0].store->open_attempt("job/a", make_placement({0, 1}));
  nodes[1].disk.set_paused(true);
  auto blob = std::async(std::launch::async, [&] { return attempt->create_blob("x")->finish(); });
  nodes[1].disk.wait_until_blocked();
  attempt->abort();
  EXPECT_THAT([&] { blob.get(); }, throws_error(ErrorCode::kAborted));
}

TEST_F(BlobStoreTest, FenceOnAHolderAbortsTheWriterAndLeavesNoFile) {
  const auto fence = [&] { nodes[1].local->fence_and_delete("job/a"); };
  EXPECT_THAT([&] { write_blob(kLargeBytes, {0, 1, 2}, fence); }, throws_error(ErrorCode::kAborted));
  wait_until_file_count(1, 0);
  EXPECT_THAT(nodes[1].local->list_blobs(), IsEmpty());
}

TEST_F(BlobStoreTest, FenceFreesTheUnfinishedCopyOfADeadWriter) {
  WriteBlobPartRequest request;
  request.set_blob_id("job/a/x");
  nodes[0].transport->call(nodes[1].address, kWriteBlobPart, encode_message(request, Buffer(100, 0)));
  EXPECT_EQ(nodes[1].local->get_status().stored_bytes, 100);
  nodes[1].store->fence_and_delete("job");
  EXPECT_THAT(nodes[1].disk.list_directory("/blobs"), ElementsAre("lock"));
}

TEST_F(BlobStoreTest, EndOfAnAttemptFreesOnlyItsUnfinishedCopies) {
  const BlobRef finished = make_blob_ref("job/a/finished", 100);
  for (const char* id : {"job/a/x", "job/ab/x", "job/a/finished"}) {
    WriteBlobPartRequest request;
    request.set_blob_id(id);
    request.set_is_last(id == finished.id());
    request.set_checksum(finished.checksum());
    nodes[0].transport->call(nodes[1].address, kWriteBlobPart,
                             encode_message(request, Buffer(as_bytes(make_contents(id, 100)))));
  }
  BlobStore& store = *nodes[1].store;
  EXPECT_THAT(store.list_idle_attempts(std::chrono::hours(1)), IsEmpty());
  EXPECT_THAT(store.list_idle_attempts({}), ElementsAre("a", "ab"));
  store.discard_attempt_uploads("a");
  wait_until([&] { return nodes[1].local->get_status().stored_bytes == 200; });
  EXPECT_THAT(store.list_idle_attempts({}), ElementsAre("ab"));
  EXPECT_TRUE(has_intact_copy(*nodes[1].local, finished));
}

// A repaired blob has the ID of an attempt that has ended.
TEST_F(BlobStoreTest, StalledRepairIsNoIdleUpload) {
  const BlobRef blob = write_blob(kLargeBytes, {0, 1});
  BlobStore& store = *nodes[2].store;
  nodes[2].disk.pause_at_sync();
  auto repair = std::async(std::launch::async, [&] { store.copy_blob(blob); });
  nodes[2].disk.wait_until_blocked();
  EXPECT_THAT(store.list_idle_attempts({}), IsEmpty());
  nodes[2].disk.set_paused(false);
  repair.get();
  EXPECT_TRUE(has_intact_copy(*nodes[2].local, blob));
}

TEST_F(BlobStoreTest, RepeatedPartsAreHarmless) {
  const BlobRef blob = make_blob_ref("job/a/x", 200);
  const std::string contents = make_contents(blob.id(), 200);
  for (const size_t offset : {0, 0, 100, 100}) {
    WriteBlobPartRequest request;
    request.set_blob_id(blob.id());
    request.set_offset(offset);
    request.set_is_last(offset == 100);
    request.set_checksum(blob.checksum());
    nodes[0].transport->call(nodes[1].address, kWriteBlobPart,
                             encode_message(request, Buffer(as_bytes(contents).subspan(offset, 100))));
  }
  EXPECT_TRUE(has_intact_copy(*nodes[1].local, blob));
}

TEST_F(BlobStoreTest, ManyWritersWaitForAFullWriteQueue) {
  nodes[1].disk.set_paused(true);
  std::vector<std::future<BlobRef>> blobs;
  for (int index = 0; index < 32; ++index) {
    blobs.push_back(std::async(std::launch::async, [&] { return write_blob(kBlobPartBytesMax, {1, 2}); }));
  }
  while (nodes[2].local->get_status().blob_count < blobs.size()) std::this_thread::sleep_for(1ms);
  nodes[1].disk.set_paused(false);
  for (auto& blob : blobs) EXPECT_TRUE(has_intact_copy(*nodes[1].local, blob.get()));
}

TEST_F(BlobStoreTest, ReadFailsOverAndNamesAnUnreachableBlob) {
  std::vector<BlobRef> blobs;
  for (int index = 0; index < 4; ++index) blobs.push_back(write_blob(kLargeBytes, {1, 2}));
  nodes[1].stop();
  for (const BlobRef& blob : blobs) EXPECT_TRUE(is_readable(0, blob));
  nodes[2].local->delete_blob(blobs[0].id());
  EXPECT_THAT([&] { is_readable(0, blobs[0]); }, throws_error(ErrorCode::kUnavailable, blobs[0].id()));
  blobs[1].clear_replicas();
  EXPECT_THAT([&] { is_readable(0, blobs[1]); }, throws_error(ErrorCode::kUnavailable));
}

TEST_F(BlobStoreTest, ReadIsHedgedPastAPausedReplica) {
  const BlobRef blob = write_blob(kSmallBytes, {1, 2});
  options.read_hedge_delay = 5ms;
  for (const size_t paused : {1, 2}) {
    restart(0);
    nodes[paused].disk.set_paused(true);
    EXPECT_TRUE(is_readable(0, blob));
    nodes[paused].disk.set_paused(false);
  }
}

TEST_F(BlobStoreTest, ReadIsHedgedPastTheNodesOwnHungDisk) {
  options.read_hedge_delay = 5ms;
  for (const size_t size : {kSmallBytes, kLargeBytes}) {
    const BlobRef blob = write_blob(size, {0, 1});
    restart(0);
    nodes[0].disk.set_paused(true);
    auto read = std::async(std::launch::async, [&] { return is_readable(0, blob); });
    EXPECT_EQ(read.wait_for(60s), std::future_status::ready);
    nodes[0].disk.set_paused(false);
    EXPECT_TRUE(read.get());
  }
}

TEST_F(BlobStoreTest, ReadOfAnAttemptIsHedgedPastTheNodesOwnHungDisk) {
  options.read_hedge_delay = 5ms;
  const BlobRef blob = write_blob(kLargeBytes, {0, 1});
  restart(0);
  const auto attempt = nodes[0].store->open_attempt("job/b", make_placement({0, 1}));
  nodes[0].disk.set_paused(true);
  auto read = std::async(std::launch::async, [&] { return attempt->read_blob(blob); });
  EXPECT_EQ(read.wait_for(60s), std::future_status::ready);
  nodes[0].disk.set_paused(false);
  EXPECT_EQ(as_text(read.get()), make_contents(blob.id(), blob.size()));
}

TEST_F(BlobStoreTest, ReportsAFaultWhileHungReadsHoldAllThreads) {
  BlobRef blob = write_blob(kSmallBytes, {0, 1});
  blob.clear_replicas();
  blob.add_replicas(nodes[0].address);
  options.stall_timeout = 10ms;
  options.read_thread_count_max = 1;
  restart(0);
  EXPECT_EQ(nodes[0].store->get_read_fault(), "");
  nodes[0].disk.set_paused(true);
  auto read = std::async(std::launch::async, [&] { return is_readable(2, blob); });
  while (nodes[0].store->get_read_fault().empty() && read.wait_for(1ms) != std::future_status::ready)
    continue;
  EXPECT_THAT(nodes[0].store->get_read_fault(), testing::HasSubstr("hangs"));
  nodes[0].disk.set_paused(false);
  EXPECT_TRUE(read.get());
  while (!nodes[0].store->get_read_fault().empty()) std::this_thread::sleep_for(1ms);
}

TEST_F(BlobStoreTest, ReadOfTheOnlyCopyFromAHungDiskTimesOut) {
  BlobRef blob = write_blob(kSmallBytes, {0, 1});
  blob.clear_replicas();
  options.stall_timeout = 50ms;
  restart(0);
  nodes[0].disk.set_paused(true);
  EXPECT_THAT([&] { is_readable(0, blob); }, throws_error(ErrorCode::kUnavailable, "timed out"));
}

TEST_F(BlobStoreTest, ReadsManyRangesOfSeveralBlobs) {
  const std::array blobs{write_blob(kLargeBytes, {1, 2}), write_blob(kLargeBytes, {0, 3})};
  const std::array contents{make_contents(blobs[0].id(), kLargeBytes),
                            make_contents(blobs[1].id(), kLargeBytes)};
  std::vector<Buffer> outputs(300);
  std::vector<RangeRead> reads;
  for (size_t index = 0; index < outputs.size(); ++index) {
    outputs[index].resize(index * 100);
    reads.push_back({&blobs[index % 2], index * 9973, outputs[index]});
  }
  nodes[0].store->read_ranges(reads);
  for (size_t index = 0; index < outputs.size(); ++index) {
    EXPECT_TRUE(as_text(outputs[index]) == contents[index % 2].substr(index * 9973, index * 100)) << index;
  }
}

TEST_F(BlobStoreTest, RepairsFromCopiesThatAreCorruptInDifferentChunks) {
  const BlobRef blob = write_blob(kLargeBytes, {0, 1});
  flip_bit(0, blob, 10);
  flip_bit(1, blob, 10 + kChunkBytes);
  EXPECT_TRUE(is_readable(2, blob));
  for (const size_t index : {0, 1}) {
    EXPECT_THAT(nodes[index].local->list_blobs(), IsEmpty());
    nodes[index].store->copy_blob(blob);
  }
  expect_holders(blob, {0, 1});
}

TEST_F(BlobStoreTest, ReadsFromCopiesThatHaveReadErrorsInDifferentChunks) {
  const BlobRef blob = write_blob(kLargeBytes, {0, 1});
  for (const size_t index : {0, 1})
    nodes[index].disk.set_unreadable_offset(get_file_path(blob.id()), index * kChunkBytes);
  for (const size_t index : {0, 2}) EXPECT_TRUE(is_readable(index, blob));
}

TEST_F(BlobStoreTest, ChunkThatIsCorruptEverywhereFailsTheReadAndTheRepair) {
  const BlobRef blob = write_blob(kLargeBytes, {0, 1});
  for (const size_t index : {0, 1}) flip_bit(index, blob, kLargeBytes - 1);
  EXPECT_THAT([&] { is_readable(0, blob); }, throws_error(ErrorCode::kUnavailable, "checksum mismatch"));
  EXPECT_THAT([&] { nodes[2].store->copy_blob(blob); }, throws_error(ErrorCode::kUnavailable));
  EXPECT_THAT(nodes[2].disk.list_directory("/blobs"), ElementsAre("lock"));
}

TEST_F(BlobStoreTest, AnUnsyncedCopyServesReadsButIsListedAndConfirmedOnlyAfterItsSync) {
  nodes[1].disk.pause_at_sync();
  const Buffer bytes(kLargeBytes, 7);
  const auto attempt = nodes[0].store->open_attempt("job/attempt", make_placement({0, 1}));
  const auto writer = attempt->create_blob("piece");
  writer->defer_sync();
  writer->append(bytes);
  BlobRef blob = writer->finish();
  blob.set_replicas(0, nodes[1].address);
  EXPECT_TRUE(std::ranges::equal(nodes[2].store->read_blob(blob), bytes));
  EXPECT_THAT(nodes[1].local->list_blobs(), IsEmpty());

  auto confirmation = std::async(std::launch::async, [&] { nodes[1].store->copy_blob(blob); });
  EXPECT_EQ(confirmation.wait_for(50ms), std::future_status::timeout);
  nodes[1].disk.set_paused(false);
  confirmation.get();
  restart(1);
  EXPECT_TRUE(nodes[1].local->verify_copy(blob.id()));
}

TEST_F(BlobStoreTest, AWriteBehindBlobHasReplicasOnlyAfterEveryCopyIsSynced) {
  for (const size_t size : {kSmallBytes, kLargeBytes}) {
    nodes[1].disk.pause_at_sync();
    const std::string name = std::to_string(size);
    const auto attempt = nodes[0].store->open_attempt("job/a", make_placement({0, 1}));
    attempt->enable_write_behind();
    const auto writer = attempt->create_blob(name);
    writer->append(as_bytes(make_contents("job/a/" + name, size)));
    EXPECT_THAT(writer->finish().replicas(), IsEmpty());
    EXPECT_THAT(attempt->list_write_behind_sizes(), ElementsAre(size));
    EXPECT_FALSE(attempt->try_sync_blobs(50ms));
    nodes[1].disk.wait_until_blocked();
    nodes[1].disk.set_paused(false);
    expect_holders(attempt->sync_blobs().at(0), {0, 1});
  }
}

TEST_F(BlobStoreTest, AWriteBehindBlobReplacesAHolderWhoseSyncFails) {
  nodes[1].disk.fail_one_sync(0);
  const auto attempt = nodes[0].store->open_attempt("job/a", make_placement({0, 1, 2}));
  attempt->enable_write_behind();
  const auto writer = attempt->create_blob("segment");
  writer->append(as_bytes(make_contents("job/a/segment", kLargeBytes)));
  writer->finish();
  expect_holders(attempt->sync_blobs().at(0), {0, 2});
}

TEST_F(BlobStoreTest, ConfirmingACopyWhoseSyncFailedFetchesItAgain) {
  nodes[1].disk.fail_one_sync(0);
  const auto attempt = nodes[0].store->open_attempt("job/attempt", make_placement({0, 1}));
  const auto writer = attempt->create_blob("piece");
  writer->defer_sync();
  writer->append(Buffer(kLargeBytes, 7));
  const BlobRef blob = writer->finish();
  nodes[1].store->copy_blob(blob);
  restart(1);
  EXPECT_TRUE(nodes[1].local->verify_copy(blob.id()));
}

}  // namespace
}  // namespace roundtrip
