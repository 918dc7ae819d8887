// Expected failures are thrown as Error. A broken invariant aborts the process.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <source_location>
#include <stdexcept>
#include <string>
#include <utility>

namespace roundtrip {

// The values travel in RPC replies: never renumber them.
enum class ErrorCode : uint8_t {
  kInternal = 1,
  kInvalidInput = 2,  // bad usage or bad input; a retry cannot succeed
  kNotFound = 3,
  kUnavailable = 4,  // a peer or its data is unreachable; a retry may succeed
  kAborted = 5,      // the attempt was cancelled or lost a member
  kCorrupt = 6,      // stored or received bytes failed validation
  kDiskFull = 7,
  kOutOfMemory = 8,  // the work does not fit the memory budget; the message has the bytes needed
  kUnauthorized = 9,
  kConflict = 10,
};

class Error : public std::runtime_error {
 public:
  template <class... Arguments>
  Error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)), code_(code) {}

  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

[[noreturn]] void abort_on_broken_invariant(const char* description, std::source_location location);

// Checked in release builds too. Never use it on external input.
inline void check_invariant(bool condition, const char* description,
                            std::source_location location = std::source_location::current()) {
  if (!condition) [[unlikely]] {
    abort_on_broken_invariant(description, location);
  }
}

}  // namespace roundtrip
