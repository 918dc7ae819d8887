#include "cli/local/node_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <ranges>
#include <set>
#include <sstream>
#include <thread>

#include "base/error.h"
#include "cli/files.h"
#include "cli/local/cluster_layout.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;
using namespace std::string_view_literals;

constexpr std::chrono::seconds kExitTimeout{10};
constexpr std::chrono::milliseconds kExitPollInterval{10};

// Fields of /proc/PID/stat; see proc(5).
struct ProcessState {
  pid_t pid = 0;
  char state = 0;
  pid_t parent_pid = 0;
  unsigned thread_count = 0;
  uint64_t start_ticks = 0;

  // The main thread becomes a zombie before the other threads have exited and the sockets are closed.
  bool has_exited() const { return (state == 'Z' || state == 'X') && thread_count <= 1; }
};

std::optional<ProcessState> read_process_state(pid_t pid) {
  const std::optional<std::string> text = try_read_text_file(fmt::format("/proc/{}/stat", pid));
  if (!text) return std::nullopt;
  std::istringstream stream(text->substr(text->rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() < 20) return std::nullopt;
  return ProcessState{.pid = pid,
                      .state = fields[0][0],
                      .parent_pid = std::stoi(fields[1]),
                      .thread_count = static_cast<unsigned>(std::stoul(fields[17])),
                      .start_ticks = std::stoull(fields[19])};
}

// The entries of `directory` that have a number as their name.
std::vector<int> list_numeric_entries(const fs::path& directory) {
  std::vector<int> numbers;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (std::isdigit(static_cast<unsigned char>(name[0])) != 0) numbers.push_back(std::stoi(name));
  }
  return numbers;
}

std::string read_command_line(pid_t pid) {
  return try_read_text_file(fmt::format("/proc/{}/cmdline", pid)).value_or("");
}

std::optional<fs::path> read_node_directory(pid_t pid) {
  constexpr std::string_view kPrefix = "\0node\0--data-dir\0"sv;
  const std::string command = read_command_line(pid);
  const size_t position = command.find('\0');
  if (position == std::string::npos || command.compare(position, kPrefix.size(), kPrefix) != 0)
    return std::nullopt;
  return command.c_str() + position + kPrefix.size();
}

bool is_running(const ProcessState& process) {
  const std::optional<ProcessState> current = read_process_state(process.pid);
  return current && current->start_ticks == process.start_ticks && !current->has_exited();
}

void send_signal(std::span<const ProcessState> processes, int signal_number) {
  for (const ProcessState& process : processes) {
    if (is_running(process)) kill(process.pid, signal_number);
  }
}

// Removes the processes that exit within kExitTimeout.
void wait_for_exit(std::vector<ProcessState>& processes) {
  const auto deadline = std::chrono::steady_clock::now() + kExitTimeout;
  while (true) {
    std::erase_if(processes, std::not_fn(is_running));
    if (processes.empty() || std::chrono::steady_clock::now() > deadline) return;
    std::this_thread::sleep_for(kExitPollInterval);
  }
}

}  // namespace

std::map<fs::path, NodeProcess> find_node_processes(const fs::path& cluster_directory) {
  std::map<fs::path, NodeProcess> processes;
  for (const pid_t pid : list_numeric_entries("/proc")) {
    const std::optional<fs::path> directory = read_node_directory(pid);
    if (!directory || directory->parent_path() != cluster_directory ||
        !directory->filename().string().starts_with(kNodeDirectoryPrefix))
      continue;
    const std::optional<ProcessState> state = read_process_state(pid);
    // Between fork and exec, a node's child has the node's command line.
    if (!state || read_node_directory(state->parent_pid) == directory) continue;
    processes[*directory] = {pid, state->start_ticks, state->state == 'T'};
  }
  return processes;
}

std::multimap<std::string, fs::path> list_node_directories_by_address() {
  constexpr std::string_view kOption = "\0--listen\0"sv;
  std::multimap<std::string, fs::path> directories;
  for (const pid_t pid : list_numeric_entries("/proc")) {
    const std::optional<fs::path> directory = read_node_directory(pid);
    const std::string command = directory ? read_command_line(pid) : "";
    if (const size_t position = command.find(kOption); position != std::string::npos)
      directories.emplace(command.c_str() + position + kOption.size(), *directory);
  }
  return directories;
}

pid_t spawn_node_process(const fs::path& data_directory, std::span<const std::string> options,
                         const fs::path& log_path) {
  // A node that inherited a pipe of the launcher's caller would keep that caller waiting for its end.
  for (const int descriptor : list_numeric_entries("/proc/self/fd")) {
    if (descriptor > STDERR_FILENO) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
  std::vector<std::string> arguments = {fs::read_symlink("/proc/self/exe"), "node", "--data-dir",
                                        data_directory};
  arguments.insert(arguments.end(), options.begin(), options.end());
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  sigset_t signals;
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSIGMASK);
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw Error(ErrorCode::kInternal, "cannot start the node in {}: {}", data_directory.string(),
                std::strerror(error));
  }
  return pid;
}

void stop_node_processes(const std::map<fs::path, NodeProcess>& processes) {
  std::vector<ProcessState> nodes;
  std::set<pid_t> node_pids;
  for (const NodeProcess& process : std::views::values(processes)) {
    nodes.push_back({.pid = process.pid, .start_ticks = process.start_ticks});
    if (is_running(nodes.back())) node_pids.insert(process.pid);
  }
  std::vector<ProcessState> remaining = nodes;
  for (const pid_t pid : list_numeric_entries("/proc")) {
    const std::optional<ProcessState> state = read_process_state(pid);
    if (state && node_pids.contains(state->parent_pid)) remaining.push_back(*state);
  }
  // SIGINT skips the drain. A node that another program has started may ignore that signal.
  send_signal(nodes, SIGINT);
  send_signal(nodes, SIGTERM);
  send_signal(remaining, SIGCONT);
  wait_for_exit(nodes);
  send_signal(remaining, SIGKILL);
  wait_for_exit(remaining);
  if (!remaining.empty()) {
    throw Error(ErrorCode::kInternal, "{} processes did not exit after SIGKILL, among them {}",
                remaining.size(), remaining[0].pid);
  }
}

}  // namespace roundtrip
