# A hung copy counted as healthy

**Found by** a model that tested the core.

**How it showed.** 100 s after one read of a segment's copy hung, `under_replicated_blob_count` was 0. The loss of the other holder then made a complete job unreadable (F4).

**Cause.** Only a node whose read threads [were all held](hung-blob-file-takes-all-read-threads.md) reported a fault. After one hedge the readers avoid the node, so that did not happen.

**Fix.** The store tracks its pending reads, those of the scrubber too. One that outlasts 16 successful probes of the disk makes its copy unreadable, and so repaired.
Probes are counted instead of seconds, so that a paused process or a hang of the whole disk unlists nothing.

**Failed try.** A model that tested the fix hung every copy of a blob. Repair then read them again and again, until the nodes had no read thread left.
Reads of such a copy now fail at once while two are pending (`LocalStoreTest.HungCopyHoldsFewThreads`).

**Test.** `test_hung_copy_is_replaced`.

**A fault of that fix.** Retries waited for a hung read to end. If two reads of every copy never did, the blob stayed unreachable although its files were readable again.
Retries now run on [threads that nobody waits for](hung-file-blocks-start-and-scrubber.md), and a copy that verifies ignores its earlier reads. A blocked thread cannot be
reclaimed, so a retry starts only when the latest hung read has a third of the age of the first. The cost: a copy may return half the duration of its hang late.
The tests are `test_copies_are_read_again_although_earlier_reads_never_end` and `HungFileTest.RetriesBlockFewThreadsAndListTheCopyAgain`.
