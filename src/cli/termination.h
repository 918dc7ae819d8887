// Orderly exit on SIGINT, SIGTERM and SIGHUP, for the commands that have something to clean up.
#pragma once

#include <chrono>
#include <stop_token>

namespace roundtrip {

// From now on those signals are only recorded, unless the parent process left them ignored. Ignores SIGPIPE.
void intercept_termination_signals();

// Returns the signal's number, or 0 after a stop request. For one thread at a time.
int wait_for_termination_signal(const std::stop_token& stop_token = {});

bool has_termination_signal();
// Whether SIGINT or SIGHUP has been recorded, before or after any SIGTERM.
bool has_interrupt_signal();
// Like wait_for_termination_signal, for any number of threads. Returns false after a stop request.
bool poll_termination_signal(const std::stop_token& stop_token);

// Throws kAborted if a signal has been recorded. Every polling or retry loop calls it.
void throw_if_terminated();

// If a signal has been recorded, ends the process with it, as shells expect.
void raise_termination_signal();

}  // namespace roundtrip
