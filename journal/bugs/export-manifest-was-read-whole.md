# The manifest of an export directory was read whole

**Found by** a model that tested memory limits.

**How it showed.** `POST /v1/export-claims` for a directory with a `manifest.json` of 208 MB took a node of 128 MiB to 234 MiB.

**Cause.** The file was read into one string, up to 4 GiB. Anything under `files`, and a top-level array, was also built as a document.

**Fix.** A SAX handler reads it in chunks of 1 MiB, and keeps only the names of files that exist. The parser buffers each token, so a file with a
token of about 4 MiB or more, or over 64 levels of nesting, counts as another tool's. No export writes either.

**Test.** `test_large_manifest_in_an_export_directory_fits_the_node_memory` in `test_api_memory.py`.
