# A download passed for a part of another node's Dask output

**Found by** a model that tested the fixes.

**How it showed.** With `--node-local`, one node had `0.part` and `1.part`, and another the half-written `48213.part`. The job completed with 2 of 3 cycles.

**Cause.** Since 6750512, part 0 on any node made every numbered part of that directory complete.

**Fix.** A part on a node without part 0 needs every lower index on some node, and no part of its index with another size.

**Cost.** Dask output that is spread over nodes with a gap in its indexes needs `--manifest`. A download with exactly the next index still has the name of a
valid part, and is read.

**Test.** `test_job_waits_for_a_download_beside_dask_parts_of_another_node`. For the next index,
`test_download_named_like_the_next_dask_part_is_refused` is expected to fail.

**Later.** The open case became a stated limit of the input, which `test_download_that_is_cut_between_two_rows_is_a_shorter_file` pins.
