# Two machines with a file without rows stalled the nightly job

**Found by** a model that read the manual.

**How it showed.** With `--node-local`, two header-only files were one distinct file, so the job waited for good for the other.

**Cause.** Equal content means a copy, so that a replica or a resent file cannot stand in for a missing one. Files without rows are
equal without being copies.

**Fix.** The listing reads the small files whose size several entries of the manifest state, and marks those without rows. Each such
file can satisfy an entry with its name and size. An entry without a size, `--expect-files`, and files with rows count as before.
A replica of a file without rows can satisfy a second entry only if that states the same name and size.

**Cost.** One more read of the first rows of those files.

**Test.** `ManifestCountsIdenticalFilesWithoutRows` and `CopyNeverStandsInForAMissingFile`
in `delivery_check_test.cc`, and `test_nightly_manifest.py`.
