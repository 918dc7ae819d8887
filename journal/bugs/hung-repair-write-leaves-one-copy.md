# One hung write during repair left a segment at one copy

**Found by** a model that tested the core, with a preloaded library that blocks the writes of one file.

**How it showed.** After the loss of one of six nodes, one segment kept a single copy although three healthy nodes could take it. Nothing named the
hung node, and the loss of the last holder made `verify` exit with 5 (F4, F7).

**Cause.** Repair ran one copy per blob and waited up to seven days for it. The target's disk probe uses another file, so the node stayed up.

**Fix.** A copy is overdue after 30 s plus 1 s per 2 MB. It is logged, frees its slot in the queue, and another node gets the blob. It continues, so a slow copy still counts.
A node with four overdue copies gets no further one.

**Cost.** A copy that is slower than that may leave a surplus copy.

**Rejected.** A shorter timeout of the command: it marks the target down, and a slow copy would always fail. Counting an overdue copy as failed: a blob that is slowly
read from a damaged source would count as lost.

**The other long commands**, by reading. The sync phase already replaces overdue copies. Manifests and exclusion lists are written with a timeout per holder, and read with a hedge.
A name is released by a timer. A hung deletion or completion log delays only further commands of that kind to that node. A hung step of a job shows as `stalled`.

**Tests.** `overdue_repair_test.cc`.
