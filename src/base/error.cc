#include "base/error.h"

#include <cstdio>
#include <cstdlib>

namespace roundtrip {

void abort_on_broken_invariant(const char* description, std::source_location location) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", location.file_name(), location.line(), description);
  std::abort();
}

}  // namespace roundtrip
