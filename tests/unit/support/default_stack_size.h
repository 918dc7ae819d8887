#pragma once

#include <pthread.h>

#include <cstddef>

namespace roundtrip {

// Sets the stack size of the threads that start in its scope.
class ScopedDefaultStackSize {
 public:
  explicit ScopedDefaultStackSize(size_t stack_bytes) {
    pthread_getattr_default_np(&original_);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, stack_bytes);
    pthread_setattr_default_np(&attributes);
    pthread_attr_destroy(&attributes);
  }
  ScopedDefaultStackSize(const ScopedDefaultStackSize&) = delete;
  ~ScopedDefaultStackSize() {
    pthread_setattr_default_np(&original_);
    pthread_attr_destroy(&original_);
  }

 private:
  pthread_attr_t original_;
};

}  // namespace roundtrip
