#pragma once

#include <chrono>
#include <source_location>
#include <thread>

#include "base/error.h"

namespace roundtrip {

// Polls `condition`. Throws if it is still false after a timeout that only a hang reaches.
template <class Condition>
void wait_until(Condition condition, std::source_location location = std::source_location::current()) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw Error(ErrorCode::kInternal, "timeout at {}:{}", location.file_name(), location.line());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

}  // namespace roundtrip
