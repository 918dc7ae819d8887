// The errors of the HTTP API. They refine ErrorCode, so that a client can tell an unknown job from an unknown
// account, and both from a result that does not exist yet.
#pragma once

#include <exception>
#include <string>
#include <string_view>

#include "base/error.h"

namespace roundtrip {

enum class ApiErrorKind : uint8_t {
  kInternal,
  kInvalidInput,
  kUnauthorized,
  kForbidden,
  kNotFound,
  kUnknownJob,
  kUnknownAccount,
  kMethodNotAllowed,
  kConflict,
  kNotFinished,
  kTooLarge,
  kCorrupt,
  kUnavailable,
  kDiskFull,
};

struct ApiErrorTraits {
  std::string_view name;  // the `code` in the JSON form
  unsigned http_status;
  ErrorCode error_code;
};

const ApiErrorTraits& get_traits(ApiErrorKind kind);

class ApiError : public Error {
 public:
  template <class... Arguments>
  ApiError(ApiErrorKind kind, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : Error(get_traits(kind).error_code, format, std::forward<Arguments>(arguments)...), kind_(kind) {}

  ApiErrorKind get_kind() const { return kind_; }

 private:
  ApiErrorKind kind_;
};

ApiErrorKind to_api_error_kind(ErrorCode code);
ApiError to_api_error(const std::exception& exception);

// One line: {"error":{"code":...,"message":...}}
std::string format_error_json(const ApiError& error);
// The inverse. A `body` of another form, such as a proxy's, gives an error that quotes it.
ApiError parse_error_json(unsigned http_status, std::string_view body);

}  // namespace roundtrip
