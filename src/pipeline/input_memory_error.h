#pragma once

#include <string>

#include "base/error.h"

namespace roundtrip {

// An input file cannot be read in the task's memory. The task runs again with more, on any node that has it.
// The file is bad input only if no node does.
class InputMemoryError : public Error {
 public:
  InputMemoryError(const std::string& message, uint64_t missing_bytes_min, uint64_t missing_bytes_max)
      : Error(ErrorCode::kInvalidInput, "{}", message),
        missing_bytes_min_(missing_bytes_min),
        missing_bytes_max_(missing_bytes_max) {}

  // Bounds on the memory that the file needs beyond TaskContext::memory_bytes. Both are positive.
  uint64_t get_missing_bytes_min() const { return missing_bytes_min_; }
  uint64_t get_missing_bytes_max() const { return missing_bytes_max_; }

 private:
  uint64_t missing_bytes_min_;
  uint64_t missing_bytes_max_;
};

}  // namespace roundtrip
