# An export aborted another writer's uploads

**Found by** a model that tested the fixes.

**How it showed.** An export to S3 aborted the multipart uploads `cycles/part-00000.parquet` and `_IN_PROGRESS-notes.txt` under its prefix.

**Cause.** `discard_revoked_files` accepted names of parts and markers without an export ID. The bucket listing of 3ca7ef6 extended that to MinIO.

**Fix.** These names need an export ID. An upload of `manifest.json` is still aborted, because that fences an earlier export.

**Test.** `test_export_keeps_uploads_without_an_export_id`.
