// A system call on a hung mount cannot be interrupted, so an export makes its calls on threads that it can
// abandon. They hold none of the node's thread pools or reader memory.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>

namespace roundtrip {

inline constexpr std::chrono::seconds kMountTimeout{20};

// Runs `operation` on a new thread, and rethrows its error. It may take any time while the file system still
// answers requests to create a file in `directory`. Throws kUnavailable after `timeout` without an answer;
// `operation` may then continue at any time, so it must own all that it uses.
void run_with_watchdog(const std::filesystem::path& directory, std::function<void()> operation,
                       std::chrono::milliseconds timeout = kMountTimeout);

}  // namespace roundtrip
