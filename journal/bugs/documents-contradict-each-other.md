# The documents contradicted each other or the code

**Found by** a model that listed the promises of the manual.

**How it showed.** Ten statements had two versions: on a repeated `submit`, deleting input after ingest, the conditions of delayed
requests, a job's name after a restore, the seeds that must return, memory per edge, streams in `--node-memory`, a queued job's `reason`,
an archived job's fields, and the time until a hung disk is `down`.

**Cause.** Changes updated the page of their subsystem, but not the summaries on other pages.

**Fix.** Where the code was right, the page that disagreed was corrected. `DELETE` now requires `if_version`; see
[late-delete-undoes-later-command.md](late-delete-undoes-later-command.md).

Every hang of a disk doubled the probe's timeout, so only the first in an hour was reported within 17 s. Without any doubling, a disk
that is merely overloaded would abort the same work for ever. A second probe now tells the two apart: after a hang it is fast, and only a
slow one doubles the timeout. The kernel's statistics of the device were rejected as evidence of progress: they also move while one file
system is frozen, and a network mount has none.

The second probe alone was not enough, as a model that reviewed it showed with a slow disk queue: once the node was down its queue drained, so
that probe was fast, and ingest restarted for ever. A disk that stalls whenever it is written to cannot be told from a slow one. So the timeout also
doubles when a hang recurs after further writes. The first two hangs, and all of an idle disk, are reported after 15 s.

**Failed try.** The README first took the search's memory, 8 bytes per edge and 16 per account. A model that read the manual found that the
SCC phase needs more, up to 10 and 76. The README now has that figure, and the sizing table has both.

**Tests.** `test_repeated_disk_hang.py` and `DiskHealthCheckTest`. No test compares the pages.
