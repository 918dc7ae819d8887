// The answers to questions, with buffers so small that a listing takes many passes.
#include <gmock/gmock.h>

#include <fmt/ranges.h>

#include <future>
#include <ranges>
#include <sstream>
#include <thread>

#include "api/questions/account_listing.h"
#include "api/questions/cycle_cursor.h"
#include "api/questions/query_parts.h"
#include "cluster/job_status.h"
#include "cluster/memory_plan.h"
#include "unit/index/indexed_results.h"
#include "unit/support/temporary_directory.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

// The nodes whose names start with "failed" are unreachable.
class OutageExecutor : public PartExecutor {
 public:
  explicit OutageExecutor(BlobSource& blobs) : local_(blobs, 2) {}

  void start_part(const std::string& node, const PartRequest& request, std::stop_token stop_token,
                  PartCallback on_result) override {
    if (node.starts_with("failed"))
      return on_result(Error(ErrorCode::kUnavailable, "{} is unreachable", node), {});
    after_keys.insert(request.after_key());
    local_.start_part(node, request, std::move(stop_token), std::move(on_result));
  }

  std::set<std::string> after_keys;  // one for each pass of a listing

 private:
  LocalPartExecutor local_;
};

// Without a spill directory, a pass has only the cycles that fit the buffer.
const SortOptions kSmallSort = {
    .merge = {.buffer_bytes = 4 << 10}, .in_flight_bytes = 0, .first_pass_cycle_count = 50};

std::string format_lines(std::span<const AccountNames> cycles) {
  std::string text;
  for (const AccountNames& cycle : cycles)
    text += fmt::format("{{\"length\":{},\"accounts\":[\"{}\"]}}\n", cycle.size(), fmt::join(cycle, "\",\""));
  return text;
}

std::multiset<std::string> split_lines(const std::string& text) {
  std::multiset<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) lines.insert(line + "\n");
  return lines;
}

// The parameter says whether the job has an index.
class QuestionTest : public testing::TestWithParam<bool> {
 protected:
  QuestionTest() {
    snapshot.mutable_status()->set_state(JOB_COMPLETE);
    snapshot.mutable_status()->mutable_layout()->set_vertex_count(100);  // far too few
    FinishedRange& range = *snapshot.add_ranges();
    range.set_is_reachable(true);
    for (size_t index = 0; index < results.segments.size(); ++index) {
      RangeSegment& segment = *range.add_segments();
      *segment.mutable_blob() = results.segments[index].blob;
      add_totals(*range.mutable_totals(), results.totals[index]);
      // Makes each segment a part of its own.
      add_cycles(*segment.mutable_totals(), 1, 1 << 30, 0);
    }
    // A coordinator may list the segments in another order than the one that built the index.
    std::ranges::reverse(*range.mutable_segments());
    if (GetParam()) {
      for (const BlobRef& blob : results.build_index({2, 4, 32 << 10, 64 << 20}))
        *snapshot.add_account_index() = blob;
    }
    job = std::make_shared<const QueriedJob>(results.blobs, cluster, snapshot, false);
  }

  static CycleQuery make_query(const AccountNames& accounts, bool needs_all = false) {
    CycleQuery query;
    query.mutable_accounts()->Assign(accounts.begin(), accounts.end());
    query.set_needs_all_accounts(needs_all);
    query.set_is_jsonl(true);
    query.set_max_length(IndexedResults::kMaxLength);
    return query;
  }

  void check_pages(const AccountNames& accounts, bool needs_all, uint64_t limit) {
    const CycleQuery query = make_query(accounts, needs_all);
    const std::vector<AccountNames> expected = results.list_cycles(accounts, needs_all);
    size_t first_index = 0;
    for (std::optional<std::string> key = ""; key; first_index += limit) {
      CyclePlan plan = job->plan_query(query, *key, limit + 1);
      ASSERT_EQ(plan.uses_index, GetParam());
      OrderedCycles cycles(cluster, query, std::move(plan), *key, limit);
      std::string text;
      cycles.write_rows(kSmallSort, [&](std::string_view rows) { text += rows; });
      const size_t count = std::min(limit, expected.size() - first_index);
      ASSERT_EQ(text, format_lines(std::span(expected).subspan(first_index, count)))
          << accounts[0] << " " << first_index;
      ASSERT_EQ(count_cycles(cycles.get_totals()), expected.size());
      ASSERT_EQ(cycles.get_row_count(), count);
      key = cycles.find_next_key();
      ASSERT_EQ(key.has_value(), first_index + count < expected.size());
      if (key) key = parse_cycle_cursor({"job"}, format_cycle_cursor({"job"}, *key));
    }
  }

  bool has_excerpt(const CyclePlan& plan) const {
    for (const Part& part : plan.parts) {
      for (const RangeSegment& input : part.request.inputs()) {
        if (std::ranges::count(snapshot.account_index(), input.blob().id(), &BlobRef::id) > 0) return true;
      }
    }
    return false;
  }

  std::string list_accounts(
      std::optional<uint64_t> top_count,
      const AccountListing::JobLoader& reload_job = [] { return nullptr; }) {
    std::string text;
    PreemptibleWriter writer(memory, [&](std::string_view lines) { text += lines; });
    AccountListing listing(job, make_query({}), writer, reload_job, /*table_bytes_max=*/16 << 10);
    const uint64_t row_count =
        top_count ? listing.write_top_accounts(*top_count, top_options) : listing.write_all_accounts();
    writer.finish();
    EXPECT_EQ(row_count, std::ranges::count(text, '\n'));
    return text;
  }

  std::string format_expected_accounts(size_t top_count) const {
    const auto counts_by_account = results.count_cycles_by_account();
    std::vector<std::tuple<int64_t, size_t, std::string>> keys;
    for (const auto& [id, counts] : counts_by_account)
      keys.emplace_back(-std::reduce(counts.begin(), counts.end(), int64_t{0}), id.size(), id);
    std::ranges::sort(keys);
    std::string text;
    for (const auto& [negated_count, size, id] : keys | std::views::take(top_count)) {
      text += fmt::format("{{\"account\":\"{}\",\"cycle_count\":{},\"cycle_count_by_length\":[{}]}}\n", id,
                          -negated_count, fmt::join(counts_by_account.at(id), ","));
    }
    return text;
  }

  IndexedResults results;
  OutageExecutor executor{results.blobs};
  const PartCluster cluster{executor, {{"failed"}, {"first", 2}, {"second"}}};
  ResultSnapshot snapshot;
  std::shared_ptr<const QueriedJob> job;
  MemoryBudget work_memory{100 * kMebibyte, std::chrono::milliseconds(0)};
  ReaderMemory memory{work_memory};
  TopAccountOptions top_options;
};

TEST_P(QuestionTest, PagesOfAnAccountAreItsSortedCycles) {
  // Six hubs, one of them the smallest account and one with a long ID, and then ordinary accounts.
  for (size_t index = 0; index < 6; ++index)
    check_pages({results.accounts[index]}, false, index == 2 ? 23 : 400);
  for (size_t index = 6; index < 12; ++index)
    check_pages({results.accounts[index]}, false, 1 + index % 4 * 5);
  check_pages({"20000"}, false, 1);
  check_pages({"absent"}, false, 10);
  check_pages({results.accounts[0]}, false, 1'000'000);
}

TEST_P(QuestionTest, PagesOfAListHaveEachCycleOnce) {
  const AccountNames accounts = {results.accounts[1], results.accounts[3], results.accounts[4]};
  ASSERT_FALSE(results.list_cycles(accounts, /*needs_all=*/true).empty());
  check_pages(accounts, false, 1000);
  check_pages(accounts, true, 7);
  check_pages({results.accounts[10], "absent"}, true, 7);
}

TEST_P(QuestionTest, WithoutAccountsEveryCycleMatches) {
  const CycleQuery query = make_query({});
  std::string text;
  OrderedCycles(cluster, query, job->plan_query(query, "", UINT64_MAX), "", UINT64_MAX)
      .write_rows({}, [&](std::string_view rows) { text += rows; });
  EXPECT_TRUE(text == format_lines(results.cycles));
}

TEST_P(QuestionTest, AWholeListingTakesTwoPassesIfItCanSpill) {
  const TemporaryDirectory directory;
  const CycleQuery query = make_query({results.accounts[2]});
  const auto count_passes = [&](const SortOptions& options) {
    executor.after_keys.clear();
    std::string text;
    OrderedCycles(cluster, query, job->plan_query(query, "", UINT64_MAX), "", UINT64_MAX)
        .write_rows(options, [&](std::string_view rows) { text += rows; });
    EXPECT_TRUE(text == format_lines(results.list_cycles({results.accounts[2]})));
    return executor.after_keys.size();
  };
  SortOptions options = kSmallSort;
  EXPECT_GT(count_passes(options), 20);
  options.merge.spill_directory = directory.get_path();
  EXPECT_EQ(count_passes(options), 2);
}

TEST_P(QuestionTest, ACancelledListingEndsAfterItsFirstPass) {
  SortOptions options = kSmallSort;
  options.is_cancelled = [] { return true; };
  const CycleQuery query = make_query({results.accounts[2]});
  OrderedCycles cycles(cluster, query, job->plan_query(query, "", UINT64_MAX), "", UINT64_MAX);
  EXPECT_THAT([&] { cycles.write_rows(options, [](std::string_view) {}); },
              throws_error(ErrorCode::kAborted, "closed"));
  EXPECT_GT(cycles.get_row_count(), 0);
}

TEST_P(QuestionTest, UnorderedPartsContinueInsideABlock) {
  const AccountNames accounts(results.accounts.begin(), results.accounts.begin() + 50);
  PartRequest common;
  common.set_kind(PART_LIST_CYCLES);
  *common.mutable_query() = make_query(accounts);
  common.set_bytes_max(100);
  std::string text;
  size_t inner_continuation_count = 0;
  const auto append_rows = [&](const PartRequest&, const PartResult& result) {
    inner_continuation_count += result.continuation().cycle_count() > 0;
    text += result.rows();
    return true;
  };
  run_parts(cluster, job->plan_query(common.query(), "", UINT64_MAX).parts, append_rows, common,
            /*call_count_max=*/2);
  EXPECT_GT(inner_continuation_count, 0);
  EXPECT_TRUE(split_lines(text) == split_lines(format_lines(results.list_cycles(accounts))));
}

TEST_P(QuestionTest, ListsEveryAccountOnce) {
  EXPECT_TRUE(split_lines(list_accounts(std::nullopt)) ==
              split_lines(format_expected_accounts(SIZE_MAX / 2)));
}

TEST_P(QuestionTest, ListsTheTopAccountsInOrder) {
  for (const uint64_t top_count : {0, 1, 300, 5000})
    EXPECT_EQ(list_accounts(top_count), format_expected_accounts(top_count));
}

TEST_P(QuestionTest, ListsTheTopAccountsInPassesOfFewBytes) {
  top_options.pass_bytes_max = 16 << 10;
  for (const uint64_t top_count : {1, 300, 1500})
    EXPECT_EQ(list_accounts(top_count), format_expected_accounts(top_count));
}

TEST_P(QuestionTest, OnlyALongScanForTheTopAccountsIsCancelled) {
  top_options.is_cancelled = [] { return true; };
  top_options.cancellation_delay = std::chrono::hours(1);
  EXPECT_EQ(list_accounts(10), format_expected_accounts(10));
  top_options.cancellation_delay = {};
  if (job->index) {
    EXPECT_EQ(list_accounts(5000), format_expected_accounts(5000));
  } else {
    EXPECT_THAT([&] { list_accounts(10); }, throws_error(ErrorCode::kAborted, "closed its connection"));
  }
}

TEST_P(QuestionTest, ListingsThatLackCommittedCyclesFail) {
  add_cycles(*snapshot.mutable_ranges(0)->mutable_totals(), 2, 1, 0);
  job = std::make_shared<const QueriedJob>(results.blobs, cluster, snapshot, false);
  EXPECT_THAT([&] { list_accounts(std::nullopt); }, throws_error(ErrorCode::kCorrupt, "add up to"));
  EXPECT_THAT([&] { list_accounts(5000); }, throws_error(ErrorCode::kCorrupt, "add up to"));
  const CycleQuery query = make_query({});
  OrderedCycles cycles(cluster, query, job->plan_query(query, "", 11), "", 10);
  EXPECT_THAT([&] { cycles.write_rows({}, [](std::string_view) {}); },
              throws_error(ErrorCode::kCorrupt, "decoded to"));
}

TEST_P(QuestionTest, AListingWithFewerCyclesThanItsTotalFails) {
  const CycleQuery query = make_query({results.accounts[7]});
  CyclePlan plan = job->plan_query(query, "", UINT64_MAX);
  add_cycles(plan.totals.emplace(), 2, results.list_cycles({results.accounts[7]}).size() + 1, 0);
  OrderedCycles cycles(cluster, query, std::move(plan), "", UINT64_MAX);
  EXPECT_THAT([&] { cycles.write_rows({}, [](std::string_view) {}); },
              throws_error(ErrorCode::kCorrupt, "the listing has"));
}

TEST_P(QuestionTest, AScanOfTheAccountsContinuesOnANewIndex) {
  const std::string expected = list_accounts(std::nullopt);
  const std::shared_ptr<const QueriedJob> later_job = job;
  snapshot.clear_account_index();
  job = std::make_shared<const QueriedJob>(results.blobs, cluster, snapshot, false);
  size_t reload_count = 0;
  const auto reload_job = [&] { return ++reload_count % 3 == 0 ? later_job : nullptr; };
  EXPECT_TRUE(list_accounts(std::nullopt, reload_job) == expected);
  EXPECT_EQ(reload_count == 3, GetParam());
  EXPECT_EQ(list_accounts(10, reload_job), format_expected_accounts(10));
}

TEST_P(QuestionTest, ScansIfTheShardsAreUnreachable) {
  for (BlobRef& shard : *snapshot.mutable_account_index() | std::views::drop(1))
    shard.set_id("job/attempt/lost");
  job = std::make_shared<const QueriedJob>(results.blobs, cluster, snapshot, false);
  ASSERT_EQ(job->index.has_value(), GetParam());
  const CycleQuery query = make_query({results.accounts[7]});
  CyclePlan plan = job->plan_query(query, "", UINT64_MAX);
  EXPECT_FALSE(plan.uses_index);
  std::string text;
  OrderedCycles(cluster, query, std::move(plan), "", UINT64_MAX)
      .write_rows(kSmallSort, [&](std::string_view rows) { text += rows; });
  EXPECT_EQ(text, format_lines(results.list_cycles({results.accounts[7]})));
  EXPECT_TRUE(split_lines(list_accounts(std::nullopt)) ==
              split_lines(format_expected_accounts(SIZE_MAX / 2)));
}

TEST_P(QuestionTest, AListingContinuesWithAScanAfterItsIndexIsDeleted) {
  const CycleQuery query = make_query({results.accounts[2]});
  SortOptions options = kSmallSort;
  options.plan_scan = [&] { return job->plan_scan(); };
  // Fewer than all cycles, so that the plan has excerpts.
  const std::vector<AccountNames> expected = results.list_cycles({results.accounts[2]});
  for (uint64_t limit = 100; limit < expected.size(); limit *= 2) {
    CyclePlan plan = job->plan_query(query, "", limit + 1);
    if (GetParam() && !has_excerpt(plan)) continue;
    std::string text;
    OrderedCycles(cluster, query, std::move(plan), "", limit).write_rows(options, [&](std::string_view rows) {
      text += rows;
      for (const BlobRef& blob : snapshot.account_index()) results.blobs.delete_blob(blob);
    });
    EXPECT_TRUE(text == format_lines(std::span(expected).first(limit)));
    return;
  }
  FAIL() << "no plan has an excerpt";
}

TEST_P(QuestionTest, APlanWithoutExcerptsReadsOnlySegments) {
  for (const std::string& account : results.accounts | std::views::take(50))
    EXPECT_FALSE(
        has_excerpt(job->plan_query(make_query({account}), "", UINT64_MAX, /*allows_excerpts=*/false)));
}

TEST_P(QuestionTest, ReachableOnlyAsksTheNodesThatAnswerAProbe) {
  PartCluster outage{executor, {}};
  for (int index = 0; index < 8; ++index) outage.nodes.push_back({fmt::format("failed-{}", index)});
  outage.nodes.push_back({"live"});
  // One part, which is tried on the nodes in their order.
  const std::vector<Part> parts = {{job->plan_scan().front().request}};
  const auto read_part = [&](const PartCluster& nodes) {
    std::string text;
    OrderedCycles(nodes, make_query({results.accounts[0]}), {parts}, "", UINT64_MAX)
        .write_rows(kSmallSort, [&](std::string_view rows) { text += rows; });
    return text;
  };
  EXPECT_THAT([&] { read_part(outage); }, throws_error(ErrorCode::kUnavailable, "is unreachable"));
  const std::string text = read_part(select_answering_nodes(outage));
  EXPECT_FALSE(text.empty());
  EXPECT_EQ(text, read_part(cluster));
}

TEST_P(QuestionTest, AnOldCacheEntryServesUntilItsReloadFails) {
  std::promise<void> reload_gate;
  const std::future<void> opened_gate = reload_gate.get_future();
  std::atomic<int> reload_count = 0;
  const auto reload_job = [&](const std::string&) {
    ++reload_count;
    opened_gate.wait();
    throw Error(ErrorCode::kNotFound, "the job was deleted");
  };
  QueriedJobCache cache(reload_job, /*refresh_seconds=*/0);
  cache.store_job(job);
  for (int index = 0; index < 3; ++index)
    EXPECT_EQ(cache.find_job(job->status.job_id()), GetParam() ? job : nullptr);
  reload_gate.set_value();
  while (!cache.is_empty()) std::this_thread::yield();
  EXPECT_EQ(reload_count, GetParam());
}

INSTANTIATE_TEST_SUITE_P(HasIndex, QuestionTest, testing::Bool());

// Skipping all earlier cycles of the block for each reply would take quadratic time.
TEST(QueryPartsTest, AReplySkipsFewCyclesOfALargeBlock) {
  std::vector<AccountNames> layers = {{"0"}, {}, {}, {}, {}};
  for (size_t index = 0; index < 48; ++index) layers[1 + index % 4].push_back(std::to_string(1 + index));
  SegmentBuilder builder;
  builder.add_block(layers);
  MemoryBlobs blobs;
  const auto writer = blobs.create_blob("segment");
  writer->append(builder.get_bytes());
  PartRequest request;
  *request.add_inputs()->mutable_blob() = writer->finish();
  request.mutable_query()->set_max_length(layers.size());
  request.set_bytes_max(UINT64_MAX);
  const std::multiset<std::string> expected = split_lines(list_matching_cycles(blobs, request).rows());
  ASSERT_EQ(expected.size(), 12 * 12 * 12 * 12);

  request.set_bytes_max(3000);
  std::string text;
  for (bool should_continue = true; should_continue;) {
    const PartResult result = list_matching_cycles(blobs, request);
    text += result.rows();
    should_continue = result.has_continuation();
    *request.mutable_start() = result.continuation();
    EXPECT_LT(request.start().cycle_count(), expected.size() / 4);
  }
  EXPECT_TRUE(split_lines(text) == expected);
}

TEST(CycleCursorTest, AcceptsACursorWithoutASelectionHash) {
  EXPECT_EQ(parse_cycle_cursor({"job", "0123"}, "job_AgFhA__-_Q"), "\2\1a\3\xff\xfe\xfd");
}

TEST(CycleCursorTest, RefusesThatOfAnotherJobAndACutOne) {
  const std::string cursor = format_cycle_cursor({"job"}, "\2\1a\3\xff\xfe\xfd");
  EXPECT_EQ(cursor, "job_AgFhA__-_Q");
  EXPECT_THAT([&] { parse_cycle_cursor({"other"}, cursor); },
              throws_error(ErrorCode::kInvalidInput, "first page"));
  for (size_t size = 5; size < cursor.size(); ++size) {
    EXPECT_THAT([&] { parse_cycle_cursor({"job"}, cursor.substr(0, size)); },
                throws_error(ErrorCode::kInvalidInput, "cut off"));
  }
}

}  // namespace
}  // namespace roundtrip
