# A refused S3 delete left `_SUCCESS` beside other files

**Found by** a model that tested the clients, with a proxy that refuses deletes.

**How it showed.** If every delete with `If-Match` got 412, `--overwrite` exited with 2, but the earlier `_SUCCESS` stood beside the parts of both exports.
If `s3:DeleteObject` was denied, each failed overwrite added an object `_IN_PROGRESS-ID` to the earlier export (P7, E3).

**Cause.** A 412 counted as a completed delete, and the export noticed `_SUCCESS` only after it had published its parts. The test of `If-Match` created its object before any delete had been tried.

**Fix.** The export changes no other file until a read finds no `_SUCCESS`, and gives up after three deletes. The test of `If-Match` first deletes its absent key,
and removes its object without a condition if the conditional delete leaves it.

**Cost.** One more request per export, and three per overwrite.

**Tests.** `test_s3_server_that_refuses_conditional_deletes_keeps_the_earlier_export` and `test_s3_server_that_refuses_one_conditional_delete_of_success`.
