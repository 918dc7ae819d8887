# A slow replica exceeded its memory

**Found by** the run of `regional-40b` on 400 machines, where one node of 4,005 MiB reached 4,289 MiB.

**How it showed.** Hundreds of workers queried a replica whose host had lost half of its CPU time.

**Cause.** The queued queries were limited to 8,192 a thread, whatever their size. And a full backlog of answers still computed one every 50 ms,
so that a paused peer could not stop the node; on a node that sends slowly, those answers accumulated.

**Fix.** The queries and the answers each have a limit in bytes, and the forced answers have half of it. That is 145 MiB in all on such a node, whose
process overhead has 250 MiB for messages. A replica refuses a query with `kOutOfMemory` while its queue is full. The worker then avoids that replica,
and backs off if all refuse, without counting a failure. Nothing waits in a cycle: a client always reads its answers, and the transport closes the
connection of one that is silent for 5 s.

**Left.** A limit can be exceeded by one query and by the answers that are being computed. Each connection may also hold one partly received query.

**Cost.** A refused query is sent again.

**Test.** `PartitionServerTest.QueuedQueriesFitTheMemory`, `AnswerBacklogTest.ForcesNoQueryWhileTheForcedAnswersAreUnsent` and
`QueryFanOutTest.WaitsForReplicasWhoseQueuesAreFull`. `PartitionServerTest.KnownIssuePartlyReceivedQueriesExceedTheMemory` is an expected failure.
