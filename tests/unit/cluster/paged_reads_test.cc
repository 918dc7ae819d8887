// ClusterClient reads lists whose pages come from coordinators with different states.
#include <gmock/gmock.h>

#include <mutex>

#include "cluster/cluster_client.h"
#include "cluster/control_methods.h"
#include "cluster/coordinator/job_report.h"
#include "cluster/node/coordinator_link.h"
#include "results/cycle_totals.h"
#include "unit/cluster/simulated_cluster.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

// Two pages of segments.
constexpr uint64_t kTaskCount = 20'010;

std::string format_segment_id(std::string_view run, TaskId task_id) {
  return fmt::format("job/{}/{}", run, task_id);
}

// The one range of the job has been divided into the tasks 1 to kTaskCount, and each has found one cycle. The
// tasks are committed in ascending order from `first_task_id` on, and then from 1 on.
Job make_searched_job(std::string_view run, TaskId first_task_id) {
  Job job;
  job.checkpoint.mutable_partition();
  job.ledger = TaskLedger(std::array{1U});
  SearchResult division;
  for (uint64_t index = 0; index < kTaskCount; ++index) division.add_children();
  job.ledger.apply_commit(job.ledger.make_commit({0}, {division}));
  for (uint64_t index = 0; index < kTaskCount; ++index) {
    const TaskId task_id = 1 + (first_task_id - 1 + index) % kTaskCount;
    SearchResult result;
    result.mutable_segment()->set_id(format_segment_id(run, task_id));
    add_cycles(*result.mutable_totals(), 1, 1, compute_checksum(as_bytes(result.segment().id())));
    job.ledger.apply_commit(job.ledger.make_commit({task_id}, {result}));
  }
  return job;
}

// Two pages of input files, each of one byte. The paths have `name`.
Job make_listed_job(char name, int file_count = 6) {
  Job job;
  for (int index = 0; index < file_count; ++index) {
    FrozenFile& file = *job.checkpoint.mutable_input()->add_files();
    file.set_size(1);
    file.add_copies()->set_path(std::string(size_t{1} << 20, name) + std::to_string(index));
  }
  return job;
}

void expect_segments_of_run(const ResultSnapshot& snapshot, std::string_view run) {
  std::multiset<std::string> ids;
  for (const RangeSegment& segment : snapshot.ranges().at(0).segments()) {
    if (segment.has_blob()) ids.insert(segment.blob().id());
  }
  EXPECT_EQ(ids.size(), kTaskCount);
  for (TaskId task_id = 1; task_id <= kTaskCount; ++task_id)
    ASSERT_EQ(ids.count(format_segment_id(run, task_id)), 1) << "task " << task_id;
}

class PagedReadTest : public testing::Test {
 protected:
  using Handler = std::function<ClientReply(const ClientRequest&)>;

  PagedReadTest() {
    HeartbeatReply heartbeat_reply;
    heartbeat_reply.mutable_term()->set_epoch(1);
    heartbeat_reply.mutable_term()->set_node(coordinator_.get_address());
    link_.record_reply(heartbeat_reply);
    register_rpc(coordinator_, kClientRequestMethod,
                 [this](const ClientRequest& request, const Responder& responder) {
                   const std::lock_guard lock(mutex_);
                   responder.send_reply(encode_message(handler_(request)));
                 });
  }

  ClusterClient& connect_client(Handler handler) {
    const std::lock_guard lock(mutex_);
    handler_ = std::move(handler);
    return client_;
  }

  // A coordinator with `later_job` answers the requests for the second pages, and one with `first_job` all
  // others. With `is_permanent`, the former also answers every request after its first.
  ClusterClient& connect_with_failover(Job first_job, Job later_job, bool is_permanent) {
    return connect_client([this, first_job = std::move(first_job), later_job = std::move(later_job),
                           is_permanent, uses_later_job = false](const ClientRequest& request) mutable {
      uses_later_job = request.page_start() != 0 || (uses_later_job && is_permanent);
      const Job& job = uses_later_job ? later_job : first_job;
      if (request.action() == ACTION_GET_RANGES) return make_range_page(context_, job, request);
      if (request.action() == ACTION_GET_INPUT_FILES) return make_input_page(job, request);
      ClientReply reply;
      *reply.mutable_results() = make_result_snapshot(context_, job);
      return reply;
    });
  }

 private:
  SimulatedCluster cluster_{3};
  const CoordinatorContext context_{cluster_.get_environment(), {}, 2};
  std::mutex mutex_;
  Handler handler_;
  CoordinatorLink link_;
  MemoryBlobs blobs_;
  const TransportOptions options_{.silence_timeout = std::chrono::minutes(2)};
  Transport coordinator_{options_};
  Transport node_{options_};
  ClusterClient client_{node_, link_, blobs_};
};

TEST_F(PagedReadTest, SegmentsContinueOnACoordinatorWithAnotherCommitOrder) {
  ClusterClient& client =
      connect_with_failover(make_searched_job("run", 5), make_searched_job("run", 1), /*is_permanent=*/false);
  expect_segments_of_run(client.get_results("job"), "run");
}

TEST_F(PagedReadTest, SegmentsAreReadAgainIfAnotherRunReplacesThem) {
  ClusterClient& client =
      connect_with_failover(make_searched_job("old", 1), make_searched_job("new", 1), /*is_permanent=*/true);
  expect_segments_of_run(client.get_results("job"), "new");
}

TEST_F(PagedReadTest, SegmentsWithTheCommittedCountButAnotherDigestAreRefused) {
  ClusterClient& client =
      connect_with_failover(make_searched_job("old", 1), make_searched_job("new", 1), /*is_permanent=*/false);
  EXPECT_THAT([&] { client.get_results("job"); }, throws_error(ErrorCode::kCorrupt, "segments of range 0"));
}

TEST_F(PagedReadTest, RangesThatDoNotAddUpToTheStatusAreRefused) {
  ClusterClient& client = connect_client([](const ClientRequest&) {
    ClientReply reply;
    add_cycles(*reply.mutable_results()->mutable_status()->mutable_totals(), 1, 1, 7);
    return reply;
  });
  EXPECT_THAT([&] { client.get_results("job"); }, throws_error(ErrorCode::kCorrupt, "its status has"));
}

TEST_F(PagedReadTest, InputFilesContinueOnlyInTheSameList) {
  const auto load_input_files = [&](Job later_job) {
    ClusterClient& client =
        connect_with_failover(make_listed_job('a'), std::move(later_job), /*is_permanent=*/true);
    ResultSnapshot snapshot = client.get_results("job");
    client.load_input_files(snapshot);
    return snapshot.input().files_size();
  };
  EXPECT_EQ(load_input_files(make_listed_job('a')), 6);
  EXPECT_THAT([&] { load_input_files(make_listed_job('b')); },
              throws_error(ErrorCode::kUnavailable, "changed"));
  EXPECT_THAT([&] { load_input_files(make_listed_job('a', 4)); },
              throws_error(ErrorCode::kUnavailable, "changed"));
}

TEST_F(PagedReadTest, AJobThatMovesToALaterPageIsListedOnce) {
  ClusterClient& client = connect_client([has_moved = false](const ClientRequest& request) mutable {
    ClientReply reply;
    const bool is_first_page = request.page_start() == 0;
    has_moved |= !is_first_page;
    if (is_first_page) reply.set_next_page_start(1);
    if (is_first_page != has_moved) reply.mutable_jobs()->add_jobs()->set_job_id("moved");
    return reply;
  });
  EXPECT_EQ(client.list_jobs().jobs_size(), 1);
}

}  // namespace
}  // namespace roundtrip
