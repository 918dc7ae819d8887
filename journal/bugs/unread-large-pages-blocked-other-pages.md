# Unread large pages blocked a node's other pages

**Found by** a model that tested [the memory bound of pages](pages-of-long-ids-exceeded-the-memory.md), which caused it.

**How it showed.** Two clients requested a page of several MB from a node of 128 MiB, and stopped reading. Every other page of cycles then failed with `unavailable`.

**Cause.** A streamed page holds its slot while it writes. Only buffered responses were subject to the rule that disconnects stalled clients.

**Fix.** The oldest request that waits for such a slot samples the holders' sockets, and disconnects one whose write and send queue have not moved for 25 s ([at first 5 s](slow-readers-of-large-pages-were-disconnected.md)).
Completed writes alone would not do, because the kernel wakes a writer only after a third of its send buffer, over 1 MB, has drained.
Moving large pages to the streams' slots was rejected: they would wait behind streams of hours, and block those in turn.

**Cost.** The waiting page takes 25 s longer. A client that reads less than one step of its receive window in 25 s looks stalled. Clients that read slowly still keep their slots.

**Test.** `test_unread_large_pages_block_no_other_page`, and `HttpServerTest.UnreadStreamLosesTheSlotOfALargeResponse`. `SlowlyReadStreamKeepsTheSlotOfALargeResponse` and
`UnreadStreamKeepsTheSlotOfAStream` check who is not disconnected.
