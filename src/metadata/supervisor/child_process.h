#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

namespace roundtrip {

// A child process that the kernel kills when the thread that started it ends, so also when this process is
// killed. Not thread-safe.
class ChildProcess {
 public:
  // `arguments` begins with the program's path. Standard output goes to `output_descriptor` and standard
  // error to `error_descriptor`; no other descriptor is inherited. A program that cannot be executed exits
  // with status 127. Throws kUnavailable.
  ChildProcess(std::vector<std::string> arguments, std::vector<std::string> environment,
               int output_descriptor, int error_descriptor);
  ChildProcess(const ChildProcess&) = delete;
  // Sends SIGKILL, and waits for the end of the process.
  ~ChildProcess();

  pid_t get_process_id() const { return process_id_; }
  // The status of waitpid if the process has ended. Does not block.
  std::optional<int> poll_wait_status();

 private:
  pid_t process_id_;
  std::optional<int> wait_status_;
};

}  // namespace roundtrip
