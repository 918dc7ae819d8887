# Renamed parts took quadratic time

**Found by** a model that tested the input fixes.

**How it showed.** Intact Hadoop parts with a header above 512 bytes, renamed and compressed, took 58 s for 1,200 parts and 201 s for 2,000.

**Cause.** The parts share their first chunk, so the listing mostly predicted another part's last CRC. Each part then searched all checksum files of its directory.

**Fix.** A search records the name of each checksum file by its signature, for all read tasks of the process. A later part reads only that file, so a stale entry causes a search and never a wrong verdict.

**Cost.** A node keeps the names of its last search and at most 32,768 earlier ones. A file that shares the first chunk but has no checksum file still causes a search.

**Test.** `test_renamed_parts_with_one_first_chunk_share_a_search` in `test_s3_listing.py`.
