#include "results/export/export_watchdog.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/error.h"
#include "unit/support/temporary_directory.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

using namespace std::chrono_literals;

TEST(ExportWatchdogTest, WaitsForASlowOperationWhileTheFileSystemAnswers) {
  const TemporaryDirectory directory;
  EXPECT_NO_THROW(run_with_watchdog(directory.get_path(), [] { std::this_thread::sleep_for(6s); }, 4s));
}

TEST(ExportWatchdogTest, RethrowsTheErrorOfTheOperation) {
  const TemporaryDirectory directory;
  EXPECT_THAT(
      [&] { run_with_watchdog(directory.get_path(), [] { throw Error(ErrorCode::kDiskFull, "full"); }); },
      throws_error(ErrorCode::kDiskFull, "full"));
}

}  // namespace
}  // namespace roundtrip
