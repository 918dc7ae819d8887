# Delete markers hid S3 input

**Found by** a model that tested the clients, on a versioned bucket of SeaweedFS 4.18.

**How it showed.** A prefix whose first three keys were deleted was read as one empty file, and a `_delta_log` with deleted commits went unnoticed. 888d8f9 had
neither fault. With two delete markers before 1,200 parts, both programs read 1,000 of them. Each job completed.

**Cause.** That server counts delete markers against `max-keys`, and then flags the page as the last. The test for a directory asked for one key. The server also
answers HEAD for a directory, with size 0 and an empty ETag.

**Fix.** Every listing asks for full pages, and such an answer to HEAD is no file. `S3ListingCursor`, which inputs and exports share, ends a listing only when a
request with `start-after` finds no further key, or the server refuses that parameter.

**Cost.** One more request for each listed prefix that has a key. The time was not measured.

**Limit.** If delete markers fill a whole page, that server's answer equals that for a prefix without further keys, so no client can tell. `--manifest` guards against it.

**Test.** `test_versioned_buckets.py`, on a mock of that behavior. The finder's scripts ran on the server itself.
