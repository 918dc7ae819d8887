#pragma once

#include <string>

#include "api/server/api_context.h"

namespace roundtrip {

using VersionGetter = std::string (ClusterClient::*)(const std::string& subject);

// The version that a mutating request is bound to: its parameter `if_version`, or else a version that was
// current while the client waited for the response. Throws kUnavailable if the client has stopped waiting.
std::string bind_version(const RouteCall& call, VersionGetter get_version);

}  // namespace roundtrip
