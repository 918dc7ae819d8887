# A rolled-back S3 upload mixed two versions of the input

**Found by** a model that tested the clients, on a versioned bucket of SeaweedFS. It is a race.

**Symptom.** An object was replaced during a read, and that version was deleted again. The job completed with a cycle that neither version has.

**Cause.** A task compared the ETags of HEAD requests before and after its reads, which were equal, but not those of the reads.

**Fix.** Each response must have the ETag of the HEAD request before it, or the task is repeated. `If-Match` was not used, because it
depends on the server.

**Test.** `test_s3_listing.py::test_version_that_exists_only_during_one_read_is_not_mixed_in`.
