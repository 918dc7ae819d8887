#include "base/crash_point.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

namespace roundtrip {
namespace {

TEST(CrashPointTest, APausePointStopsTheProcessOnceUntilItIsContinued) {
  const pid_t child_pid = fork();
  ASSERT_GE(child_pid, 0);
  if (child_pid == 0) {
    setenv("ROUNDTRIP_PAUSE_POINT", "test.step:2", 1);
    for (int hit_index = 0; hit_index < 3; ++hit_index) hit_crash_point("test.step");
    _exit(7);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child_pid, &status, WUNTRACED), child_pid);
  ASSERT_TRUE(WIFSTOPPED(status));
  kill(child_pid, SIGCONT);
  ASSERT_EQ(waitpid(child_pid, &status, WUNTRACED), child_pid);
  EXPECT_TRUE(testing::ExitedWithCode(7)(status));
}

}  // namespace
}  // namespace roundtrip
