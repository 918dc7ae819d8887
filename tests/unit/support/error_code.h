#pragma once

#include <optional>

#include "base/error.h"

namespace roundtrip {

// Returns the code of the Error that `function` throws, if it throws one.
template <class Function>
std::optional<ErrorCode> catch_error_code(Function function) {
  try {
    function();
  } catch (const Error& error) {
    return error.get_code();
  }
  return std::nullopt;
}

}  // namespace roundtrip
