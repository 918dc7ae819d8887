#pragma once

#include "api/protocol/api_error.h"

namespace roundtrip {

enum class ExitCode : uint8_t {
  kSuccess = 0,
  kFailure = 1,
  kBadInput = 2,
  kPartial = 3,
  kUnknown = 4,  // job or account
  kUnreachable = 5,
};

inline ExitCode to_exit_code(ApiErrorKind kind) {
  switch (kind) {
    case ApiErrorKind::kInvalidInput:
    case ApiErrorKind::kConflict:
    case ApiErrorKind::kTooLarge:
      return ExitCode::kBadInput;
    case ApiErrorKind::kNotFinished:
      return ExitCode::kPartial;
    case ApiErrorKind::kNotFound:
    case ApiErrorKind::kUnknownJob:
    case ApiErrorKind::kUnknownAccount:
      return ExitCode::kUnknown;
    case ApiErrorKind::kUnavailable:
      return ExitCode::kUnreachable;
    default:
      return ExitCode::kFailure;
  }
}

}  // namespace roundtrip
