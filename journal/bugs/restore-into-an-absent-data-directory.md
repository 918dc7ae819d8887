# The restore steps misplace the blobs without a data directory

**Found by** a model that tested the fixes.

**How it showed.** The nodes started, but `cycles` exited with 5.

**Cause.** `cp -R` makes an absent target the copy of `blobs` itself.

**Fix.** The steps create the directory first.

**Test.** `test_blobs_are_restored_into_an_absent_data_directory` runs the manual's commands.
