# The blob store

**Problem.** Every checkpoint, partition, component table and segment must be durable on two nodes before it is
committed. The stand-in job passes about 13 GB through the store, a small job writes a few dozen tiny blobs, and
a component lookup reads a few hundred bytes. A paused node must not hold a writer up.

## Decisions

These were made by reasoning. The rejected options were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the checksums go | A table after the payload, 8 bytes per 4 KiB | Interleaved with the chunks: one `pread` fewer for a small read, but a staging copy of every byte written and read |
| Directory layout | One flat directory | A directory per attempt: each search task is an attempt, and would pay a `mkdir` and a third `fsync` |
| Replacing a holder in mid-stream | The stream continues to the survivor, and a spare fetches the finished blob from it | Keeping the blob in memory is unbounded. Spooling it on the writer adds a third copy of every byte, and makes a full local disk fatal. The price: if both holders fail after the first MiB, the attempt is repeated |
| Flow control | One 1 MiB part in flight per holder while the caller fills the next; a receiver with 24 MiB queued refuses a part | A window needs ordering on the receiver. At 2 ms round trip and 110 MB/s, one part in flight should reach about 80% of the link. Not measured on separate machines |
| When a holder is late | The hedge delay counts from twice the time that the fastest holder took | A fixed delay adds copies exactly when a shared disk is saturated |
| A corrupt copy | Unlisted, but kept, and its intact chunks serve reads | Deleting it loses the blob when both copies have one bad chunk each |

## Measurements

Four nodes in one process, on loopback and one local disk, with a load average near 10 on 32 cores. CPU time is
that of all nodes together. Three runs.

| Operation | Wall time | CPU |
|---|---|---|
| Write 512 MiB, one local and one remote copy | 0.83, 0.87, 0.85 s | 2.2, 2.5, 2.4 ns per byte |
| ... of which in `finish`, with write-back started every 4 MiB | 7, 9, 10 ms | |
| Read it from the local copy (page cache) | 0.09, 0.12, 0.09 s | 0.2 ns per byte |
| Read it from a replica | 0.28, 0.29, 0.29 s | 1.3 ns per byte |
| Write a 100-byte blob, two copies, two `fsync` calls each | 1.7, 1.8, 1.7 ms | |

So 6.5 GB in two copies cost about 16 core-seconds.

## Mistakes

- Deadlines first used `condition_variable::wait_for`. In the pinned libstdc++ that waits on the wall clock, so a
  backward clock jump would have delayed every hedge. They now use `WakeSignal`.
- Fencing first deleted only finished copies. The partial file of a dead writer kept its space until the node's
  next write, which a node that reports a full disk may never get.

## Open

A local read is not hedged, so a hung local disk blocks its readers.
