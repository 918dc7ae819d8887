# Python retried a refusal inside a stream

**Found by** a model that tested the Python client.

**How it showed.** `read_cycles` with a `closed_since` inside a row's day downloaded 400,000 cycles again and again until `timeout_seconds`, and then raised `UnavailableError` without the reason.

**Cause.** A stream that fails after its headers ends with a JSON error line. Arrow's reader took that line for a damaged message, and the client took that for an outage.

**Fix.** The client checks for the line before each message, and raises the same exception as for a refusal before the headers.

**Cost.** An `internal` or `corrupt` error inside a stream is no longer repeated on other nodes.

**Test.** `test_error_line_of_a_stream_is_raised_and_repeated_only_if_unavailable`.
