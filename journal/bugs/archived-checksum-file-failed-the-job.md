# An archived checksum file failed the job

**Found by** a model that tested the input fixes.

**How it showed.** On S3, HEAD of `.a.csv.crc` succeeded, GET gave 403, and the job failed.

**Cause.** Read tasks tolerated a denial only of HEAD.

**Fix.** They ignore a checksum file whose GET is denied, as the listing does.

**Cost.** The content of such a part is not compared.

**Test.** `test_checksum_file_may_be_archived` in `test_s3_listing.py`.
