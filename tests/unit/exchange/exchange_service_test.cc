#include "exchange/exchange_service.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "unit/support/error_code.h"
#include "unit/support/proxied_transport.h"

namespace roundtrip {
namespace {

using testing::Each;
using Program = std::function<void(Exchange&)>;

struct Node : ProxiedTransport {
  using ProxiedTransport::ProxiedTransport;

  ExchangeService service{transport};
};

// Worker i runs on node i % 3.
class ExchangeServiceTest : public testing::Test {
 protected:
  std::future<std::optional<ErrorCode>> start_worker(const std::string& attempt_id, uint32_t index,
                                                     uint32_t worker_count, const Program& program) {
    GroupMembership membership{.attempt_id = attempt_id, .worker_index = index, .buffer_bytes = 1 << 20};
    for (uint32_t i = 0; i < worker_count; ++i) {
      membership.worker_addresses.push_back(nodes[i % nodes.size()].transport.get_address());
    }
    return std::async(std::launch::async, [=, this] {
      return catch_error_code([&] {
        nodes[index % nodes.size()].service.run_worker(membership, stop_source.get_token(), program);
      });
    });
  }

  std::vector<std::optional<ErrorCode>> run_group(const std::string& attempt_id, uint32_t worker_count,
                                                  const Program& program) {
    std::vector<std::future<std::optional<ErrorCode>>> workers;
    for (uint32_t i = 0; i < worker_count; ++i)
      workers.push_back(start_worker(attempt_id, i, worker_count, program));
    std::vector<std::optional<ErrorCode>> results;
    for (auto& worker : workers) results.push_back(worker.get());
    return results;
  }

  std::array<Node, 3> nodes{Node("127.0.0.1"), Node("127.0.0.2"), Node("127.0.0.3")};
  std::stop_source stop_source;
};

void shuffle_records(Exchange& exchange) {
  const uint64_t worker_count = exchange.get_worker_count();
  const uint64_t records_per_pair = 100000 / (worker_count * worker_count) + 1;
  for (int round_index = 0; round_index < 2; ++round_index) {
    uint64_t sum = 0;
    Round round(exchange, {handle_records<uint64_t>([&](uint64_t value) { sum += value; })});
    for (uint64_t i = 0; i < records_per_pair * worker_count; ++i)
      round.send(i % worker_count, i / worker_count + 1);
    EXPECT_EQ(round.finish(1), worker_count);
    EXPECT_EQ(sum, worker_count * records_per_pair * (records_per_pair + 1) / 2);
  }
}

TEST_F(ExchangeServiceTest, ConcurrentGroupsDoNotInterfere) {
  std::vector<std::jthread> groups;
  for (const uint32_t worker_count : {1, 2, 7, 70}) {
    groups.emplace_back([=, this] {
      EXPECT_THAT(run_group(std::to_string(worker_count), worker_count, shuffle_records), Each(std::nullopt));
    });
  }
}

TEST_F(ExchangeServiceTest, ForwardsBatchesOnlyWithFewRecordsPerPairOfNodes) {
  static constexpr uint32_t kWorkerCount = 25, kRecordsPerPair = 20'000;
  const auto count_sent_bytes = [&] {
    uint64_t bytes = 0;
    for (const Node& node : nodes) {
      for (const MethodTraffic& traffic : node.transport.get_traffic()) bytes += traffic.sent_bytes;
    }
    return bytes;
  };
  const auto measure_shuffle = [&](uint64_t record_count) {
    const uint64_t start_bytes = count_sent_bytes();
    const auto results = run_group(std::to_string(record_count), kWorkerCount, [&](Exchange& exchange) {
      exchange.select_routes(record_count);
      Round round(exchange, {handle_records<uint32_t>([](uint32_t) {})});
      for (uint32_t i = 0; i < kRecordsPerPair * kWorkerCount; ++i) round.send(i % kWorkerCount, i);
      round.finish();
    });
    EXPECT_THAT(results, Each(std::nullopt));
    return static_cast<double>(count_sent_bytes() - start_bytes);
  };
  // Both counts are below 10,000 per pair of workers, but only the first is below that per pair of nodes.
  EXPECT_GT(measure_shuffle(50'000), 1.3 * measure_shuffle(500'000));
}

TEST_F(ExchangeServiceTest, KeepsPacketsForAWorkerThatStartsLate) {
  auto early_worker = start_worker("attempt", 0, 2, shuffle_records);
  while (nodes[1].transport.get_traffic().empty()) std::this_thread::yield();
  EXPECT_EQ(start_worker("attempt", 1, 2, shuffle_records).get(), std::nullopt);
  EXPECT_EQ(early_worker.get(), std::nullopt);
}

TEST_F(ExchangeServiceTest, FailureOfOneWorkerAbortsTheGroup) {
  static constexpr uint32_t kWorkerCount = 40;
  const auto results = run_group("failing", kWorkerCount, [](Exchange& exchange) {
    if (exchange.get_worker_index() == kWorkerCount - 1) throw Error(ErrorCode::kDiskFull, "injected");
    exchange.reduce_all(0, Reduction::kSum);
  });
  EXPECT_EQ(results.back(), ErrorCode::kDiskFull);
  EXPECT_EQ(std::ranges::count(results, ErrorCode::kAborted), kWorkerCount - 1);
  EXPECT_THAT(run_group("retry", kWorkerCount, shuffle_records), Each(std::nullopt));
}

TEST_F(ExchangeServiceTest, SurvivesAConnectionReset) {
  const auto results = run_group("attempt", 3, [&](Exchange& exchange) {
    shuffle_records(exchange);
    if (exchange.get_worker_index() == 2) nodes[2].proxy.reset_connections();
    shuffle_records(exchange);
  });
  EXPECT_THAT(results, Each(std::nullopt));
}

TEST_F(ExchangeServiceTest, RelaysOverALinkThatIsCutThroughout) {
  nodes[0].cut_link(nodes[1]);
  for (const uint32_t worker_count : {3, 20}) {
    EXPECT_THAT(run_group(std::to_string(worker_count), worker_count, shuffle_records), Each(std::nullopt));
  }
}

TEST_F(ExchangeServiceTest, DeliversEachRecordOnceWhileALinkIsCutAndHealed) {
  const auto results = run_group("attempt", 6, [&](Exchange& exchange) {
    for (int i = 0; i < 6; ++i) {
      if (exchange.get_worker_index() == 0) nodes[1].proxy.drop_source(i % 2 == 0 ? nodes[0].host : "");
      shuffle_records(exchange);
    }
  });
  EXPECT_THAT(results, Each(std::nullopt));
}

TEST_F(ExchangeServiceTest, WorkerRepeatsItsLastPacketAfterALoss) {
  std::latch has_started(2), has_finished(1);
  const Program program = [&](Exchange& exchange) {
    has_started.arrive_and_wait();
    if (exchange.get_worker_index() == 0) nodes[1].proxy.set_stalled(true);
    exchange.reduce_all(0, Reduction::kSum);
    if (exchange.get_worker_index() == 0) has_finished.count_down();
  };
  auto sender = start_worker("attempt", 0, 2, program);
  auto receiver = start_worker("attempt", 1, 2, program);
  has_finished.wait();
  nodes[1].proxy.reset_connections();
  nodes[1].proxy.set_stalled(false);
  EXPECT_EQ(sender.get(), std::nullopt);
  EXPECT_EQ(receiver.get(), std::nullopt);
}

TEST_F(ExchangeServiceTest, UnreachableMemberAbortsTheGroup) {
  nodes[2].transport.stop();
  auto first = start_worker("attempt", 0, 3, shuffle_records);
  EXPECT_EQ(start_worker("attempt", 1, 3, shuffle_records).get(), ErrorCode::kAborted);
  EXPECT_EQ(first.get(), ErrorCode::kAborted);
}

}  // namespace
}  // namespace roundtrip
