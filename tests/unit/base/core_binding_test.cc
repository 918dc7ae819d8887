#include "base/core_binding.h"

#include <gmock/gmock.h>

#include <latch>
#include <thread>

#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

TEST(CoreBindingTest, ConfinesOnlyTheThreadsThatStartInItsScope) {
  const std::vector<unsigned> cores = list_allowed_cores();
  ASSERT_FALSE(cores.empty());
  const std::vector<unsigned> last_core = {cores.back()};
  std::latch has_scope_ended(1);
  std::jthread thread;
  {
    const CoreBinding binding(last_core);
    thread = std::jthread([&] {
      has_scope_ended.wait();
      EXPECT_EQ(list_allowed_cores(), last_core);
    });
  }
  has_scope_ended.count_down();
  EXPECT_EQ(list_allowed_cores(), cores);
  const std::vector<unsigned> absent_core = {cores.back() + 1};
  EXPECT_EQ(catch_error_code([&] { const CoreBinding binding(absent_core); }), ErrorCode::kInvalidInput);
}

}  // namespace
}  // namespace roundtrip
