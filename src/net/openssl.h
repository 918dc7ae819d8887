// Ownership of OpenSSL objects, and the text of its errors.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>

#include "base/error.h"

namespace roundtrip {

template <auto free_object>
struct OpensslDeleter {
  template <class T>
  void operator()(T* object) const {
    free_object(object);
  }
};

template <class T, auto free_object>
using OpensslPointer = std::unique_ptr<T, OpensslDeleter<free_object>>;

// Describes the oldest error of the calling thread, and clears its error queue.
inline std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

// Throws kInvalidInput, naming `action`.
inline void check_openssl(bool is_successful, std::string_view action) {
  if (!is_successful) throw Error(ErrorCode::kInvalidInput, "cannot {}: {}", action, take_openssl_error());
}

}  // namespace roundtrip
