#pragma once

#include <string>
#include <thread>

#include "cli/client/api_client.h"

namespace roundtrip {

// Answers the node that runs the export with `claim`, until the thread is destroyed. See
// api/server/export_confirmations.h.
std::jthread start_export_confirmer(const ApiAccess& access, std::string claim);

}  // namespace roundtrip
