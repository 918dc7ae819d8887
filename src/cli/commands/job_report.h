// A JobStatus document as text for people, and as an exit code.
#pragma once

#include "api/protocol/json.h"
#include "cli/exit_code.h"

namespace roundtrip {

// To stdout.
void write_job_status(const Json& status, bool json);
std::string format_job_list(const Json& jobs);
// "about 1,200 cycles, 5 KiB per copy, 3 s to go (from a sample of the search)"
std::string format_estimate(const Json& estimate);
std::string format_heaviest_accounts(const Json& estimate);

bool is_job_terminal(const Json& status);

// The outcome of waiting for a job. Explains on stderr any code but kSuccess.
ExitCode report_job_outcome(const Json& status);

// For a document with the keys `partial` and `finished_ranges`. Lists the ranges on stderr if it is partial.
ExitCode report_coverage(const Json& document);

}  // namespace roundtrip
