#pragma once

namespace roundtrip {

// Runs one command of docs/cli.md, reports its errors, and returns its exit code.
int run_command_line(int argument_count, const char* const* arguments);

}  // namespace roundtrip
