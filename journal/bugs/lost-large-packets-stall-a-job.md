# A worker that receives no large packets stalls a job

**Found by** a model that tested the core.

**How it showed.** While packets above 1,400 bytes to one worker were dropped or reset, every SCC attempt failed with `no route
leads to`, and no node was excluded.

**Cause.** The probes after an aborted attempt were empty, so they passed and found no cut pair. With TLS, the handshake of a new
connection is itself too large for that limit, but passes one of 2,000 bytes.

**Fix.** A probe carries 2 KiB. The finder's job then completed in 36 s with dropped packets, and in 0.3 s with resets.

**Not tried.** The same fault on the coordinator, or a limit between 2 KiB and the size of a jumbo frame.

**Test.** `tests/faults/test_large_packet_loss.py`.
