# One hung blob file took all of a node's read threads

**Found by** a model that tested the core. Each read of a FIFO in a copy's place kept a thread. The node stayed `up` but served none of its copies, so with
one other node down a complete job was unreadable, and blobs stayed under-replicated (F4, F7).

**Cause.** The hedge hid the hang from readers, and the disk probe uses its own file.

**Fix.** A node whose read threads have all been held for 30 s, the timeout of a read, reports a disk fault, so it is down and its copies are replaced. A node that starts on such a file
does not come up, as with any hung disk.

**Left.** Until then the node counts as a holder. If a second node fails within those 30 s, a blob on both is unreadable until one returns, as with any two
failed machines. The finder's script does that, and so still exits with 1 when the job is quick. The scrubber probably blocks on the file too.

**Failed try.** With 15 s, a model that tested the fix saw nodes go down whose reads took 16 s and succeeded.

**Rejected.** Refusing reads of a blob while an earlier one is pending. Four reads can start before the first is overdue, and a short limit fails reads on a slow disk.

**Test.** `BlobStoreTest.ReportsAFaultWhileHungReadsHoldAllThreads`.
