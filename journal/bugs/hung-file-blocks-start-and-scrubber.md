# One hung blob file blocked a node's start and its scrubber

**Found by** a model that tested the core, with a FIFO in a copy's place.

**How it showed.** The node did not start, served none of its other copies, and ignored SIGTERM. On a running node the scrubber stopped at the file for good, so
corruption of the other copies went unnoticed (O12, F4).

**Cause.** The start, the scrubber and the retries of unlisted copies each read one file after another on one thread. The forced exit after SIGTERM was armed only once the node had started.

**Fix.** All three read on a pool of the store. The scrubber and the retries continue when their read counts as hung, after 16 probes. No probe runs during the start, so it adds a
thread after each 0.1 s without progress, and after 10 s treats the remaining copies as unreadable. The retries list those again if they were only slow. A thread arms the forced exit during the start.

**Cost.** One more idle thread per node. With a hung file the start takes 10 s longer, and the exit takes 20 s.

**Rejected.** `O_NONBLOCK`, or a check of the file's type: they help only with a FIFO.

**Tests.** `test_node_starts_beside_a_hung_copy_and_serves_the_others`, `test_node_exits_on_sigterm_while_its_start_hangs`, `test_scrubber_continues_past_a_hung_copy` and `hung_file_test.cc`.
