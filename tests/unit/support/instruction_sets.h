#pragma once

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include <functional>

#include "base/scope_exit.h"

namespace roundtrip {

inline void run_with_each_instruction_set(const std::function<void()>& test) {
  const ScopeExit restore([] { hwy::SetSupportedTargetsForTest(0); });
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    test();
  }
}

}  // namespace roundtrip
