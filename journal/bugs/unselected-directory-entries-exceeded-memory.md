# Directory entries that were no input exceeded the node memory

**Found by** a model that tested clients.

**How it showed.** For one file beside 1.5 million others, nodes of 512 MiB peaked at 645 MiB with a local glob, and at 588 MiB with an S3 object named alone.

**Cause.** A listing returned all entries of a directory, and two checks copied all their names.

**Fix.** A listing takes a predicate. It keeps the entries that the pattern matches, the markers of tables and commits, and the checksum files
and temporary names of selected paths. All patterns are resolved before the first is expanded, since a marker may concern a later one.

**Test.** `test_unselected_directory_entries_take_no_memory` in `test_input_memory.py`. `KeepsTheMarkersOfALaterPattern` in `delivery_check_test.cc` and
`test_file_in_transit_below_an_empty_name_is_refused` in `test_s3_listing.py` show that the predicate loses no evidence.
