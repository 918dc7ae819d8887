#include "metadata/supervisor/child_process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

int wait_for_status(ChildProcess& process) {
  wait_until([&] { return process.poll_wait_status().has_value(); });
  return *process.poll_wait_status();
}

TEST(ChildProcess, IsKilledWhenItsParentThreadEnds) {
  std::optional<ChildProcess> process;
  std::thread([&] {
    process.emplace(std::vector<std::string>{"/bin/sleep", "600"}, std::vector<std::string>{}, STDERR_FILENO,
                    STDERR_FILENO);
    // The sanitizers turn vfork into fork, so the child may not have asked for the signal yet.
    wait_until([&] {
      std::error_code error;
      return std::filesystem::equivalent(fmt::format("/proc/{}/exe", process->get_process_id()), "/bin/sleep",
                                         error);
    });
  }).join();
  const int status = wait_for_status(*process);
  EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL);
}

TEST(ChildProcess, InheritsNoDescriptorAndOnlyTheGivenEnvironment) {
  const int descriptor = dup(STDERR_FILENO);
  ChildProcess process(
      {"/bin/sh", "-c",
       fmt::format("test ! -e /proc/$$/fd/{} && test -z \"$HOME\" && exit $STATUS", descriptor)},
      {"STATUS=42"}, STDERR_FILENO, STDERR_FILENO);
  close(descriptor);
  EXPECT_EQ(WEXITSTATUS(wait_for_status(process)), 42);
}

TEST(ChildProcess, ReportsAMissingProgram) {
  ChildProcess process({"/nonexistent/program"}, {}, STDERR_FILENO, STDERR_FILENO);
  EXPECT_EQ(WEXITSTATUS(wait_for_status(process)), 127);
}

}  // namespace
}  // namespace roundtrip
