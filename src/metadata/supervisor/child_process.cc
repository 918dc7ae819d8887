#include "metadata/supervisor/child_process.h"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <system_error>

#include "base/error.h"

namespace roundtrip {
namespace {

constexpr int kExecFailedStatus = 127;
// Linux 5.9 added close_range; the sysroot's headers are older.
constexpr long kCloseRangeSystemCall = 436;

std::vector<char*> make_pointer_list(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// posix_spawn cannot set a parent-death signal, and fork would copy the page tables of the whole graph. The
// child shares this process's memory until execve, so it makes only raw system calls.
[[gnu::noinline]] pid_t start_process(char** arguments, char** environment, int output_descriptor,
                                      int error_descriptor) {
  const pid_t parent_id = getpid();
  const long descriptor_limit = sysconf(_SC_OPEN_MAX);
  const pid_t process_id = vfork();
  if (process_id != 0) return process_id;
  syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (syscall(SYS_getppid) != parent_id) _exit(kExecFailedStatus);
  syscall(SYS_dup2, output_descriptor, STDOUT_FILENO);
  syscall(SYS_dup2, error_descriptor, STDERR_FILENO);
  if (syscall(kCloseRangeSystemCall, STDERR_FILENO + 1, ~0U, 0) != 0) {
    for (long descriptor = STDERR_FILENO + 1; descriptor < descriptor_limit; ++descriptor) {
      syscall(SYS_close, descriptor);
    }
  }
  execve(arguments[0], arguments, environment);
  _exit(kExecFailedStatus);
}

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> arguments, std::vector<std::string> environment,
                           int output_descriptor, int error_descriptor) {
  // No signal handler of this process may run in the child. The Go runtime unblocks the signals that it
  // needs.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_mask);
  process_id_ = start_process(make_pointer_list(arguments).data(), make_pointer_list(environment).data(),
                              output_descriptor, error_descriptor);
  const int error_number = errno;
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  if (process_id_ < 0) {
    throw Error(ErrorCode::kUnavailable, "cannot start {}: {}", arguments.front(),
                std::generic_category().message(error_number));
  }
}

ChildProcess::~ChildProcess() {
  if (wait_status_) return;
  kill(process_id_, SIGKILL);
  while (waitpid(process_id_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

std::optional<int> ChildProcess::poll_wait_status() {
  int status = 0;
  // An error means that the process has ended and was collected elsewhere.
  if (!wait_status_ && waitpid(process_id_, &status, WNOHANG) != 0) wait_status_ = status;
  return wait_status_;
}

}  // namespace roundtrip
