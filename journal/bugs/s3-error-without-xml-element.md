# An S3 error without an XML element crashed one node after another

**Found by** a model that tested the clients, with a mock server (bug 92,
`clients2/s3_error_without_xml_element_crashes_nodes.py`).

**Symptom.** A 5xx response whose body was only `<?xml ...?>` or `<!DOCTYPE html>` ended the node with SIGSEGV. The coordinator
gave the task to the next node, so each such response ended one more.

**Cause.** The AWS SDK (1.11.833) parses an error's body, and reads the root element without checking that there is one.

**Fix.** Every request of inputs and exports uses the client of `create_s3_client`, which now overrides `BuildAWSError`. A body that
parses but has no element counts as no body, so the HTTP status decides whether to retry. Arrow's file system sends no request but
the HEAD for a bucket's region, which has no body. The command line and backups do not talk to S3.

The check must parse the same bytes as the SDK. A read of 16 KiB or more gave the SDK its whole buffer, so the parser also saw the
stale bytes behind the error, and the error lost its code (`clients2/retryable_s3_error_fails_job.py`, one half of bug 98). A NUL
now terminates the body.

**Not covered.** The SDK's credential providers have their own HTTP clients, and were not tested.

**Cost.** One more parse of each error document.

**Tests.** `test_error_without_an_xml_element_is_retried`, `test_s3_error_without_an_xml_element_is_retried` and
`test_error_of_a_large_read_is_parsed_without_the_rest_of_the_buffer`. All three fail without the fix.
