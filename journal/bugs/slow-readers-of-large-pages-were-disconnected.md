# Slow readers of large pages were disconnected

**Found by** a model that tested [the disconnection of stalled clients](unread-large-pages-blocked-other-pages.md), which caused it.

**How it showed.** While another page waited for a slot, a command that read a page of 10 MB at 20 to 70 KB/s exited with 5.

**Cause.** The node's send queue did not change for 5 s. Presumably, the client's kernel reopens a zero window only once a fraction of its autotuned receive buffer is free. That was not traced.

**Fix.** The timeout is 25 s, which still ends before the waiting page's 30 s. With a page waiting for two minutes, pairs of readers at 15, 20, 30, 50 and 70 KB/s received whole pages. One of two at 10 KB/s was disconnected.

**Cost.** A page behind stalled clients waits 25 s instead of 5 s.

**Test.** `HttpServerTest.StreamKeepsTheSlotOfALargeResponseBeyondOneStallTimeout`. `SlowlyReadStreamKeepsTheSlotOfALargeResponse` now sets the option, so that it keeps its limit of 5 s.
