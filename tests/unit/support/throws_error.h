#pragma once

#include <gmock/gmock.h>

#include <string>

#include "base/error.h"

namespace roundtrip {

// Matches a function that throws an Error with `code`, and with `text` in its message.
inline auto throws_error(ErrorCode code, const std::string& text = "") {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::get_code, code),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

}  // namespace roundtrip
