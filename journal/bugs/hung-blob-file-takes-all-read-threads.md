# One hung blob file took all of a node's read threads

**Found by** a model that tested the core. Each read of a FIFO in a copy's place kept a thread. The node stayed `up` but served none of its copies, so with
one other node down a complete job was unreadable, and blobs stayed under-replicated (F4, F7).

**Cause.** The hedge hid the hang from readers, and the disk probe uses its own file.

**Fix.** Once four reads for other nodes run, each further blob gets one thread, up to 32 (`ReadPool`). The reads of a hung file therefore wait only for each other, and the
node stays up. Local reads follow the same rule, with 32 and 64. A node whose threads have all been held for 30 s, the timeout of a read, reports a disk fault.

**Cost.** A node that serves many blobs at once may start 32 read threads instead of four.

**Failed try.** The disk fault alone. The node stayed down for as long as the reads hung, so a blob whose other holder failed before its repair stayed unreadable.

**Failed try.** With 15 s, a model that tested the fix saw nodes go down whose reads took 16 s and succeeded.

**Rejected.** Refusing reads of a blob while an earlier one is pending. Four reads can start before the first is overdue, and a short limit fails reads on a slow disk.

**Tests.** `test_many_reads_of_a_hung_copy_leave_the_last_copies_of_other_blobs_readable`, `HungFileTest.ReadsOfOneBlobLeaveThreadsForTheOthers` and
`BlobStoreTest.ReportsAFaultWhileHungReadsHoldAllThreads`.
