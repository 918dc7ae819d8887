# Deleted S3 input stalled a job whose nodes cannot list

**Found by** a model that tested the clients, on a mock. The fix of [input-check-passes-without-running.md](input-check-passes-without-running.md) caused it.

**Symptom.** The nodes had only `s3:GetObject`, and the input was moved after ingest. The job stalled for good in its last check.

**Cause.** Without `s3:ListBucket`, S3 answers 403 for a missing key, and a refused check is not a passed one.

**Fix.** The listing records whether the nodes could list a named object. Only if they could not does 403 count as its deletion. Asking at
the time of the check was rejected: revoked credentials would then pass for a deletion.

**Test.** `test_s3_listing.py::test_refusal_after_ingest_is_a_deletion_only_without_the_permission_to_list`.
