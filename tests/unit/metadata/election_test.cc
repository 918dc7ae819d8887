#include "metadata/election.h"

#include <gtest/gtest.h>

#include <atomic>

#include "metadata/term_succession.h"
#include "unit/support/error_code.h"
#include "unit/support/memory_store.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

// With this limit, a takeover within a test can come only from a rule that needs no missed heartbeats.
constexpr unsigned kUnreachableLimit = 1'000'000;

ElectionOptions make_options(std::string node, unsigned missed_heartbeat_limit) {
  return {.node = std::move(node),
          .heartbeat_interval = std::chrono::milliseconds(2),
          .missed_heartbeat_limit = missed_heartbeat_limit,
          .unconfirmed_interval_limit = kUnreachableLimit};
}

std::shared_ptr<FencedStore> wait_for_handle(const Election& election) {
  std::shared_ptr<FencedStore> handle;
  wait_until([&] { return (handle = election.get_handle()) != nullptr; });
  return handle;
}

// Node "a" wins the first epoch, and then loses its link to the store.
struct SilentCoordinator {
  explicit SilentCoordinator(MemoryStore& store)
      : link(store), election(link, make_options("a", kUnreachableLimit)) {
    election.wait_until_elected({});
    link.set_connected(false);
  }

  FaultyStore link;
  Election election;
};

TEST(Election, ElectsOneOfManyCandidatesAndTellsTheOthers) {
  MemoryStore store;
  std::vector<std::unique_ptr<Election>> candidates;
  for (const char* node : {"a", "b", "c", "d", "e"}) {
    candidates.push_back(std::make_unique<Election>(store, make_options(node, kUnreachableLimit)));
  }
  for (const auto& candidate : candidates) {
    wait_until([&] { return candidate->get_observed_term().has_value(); });
    EXPECT_EQ(candidate->get_observed_term()->epoch(), 1);
  }
  EXPECT_EQ(
      std::ranges::count_if(candidates, [](const auto& candidate) { return !!candidate->get_handle(); }), 1);
}

TEST(Election, ReplacesADisconnectedCoordinatorWhichLearnsItOnReconnecting) {
  MemoryStore store;
  FaultyStore link(store);
  Election first(link, make_options("a", kUnreachableLimit));
  const auto old_handle = first.wait_until_elected({});
  link.set_connected(false);
  Election second(store, make_options("b", 7));
  const auto handle = second.wait_until_elected({});
  EXPECT_EQ(handle->get_term().epoch(), 2);
  EXPECT_EQ(handle->get_failed_predecessor(), "a");
  EXPECT_EQ(handle->get_term().cluster_id(), old_handle->get_term().cluster_id());

  link.set_connected(true);
  wait_until([&] { return old_handle->is_deposed() && first.get_observed_term()->node() == "b"; });
  EXPECT_EQ(first.get_handle(), nullptr);
}

TEST(Election, ReplacesASilentCoordinatorEarlyOnlyAfterLosingItsEpoch) {
  MemoryStore store;
  const SilentCoordinator coordinator(store);
  std::atomic<uint64_t> lost_epoch = 0;
  std::atomic<unsigned> call_count = 0;
  ElectionOptions options = make_options("b", kUnreachableLimit);
  options.has_lost_coordinator = [&](uint64_t epoch) {
    ++call_count;
    return epoch == lost_epoch;
  };
  const Election second(store, options);
  wait_until([&] { return call_count > 20; });
  EXPECT_EQ(second.get_handle(), nullptr);
  lost_epoch = 1;
  EXPECT_EQ(wait_for_handle(second)->get_term().epoch(), 2);
}

TEST(Election, KeepsALostCoordinatorThatMissesOnlySingleHeartbeats) {
  MemoryStore store;
  const SilentCoordinator coordinator(store);
  unsigned call_count = 0;
  std::atomic<unsigned> heartbeat_count = 0;
  ElectionOptions options = make_options("b", kUnreachableLimit);
  // The candidate calls it before and after each request, so every second request sees a new heartbeat.
  options.has_lost_coordinator = [&](uint64_t) {
    if (call_count++ % 4 == 0) {
      store.commit_transaction(Transaction().put_value(std::string(kHeartbeatKey), ""), {});
      ++heartbeat_count;
    }
    return true;
  };
  const Election second(store, options);
  wait_until([&] { return heartbeat_count > 20 || second.get_handle(); });
  EXPECT_EQ(second.get_handle(), nullptr);
}

TEST(Election, OutageOfTheStoreCausesNoElection) {
  MemoryStore store;
  FaultyStore link(store);
  // Heartbeats are a hundred times as frequent as the limit requires, so that scheduling delays do not
  // matter.
  Election first(link, make_options("a", kUnreachableLimit));
  const auto handle = first.wait_until_elected({});
  link.set_connected(false);
  const Election second(link, make_options("b", 100));
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  link.set_connected(true);
  wait_until([&] { return second.get_observed_term().has_value(); });
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  EXPECT_EQ(catch_error_code([&] { handle->confirm_epoch(); }), std::nullopt);
}

TEST(Election, ResignationHandsOverWithoutMissedHeartbeats) {
  MemoryStore store;
  auto first = std::make_unique<Election>(store, make_options("a", kUnreachableLimit));
  const auto old_handle = first->wait_until_elected({});
  const Election second(store, make_options("b", kUnreachableLimit));
  first.reset();
  EXPECT_TRUE(old_handle->is_deposed());
  EXPECT_EQ(wait_for_handle(second)->get_term().epoch(), 2);
  EXPECT_EQ(second.get_handle()->get_failed_predecessor(), "");
}

TEST(Election, RestartedCoordinatorTakesANewEpochWithoutMissedHeartbeats) {
  MemoryStore store;
  const SilentCoordinator coordinator(store);
  const Election restarted(store, make_options("a", kUnreachableLimit));
  EXPECT_EQ(wait_for_handle(restarted)->get_term().epoch(), 2);
  EXPECT_EQ(restarted.get_handle()->get_failed_predecessor(), "");
}

TEST(Election, TwoProcessesWithOneAddressDoNotDeposeEachOtherRepeatedly) {
  MemoryStore store;
  std::atomic<unsigned> poll_count = 0;
  ElectionOptions options = make_options("a", kUnreachableLimit);
  options.is_eligible = [&] { return ++poll_count > 0; };
  Election first(store, options);
  const auto old_handle = first.wait_until_elected({});
  const Election second(store, make_options("a", kUnreachableLimit));
  wait_until([&] { return old_handle->is_deposed(); });
  poll_count = 0;
  wait_until([&] { return poll_count > 50; });
  EXPECT_EQ(wait_for_handle(second)->get_term().epoch(), 2);
}

TEST(Election, IneligibleCoordinatorResignsAndDoesNotCampaign) {
  MemoryStore store;
  std::atomic<bool> is_eligible = true;
  ElectionOptions options = make_options("a", kUnreachableLimit);
  options.is_eligible = [&] { return is_eligible.load(); };
  Election first(store, options);
  const auto old_handle = first.wait_until_elected({});
  is_eligible = false;
  wait_until([&] { return old_handle->is_deposed(); });
  const Election second(store, make_options("b", kUnreachableLimit));
  EXPECT_EQ(wait_for_handle(second)->get_term().epoch(), 2);
}

TEST(Election, CandidateWithOtherSeedsYieldsButTakesAnAbandonedStore) {
  MemoryStore store;
  const auto make_candidate = [&](const char* node, uint64_t seed_digest, std::function<bool()> is_eligible) {
    ElectionOptions options = make_options(node, kUnreachableLimit);
    options.seed_digest = seed_digest;
    options.is_eligible = std::move(is_eligible);
    return std::make_unique<Election>(store, options);
  };
  make_candidate("a", 1, [] { return true; })->wait_until_elected({});
  std::atomic<unsigned> poll_count = 0;
  const auto other = make_candidate("b", 2, [&] { return ++poll_count > 0; });
  EXPECT_EQ(wait_for_handle(*other)->get_term().seed_digest(), 2);
  EXPECT_GT(poll_count, 90);
}

TEST(Election, CoordinatorWhoseHeartbeatsCommitUnconfirmedIsReplaced) {
  struct UnconfirmingStore : FaultyStore {
    using FaultyStore::FaultyStore;
    TransactionResult commit_transaction(const Transaction& transaction,
                                         std::chrono::milliseconds timeout) override {
      const TransactionResult result = FaultyStore::commit_transaction(transaction, timeout);
      return is_confirming ? result : TransactionResult();
    }
    std::atomic<bool> is_confirming = true;
  };
  MemoryStore store;
  UnconfirmingStore link(store);
  ElectionOptions options = make_options("a", kUnreachableLimit);
  options.unconfirmed_interval_limit = ElectionOptions().unconfirmed_interval_limit;
  Election first(link, options);
  const auto old_handle = first.wait_until_elected({});
  link.is_confirming = false;
  wait_until([&] { return old_handle->is_deposed(); });
  const Election second(store, make_options("b", 7));
  EXPECT_EQ(wait_for_handle(second)->get_term().epoch(), 2);
}

TEST(Election, RecoversFromALostReplyToItsTakeover) {
  MemoryStore store;
  FaultyStore link(store);
  link.queue_fault(FaultyStore::Fault::kNone);
  link.queue_fault(FaultyStore::Fault::kLoseReply);
  const Election election(link, make_options("a", kUnreachableLimit));
  const auto handle = wait_for_handle(election);
  EXPECT_EQ(handle->get_term().epoch(), 2);
  EXPECT_TRUE(handle->commit_transaction(Transaction().put_value("task", "")));
}

TEST(Election, StopRequestEndsTheWait) {
  MemoryStore store;
  FaultyStore link(store);
  link.set_connected(false);
  Election election(link, make_options("a", 7));
  const std::jthread waiter([&](const std::stop_token& stop_token) {
    EXPECT_EQ(election.wait_until_elected(stop_token), nullptr);
  });
}

}  // namespace
}  // namespace roundtrip
