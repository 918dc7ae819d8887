# `NoSuchBucket` for a subdirectory shortened an S3 input

**Found by** a model that ran the cluster tests under load: `test_missing_bucket_on_a_later_page_does_not_shorten_the_listing` failed once.

**Symptom.** The job completed with one of two files.

**Cause.** `NoSuchBucket` on the first page of any prefix meant that the prefix is empty, also for a subdirectory that the parent's listing had
just returned. The test failed every second request for the prefix, so which page got the error depended on the order of the requests.

**Fix.** The error means "no files" only until the client has listed a page of the bucket. The mock now fails exactly the later pages.

**Test.** `test_missing_bucket_in_a_subdirectory_does_not_shorten_the_listing`.
