#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "base/hash.h"
#include "exchange/all_to_all.h"
#include "exchange/list_exchange.h"
#include "unit/support/error_code.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/worker_group.h"

namespace roundtrip {
namespace {

WorkerGroupTotals run_group(const WorkerGroupOptions& options,
                            const std::function<void(Exchange&)>& program) {
  MemoryBlobs blobs;
  return run_worker_group(options, blobs, [&](WorkerContext& context) { program(context.exchange); });
}

std::optional<ErrorCode> get_group_error(const WorkerGroupOptions& options,
                                         const std::function<void(Exchange&)>& program) {
  return catch_error_code([&] { run_group(options, program); });
}

// Most pairs exchange nothing, some a few records, and a few several batches.
uint32_t get_record_count(uint32_t round, uint32_t sender, uint32_t destination, uint32_t channel) {
  const uint64_t hash = mix_bits(mix_bits(round * 4 + channel) + (uint64_t{sender} << 32 | destination));
  if (sender < 2 && (destination < 3 || destination == 14)) return 3000;
  return hash % 4 == 0 ? hash / 4 % 20 : 0;
}

class GroupSizeTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Exchange, GroupSizeTest, testing::Values(1, 2, 3, 16, 17, 25, 33, 34, 200));

TEST_P(GroupSizeTest, RoundsDeliverEveryRecordOnceInOrder) {
  static constexpr uint32_t kChannelCount = 3;
  const uint32_t worker_count = GetParam();
  run_group({.worker_count = worker_count, .buffer_bytes = 16384}, [&](Exchange& exchange) {
    const uint32_t self = exchange.get_worker_index();
    for (uint32_t round_index = 0; round_index < 4; ++round_index) {
      if (self % 2 == 0) exchange.select_routes(0);
      std::vector<uint32_t> received_counts(worker_count * kChannelCount);
      std::vector<BatchHandler> handlers;
      for (uint32_t channel = 0; channel < kChannelCount; ++channel) {
        handlers.emplace_back([&, channel](uint32_t sender, ByteSpan batch) {
          for (ByteReader reader(batch); !reader.is_at_end();) {
            ASSERT_EQ(reader.read_varint(), received_counts[sender * kChannelCount + channel]++);
            ASSERT_EQ(reader.read_varint(), round_index);
          }
        });
      }
      Round round(exchange, handlers);
      for (uint32_t slot = 0; slot < worker_count * kChannelCount; ++slot) {
        const uint32_t peer = slot / kChannelCount, channel = slot % kChannelCount;
        for (uint32_t i = 0; i < get_record_count(round_index, self, peer, channel); ++i) {
          uint8_t* target = round.reserve(peer, 2 * kVarintBytesMax, channel);
          round.commit(peer, write_varint(write_varint(target, i), round_index), channel);
        }
      }
      EXPECT_EQ(round.finish(self + round_index), worker_count * (worker_count - 1 + 2 * round_index) / 2);
      for (uint32_t slot = 0; slot < worker_count * kChannelCount; ++slot) {
        EXPECT_EQ(received_counts[slot],
                  get_record_count(round_index, slot / kChannelCount, self, slot % kChannelCount));
      }
    }
  });
}

TEST_P(GroupSizeTest, ListsKeepEveryRunThroughSpillsAndBothEndsOfARound) {
  const uint32_t worker_count = GetParam();
  constexpr uint32_t kRoundCount = 5;
  MemoryBlobs blobs;
  const auto run_worker = [&](WorkerContext& context) {
    const uint32_t self = context.exchange.get_worker_index();
    ListExchange lists(context, /*memory_bytes=*/8 * worker_count, /*chunk_size=*/7);
    const ListId list = lists.open_lists(2) + 1;
    lists.close_lists(list - 1, 1);
    for (uint32_t round_index = 0; round_index < kRoundCount; ++round_index) {
      lists.start_round();
      const Array<uint32_t> keys(3, self * kRoundCount + round_index);
      for (uint32_t slot = 0; slot < 2 * worker_count; ++slot)
        lists.send_keys(slot / 2, list - slot % 2, keys);
      EXPECT_EQ(lists.finish_round(1, /*is_dense=*/round_index % 3 > 0), worker_count);
    }
    for (const bool is_kept : {true, false}) {
      std::vector<uint32_t> counts(worker_count * kRoundCount);
      lists.visit_list(list, is_kept, [&](const DecodedRuns& decoded_runs) {
        for (const uint32_t key : decoded_runs.keys) ++counts.at(key);
        for (const auto& [sender, end] : decoded_runs.runs)
          EXPECT_EQ(decoded_runs.keys[end - 1] / kRoundCount, sender);
      });
      EXPECT_EQ(counts, std::vector<uint32_t>(counts.size(), 3));
    }
    EXPECT_EQ(lists.get_key_count(list), 0);
  };
  EXPECT_GT(run_worker_group({.worker_count = worker_count}, blobs, run_worker).spilled_bytes, 0);
}

TEST_P(GroupSizeTest, ReducesShortAndLongVectors) {
  const uint64_t worker_count = GetParam();
  run_group({.worker_count = GetParam()}, [&](Exchange& exchange) {
    const uint64_t self = exchange.get_worker_index();
    EXPECT_EQ(exchange.reduce_all(UINT64_MAX - self, Reduction::kMin), UINT64_MAX - (worker_count - 1));
    EXPECT_EQ(exchange.reduce_all(self, Reduction::kMax), worker_count - 1);
    for (const size_t size : {0, 3, 1000, 17000}) {
      std::vector<uint64_t> values(size), expected(size);
      std::iota(values.begin(), values.end(), self);
      for (size_t i = 0; i < size; ++i) expected[i] = worker_count * (worker_count - 1 + 2 * i) / 2;
      exchange.reduce_all(values, Reduction::kSum);
      EXPECT_EQ(values, expected);
    }
  });
}

TEST_P(GroupSizeTest, GathersByWorkerIndex) {
  run_group({.worker_count = GetParam()}, [](Exchange& exchange) {
    const auto make_value = [](uint32_t index) { return std::string(index % 5, static_cast<char>(index)); };
    const std::vector<Buffer> values = exchange.gather_all(as_bytes(make_value(exchange.get_worker_index())));
    ASSERT_EQ(values.size(), exchange.get_worker_count());
    for (uint32_t index = 0; index < values.size(); ++index)
      EXPECT_EQ(as_text(values[index]), make_value(index));
  });
}

TEST(Exchange, CarriesRecordsLargerThanTheBudget) {
  static constexpr size_t kRecordBytes = 100000;
  run_group({.worker_count = 3, .buffer_bytes = 16384}, [](Exchange& exchange) {
    size_t byte_sum = 0;
    Round round(exchange, {[&](uint32_t, ByteSpan batch) {
                  byte_sum = std::accumulate(batch.begin(), batch.end(), byte_sum);
                }});
    for (uint32_t i = 0; i < 12; ++i) {
      round.send(i % 3, uint8_t{1});
      round.commit(i % 3, std::fill_n(round.reserve(i % 3, kRecordBytes), kRecordBytes, 1));
    }
    round.finish();
    EXPECT_EQ(byte_sum, 12 * (kRecordBytes + 1));
  });
}

TEST(Exchange, ReducesWhileAPeerWaitsForCredit) {
  run_group({.worker_count = 2, .buffer_bytes = 16384}, [](Exchange& exchange) {
    const uint32_t self = exchange.get_worker_index();
    uint64_t record_count = 0;
    Round round(exchange, {handle_records<uint64_t>([&](uint64_t) { ++record_count; })});
    for (uint64_t i = 0; i < self * 10000; ++i) round.send(0, i);
    EXPECT_EQ(exchange.reduce_all(1, Reduction::kSum), 2);
    round.finish();
    EXPECT_EQ(record_count, (1 - self) * 10000);
  });
}

TEST(Exchange, SlowConsumerBoundsTheBytesInFlight) {
  static constexpr size_t kBufferBytes = 256 << 10;
  static constexpr uint64_t kRecordCount = 50000;
  std::atomic<size_t> in_flight_bytes = 0;
  const auto count_bytes = [&](Packet packet, const PacketSender& deliver) {
    EXPECT_LE(in_flight_bytes += packet.body.size(), kBufferBytes / 3);
    deliver(std::move(packet));
  };
  const WorkerGroupTotals totals =
      run_group({.worker_count = 8, .buffer_bytes = kBufferBytes, .intercept_packet = count_bytes},
                [&](Exchange& exchange) {
                  Round round(exchange, {[&](uint32_t, ByteSpan batch) {
                                std::this_thread::sleep_for(std::chrono::microseconds(100));
                                in_flight_bytes -= batch.size();
                              }});
                  for (uint64_t i = 0; exchange.get_worker_index() > 0 && i < kRecordCount; ++i)
                    round.send(0, i);
                  round.finish();
                });
  EXPECT_EQ(totals.packet_bytes, 7 * kRecordCount * sizeof(uint64_t));
}

TEST(Exchange, SparseAllToAllRoundOfALargeGroupUsesFewLinks) {
  static constexpr uint32_t kWorkerCount = 196, kLinksPerWorker = 2 * (14 - 1), kRoundCount = 5;
  std::vector<std::set<uint32_t>> peers(kWorkerCount);
  const auto record_peer = [&](Packet packet, const PacketSender& deliver) {
    peers[packet.header.sender].insert(packet.header.destination);
    deliver(std::move(packet));
  };
  const WorkerGroupTotals totals =
      run_group({.worker_count = kWorkerCount, .intercept_packet = record_peer}, [](Exchange& exchange) {
        exchange.open_links();
        for (uint32_t i = 0; i < kRoundCount; ++i) {
          uint32_t record_count = 0;
          Round round(exchange, {handle_records<uint32_t>([&](uint32_t) { ++record_count; })});
          for (uint32_t peer = 0; peer < kWorkerCount; ++peer) round.send(peer, i);
          round.finish();
          EXPECT_EQ(record_count, kWorkerCount);
        }
      });
  for (const std::set<uint32_t>& used : peers) EXPECT_EQ(used.size(), kLinksPerWorker);
  // On each link the opening probe, one packet per round, and at most one probe after each of those.
  EXPECT_LE(totals.packet_count, kWorkerCount * kLinksPerWorker * (1 + 2 * kRoundCount));
}

// Workers 0 and 24 are not neighbors in the grid, so nothing else travels between them.
TEST(Exchange, CompleteRoundsNeedNeitherCreditReportsNorProbes) {
  constexpr uint32_t kWorkerCount = 25;
  constexpr size_t kWindowBytes = 256 << 10;
  std::atomic<size_t> credit_count = 0;
  const auto count_packet = [&](Packet packet, const PacketSender& deliver) {
    const PacketHeader& header = packet.header;
    credit_count += header.kind == PacketKind::kCredit &&
                    header.sender + header.destination == kWorkerCount - 1 &&
                    header.sender * header.destination == 0;
    deliver(std::move(packet));
  };
  size_t received_bytes = 0;
  run_group({.worker_count = kWorkerCount,
             .buffer_bytes = 3 * kWorkerCount * kWindowBytes,
             .probe_delay = std::chrono::hours(1),
             .intercept_packet = count_packet},
            [&](Exchange& exchange) {
              exchange.delay_credit_reports();
              for (unsigned round_index = 0; round_index < 10; ++round_index) {
                Round round(exchange, {[&](uint32_t, ByteSpan batch) { received_bytes += batch.size(); }});
                if (exchange.get_worker_index() == 0 && round_index % 2 == 0)
                  send_bytes(round, kWorkerCount - 1, Buffer(kWindowBytes * 3 / 4, 0));
                round.finish();
              }
            });
  EXPECT_EQ(received_bytes, 5 * kWindowBytes * 3 / 4);
  EXPECT_EQ(credit_count, 0);
}

TEST(Exchange, ForwardsBatchesInSparseOrVeryLargeGroups) {
  EXPECT_FALSE(should_forward_batches(16, 16, 0));
  EXPECT_TRUE(should_forward_batches(400, 400, 300'000'000));
  EXPECT_FALSE(should_forward_batches(400, 400, 38'000'000'000));
  EXPECT_TRUE(should_forward_batches(1000, 1000, 38'000'000'000));
}

TEST(Exchange, ForwardsTheTrafficOfAHubOverTheLinksOfTheGrid) {
  static constexpr uint32_t kWorkerCount = 23, kHub = 21, kRecordCount = 5000;
  std::vector<std::set<uint32_t>> neighbors(kWorkerCount);
  for (uint32_t index = 0; index < kWorkerCount; ++index) {
    const Grid grid(index, kWorkerCount);
    for (const auto& peers : {grid.list_relays(), grid.list_column_members()})
      neighbors[index].insert(peers.begin(), peers.end());
  }
  static thread_local uint32_t self;
  const auto check_link = [&](Packet packet, const PacketSender& deliver) {
    EXPECT_TRUE(neighbors[self].contains(packet.header.destination));
    deliver(std::move(packet));
  };
  run_group({.worker_count = kWorkerCount, .buffer_bytes = 16384, .intercept_packet = check_link},
            [](Exchange& exchange) {
              self = exchange.get_worker_index();
              exchange.select_routes(2 * kWorkerCount * kRecordCount);
              std::vector<uint32_t> counts(kWorkerCount);
              Round round(exchange, {[&](uint32_t sender, ByteSpan batch) {
                            for (ByteReader reader(batch); !reader.is_at_end();)
                              ASSERT_EQ(reader.read_value<uint32_t>(), counts[sender]++);
                          }});
              for (uint32_t i = 0; i < kRecordCount * kWorkerCount; ++i) {
                if (self == kHub || i % kWorkerCount == kHub) round.send(i % kWorkerCount, i / kWorkerCount);
              }
              round.finish();
              for (uint32_t sender = 0; sender < kWorkerCount; ++sender)
                EXPECT_EQ(counts[sender], self == kHub || sender == kHub ? kRecordCount : 0);
              exchange.reduce_all(0, Reduction::kSum);
            });
}

struct DeliveryFault {
  uint32_t worker_count;
  uint32_t sequence;  // of the affected packet from worker 2 to worker 1, which sends three batches
  uint32_t delivery_count;
};

TEST(Exchange, DroppedOrDuplicatedBatchAborts) {
  // Too many to be relayed. In the larger group, packet 3 is the first hop of the grid.
  static constexpr uint32_t kRecordsPerBatch = 30000;
  for (const DeliveryFault fault : std::initializer_list<DeliveryFault>{{3, 0, 0},
                                                                        {3, 2, 0},
                                                                        {3, 0, 2},
                                                                        {3, 2, 2},
                                                                        {40, 0, 0},
                                                                        {40, 2, 0},
                                                                        {40, 0, 2},
                                                                        {40, 2, 2},
                                                                        {40, 3, 0},
                                                                        {40, 3, 2}}) {
    const auto inject_fault = [&](Packet packet, const PacketSender& deliver) {
      const PacketHeader& header = packet.header;
      const bool is_affected =
          header.sender == 2 && header.destination == 1 && header.sequence == fault.sequence;
      for (uint32_t i = 0; i < (is_affected ? fault.delivery_count : 1); ++i) {
        deliver({header, Buffer(ByteSpan(packet.body))});
      }
    };
    const WorkerGroupOptions options{.worker_count = fault.worker_count,
                                     .buffer_bytes = size_t{64} << 20,
                                     .probe_delay = std::chrono::milliseconds(20),
                                     .intercept_packet = inject_fault};
    const auto program = [](Exchange& exchange) {
      uint32_t record_count = 0;
      Round round(exchange, std::vector(3, handle_records<uint32_t>([&](uint32_t) { ++record_count; })));
      for (uint32_t i = 0; i < 3 * kRecordsPerBatch; ++i) {
        if (exchange.get_worker_index() == 2) round.send(1, i, i % 3);
      }
      round.finish();
      EXPECT_EQ(record_count, exchange.get_worker_index() == 1 ? 3 * kRecordsPerBatch : 0);
      exchange.reduce_all(0, Reduction::kSum);
    };
    EXPECT_EQ(get_group_error(options, program), ErrorCode::kAborted)
        << fault.worker_count << " " << fault.sequence << " " << fault.delivery_count;
  }
}

TEST(Exchange, FailureOfOneWorkerUnblocksTheOthers) {
  const auto program = [](Exchange& exchange) {
    if (exchange.get_worker_index() == 2) throw Error(ErrorCode::kDiskFull, "injected");
    Round round(exchange, {[](uint32_t, ByteSpan) {}});
    while (exchange.get_worker_index() == 1) round.send(2, uint64_t{0});
    round.finish();
  };
  EXPECT_EQ(get_group_error({.worker_count = 4}, program), ErrorCode::kDiskFull);
}

TEST(Exchange, CancellationStopsASingleWorker) {
  std::stop_source stop_source;
  const auto program = [&](Exchange& exchange) {
    Round round(exchange, {[&](uint32_t, ByteSpan) { stop_source.request_stop(); }});
    while (true) round.send(0, uint64_t{0});
  };
  EXPECT_EQ(get_group_error({.stop_token = stop_source.get_token()}, program), ErrorCode::kAborted);
}

}  // namespace
}  // namespace roundtrip
