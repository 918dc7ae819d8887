#pragma once

#include <utility>

namespace roundtrip {

// Runs `action`, which must not throw, at the end of the scope.
template <class Action>
class [[nodiscard]] ScopeExit {
 public:
  explicit ScopeExit(Action action) : action_(std::move(action)) {}
  ScopeExit(const ScopeExit&) = delete;
  ~ScopeExit() { action_(); }

 private:
  Action action_;
};

}  // namespace roundtrip
