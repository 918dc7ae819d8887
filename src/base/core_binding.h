// The cores on which threads may run.
#pragma once

#include <span>
#include <vector>

namespace roundtrip {

// Of the calling thread, in ascending order. Empty if the system does not tell.
std::vector<unsigned> list_allowed_cores();

// Confines the calling thread to some cores until the end of the scope. The threads that it starts meanwhile
// stay confined, and so do theirs.
class CoreBinding {
 public:
  // Empty `cores` change nothing. Throws kInvalidInput if one is not among list_allowed_cores.
  explicit CoreBinding(std::span<const unsigned> cores);
  CoreBinding(const CoreBinding&) = delete;
  ~CoreBinding();

 private:
  std::vector<unsigned> previous_cores_;
};

}  // namespace roundtrip
