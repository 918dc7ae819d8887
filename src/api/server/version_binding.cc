#include "api/server/version_binding.h"

#include <optional>

namespace roundtrip {

std::string bind_version(const RouteCall& call, VersionGetter get_version) {
  if (const std::optional<std::string> version = call.target.find_text("if_version")) {
    if (version->empty()) throw Error(ErrorCode::kInvalidInput, "parameter if_version is empty");
    return *version;
  }
  std::string version = (call.context.client.*get_version)(call.subject);
  // The check follows the read, so a pause at any point cannot bind the request to a later state.
  if (call.request.has_client_closed()) {
    throw Error(ErrorCode::kUnavailable,
                "the client closed its connection, so its request without if_version is not executed");
  }
  return version;
}

}  // namespace roundtrip
