# On MinIO an interrupted export kept its staged parts

**Found by** a model that tested the connectors.

**How it showed.** After SIGTERM and a later `export --overwrite` with exit code 0, four multipart uploads remained on MinIO 2025-01-20. No result was wrong.

**Cause.** Until the commit record exists, the parts were found only by listing the uploads under the export's prefix. MinIO lists uploads only for a whole key, or without a prefix.

**Fix.** If that listing is empty, the revocation of a claim and the start of an export list the uploads of the whole bucket, and select those under the prefix.
An error of that request is ignored, because a bucket policy may deny it. No other fix was tried.

**Cost.** On any server, a failed or partial export may list the bucket's uploads once. On MinIO every export does.

**Tests.** `test_failed_export_aborts_its_uploads_without_a_listing_by_prefix` and `test_overwrite_aborts_earlier_uploads_without_a_listing_by_prefix` fail without the fix.
A proxy gives SeaweedFS the listing of MinIO. `test_export_needs_no_permission_to_list_the_uploads_of_the_bucket` covers the denial.

The original case waits for four parts, and its export had only two when it was repeated. With four times its input, on one MinIO server, four uploads remained
in two of two runs without the fix, and none in two runs with it. A distributed or restarted MinIO was not tested.
