// The cursor of a page of cycles: the job's ID and the key of the page's last cycle, as text for a URL or a
// shell.
#pragma once

#include <string>

namespace roundtrip {

std::string format_cycle_cursor(const std::string& job_id, std::string_view key);

// Returns the key, which is empty for an empty cursor. Throws kInvalidInput for a malformed cursor, and for
// that of another job.
std::string parse_cycle_cursor(const std::string& job_id, const std::string& cursor);

}  // namespace roundtrip
