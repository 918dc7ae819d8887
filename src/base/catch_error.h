#pragma once

#include <new>
#include <optional>
#include <system_error>

#include "base/error.h"

namespace roundtrip {

// Runs `action`, and returns whatever it throws as an Error.
template <class Action>
std::optional<Error> catch_error(const Action& action) {
  try {
    action();
    return std::nullopt;
  } catch (const Error& error) {
    return error;
  } catch (const std::bad_alloc&) {
    return Error(ErrorCode::kOutOfMemory, "the operating system refused an allocation");
  } catch (const std::system_error& error) {
    const bool is_disk_full = error.code() == std::errc::no_space_on_device;
    return Error(is_disk_full ? ErrorCode::kDiskFull : ErrorCode::kUnavailable, "{}", error.what());
  } catch (const std::exception& error) {
    return Error(ErrorCode::kInternal, "{}", error.what());
  }
}

}  // namespace roundtrip
