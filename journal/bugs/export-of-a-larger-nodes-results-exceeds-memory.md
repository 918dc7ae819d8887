# An export of a larger node's results exceeds the memory (open)

**Found by** a model that wrote the tests of readers beside a job.

**How it showed.** A node of 2 GiB computed a job with 100,000 IDs of 1,000 bytes, and restarted with 128 MiB. An export and a `verify` beside another job took it to 143 and
156 MiB. Results that the small node had computed gave 96 MiB. 888d8f9 has it too.

**Cause.** Probably the size of the blocks, which follows the memory of the node that wrote them. That was not confirmed.

**Not tried.** Reserving a reader's memory by the job's largest block, which the job's record would have to store.

**Test.** `test_export_of_a_larger_nodes_results_beside_a_job_fits_the_node_memory` is a strict expected failure. A search that does not end holds
the work memory during the export, and the node peaked at 149 to 154 MiB in six runs. Beside a short job, the peak varied between 113 and 149 MiB.
