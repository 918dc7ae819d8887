#include "cluster/node/execution/worker_host.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "base/catch_error.h"
#include "base/scope_exit.h"
#include "unit/support/default_stack_size.h"
#include "unit/support/temporary_directory.h"

// A sanitizer aborts the process if RLIMIT_AS refuses one of its own mappings.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace roundtrip {
namespace {

// Runs `action` while the address space has room for the stacks of only `thread_count` further threads.
void run_with_thread_limit(size_t thread_count, const std::function<void()>& action) {
  constexpr size_t kStackBytes = size_t{2} << 30;
  size_t mapped_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count;
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_AS, &original_limit), 0);
  rlimit limit = original_limit;
  limit.rlim_cur = mapped_page_count * getpagesize() + thread_count * kStackBytes + kStackBytes / 2;
  ASSERT_EQ(setrlimit(RLIMIT_AS, &limit), 0);
  const ScopeExit restore_limit([&] { setrlimit(RLIMIT_AS, &original_limit); });
  const ScopedDefaultStackSize stack_size(kStackBytes);
  action();
}

// The workers that have started wait at the exchange's first barrier until the attempt is aborted.
TEST(WorkerHostTest, AbortsAnAttemptWhoseWorkersCannotAllStart) {
  constexpr unsigned kWorkerCount = 4;
  constexpr uint64_t kShareBytes = 16 << 20;
  const TemporaryDirectory directory;
  LocalStore local_store({.directory = directory.get_path() / "blobs", .reserve_bytes = 0});
  Transport transport{TransportOptions()};
  BlobStore blobs(transport, local_store, {});
  ComputePool pool(1);
  MemoryBudget memory(kWorkerCount * kShareBytes);
  PartitionServer partitions(transport, blobs, pool, memory, /*thread_count=*/1);
  WorkerHost host(transport, blobs, pool, memory, partitions, directory.get_path() / "spill",
                  /*syncing_attempt_count_max=*/0);
  const ScopeExit stop_transport([&] { transport.stop(); });
  RunWorkersCommand command;
  command.set_job_id("job");
  command.set_worker_share_bytes(kShareBytes);
  for (unsigned index = 0; index < kWorkerCount; ++index) {
    command.add_worker_addresses(transport.get_address());
    command.add_workers()->set_worker_index(index);
  }
  // Worker 0 runs on the calling thread, so the attempt needs three further threads.
  for (const size_t thread_count : {2, 1, 0}) {
    SCOPED_TRACE(thread_count);
    command.set_attempt_id(fmt::format("attempt-{}", thread_count));
    std::optional<Error> error;
    run_with_thread_limit(thread_count, [&] { error = catch_error([&] { host.run_workers(command, {}); }); });
    EXPECT_THAT(error, testing::Optional(testing::Property(&Error::get_code, ErrorCode::kUnavailable)));
    EXPECT_THAT(host.get_progress_by_attempt(), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace roundtrip

#endif
