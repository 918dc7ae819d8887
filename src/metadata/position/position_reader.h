// Gathers what position_rule.h needs for a stopped member.
#pragma once

#include <filesystem>
#include <stop_token>

#include "metadata/position/position_rule.h"

namespace roundtrip {

class Transport;

// `key_prefix` is that of MetadataOptions. Throws as read_log_summary does.
LogPositions read_log_positions(const std::filesystem::path& log_directory, const std::string& key_prefix);

// By address. Asks the witnesses of `record` in parallel, and omits those that do not answer within seconds.
std::map<std::string, LoggedPosition> collect_logged_positions(Transport& transport,
                                                               const PositionRecord& record,
                                                               const std::stop_token& stop_token);

}  // namespace roundtrip
