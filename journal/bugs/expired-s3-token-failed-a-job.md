# An expired S3 session token failed a job as bad input

**Found by** a model that read the code. Another reproduced it with a mock that answers as S3 does: status 400 with the code `ExpiredToken`, and for HEAD without a body.

**How it showed.** The job was `failed` at the first such response.

**Cause.** The SDK does not retry that code, and any other status 4xx counts as bad input. By reading, it also counted as a missing permission to list object versions.

**Fix.** The S3 client marks `ExpiredToken` as retryable, so the job stalls until the token is renewed. After a HEAD with status 400 it reads one byte of the object to
learn the code. Treating every such HEAD as an outage was rejected, because a permanent error would stall the job.

**Cost.** With a token that nobody renews, a job stalls instead of failing, and an export fails only after its retries. A HEAD with status 400 takes two more requests.

**Test.** `test_expired_token_fails_no_job`, and `test_other_error_with_status_400_is_bad_input` for the other errors.
