# Reading results: streams, lookups, an account's cycles, export

All figures are from 32 local nodes (`--threads 1 --node-memory 512MiB`, data in tmpfs) on 32 virtual cores that other
builds and tests were using. Wall times are therefore pessimistic, and CPU times are inflated by shared cores.

## Who decodes `roundtrip cycles`

The target is 10M cycles/s as CSV to one client. `powerlaw-30m` has 122M cycles: 451 MiB of segments, 9.7 GB of CSV.
Both designs exist, because HTTP clients need text. Three alternating rounds, load average 24 to 366:

| Design | Seconds | Cycles/s |
|---|---|---|
| The node formats on the request's thread, to `/dev/null` | 34.2, 66.0, 32.0 | 1.8 to 3.8M |
| The client downloads segments and formats on 6 threads, to `/dev/null` | 3.7, 4.1, 3.2 | 30 to 39M |
| The same, into `wc -l` | 8.5, 13.8, 9.6 | 8.9 to 14M |

The client downloads. It also gains failover: it takes one snapshot and then reads immutable byte ranges, so any node can
serve the next range, whereas a text stream that breaks can only be reported. The first plan, one framed stream of raw
blocks, would have needed a resume protocol for that and was not built. `--account` and `--limit` use the node's text.

Into a pipe, 12 to 15 s of system time are the limit. A bare writer and `wc -l` reached 2.0 to 2.8 GB/s for pipe sizes of
64 KiB to 1 MiB and writes of 16 to 256 KiB, with no clear winner, so the sizes are not the cause. `vmsplice` was not
tried: a reader that splices would see reused buffers.

A stream that fails after its header must not look whole. Trailers are dropped by most clients, so the server writes the
error as a last line and closes without the final chunk, which every HTTP client reports. The header is sent with the
first rows, so an early failure is still an ordinary error status.

## Lookups

One thread does the socket I/O and each request in progress has a pool thread, since every call below the API blocks. A
profile of uncached lookups had 67% of the time in the kernel, mostly `futex`, `epoll_wait` and `sendmsg`: the cost is
the wake-ups on two nodes, not the work. With one connection per node, `wrk` measured 32,000 to 49,000 lookups/s (p99
2.3 to 9.6 ms) at load averages of 39 to 180, and 18,000 to 24,000 in four runs at 112 to 144. During a search it
measured 16,600/s with p99 of 17 to 27 ms. No run had a quiet machine, so 50,000/s is not shown.

A cache of 16,384 answers per node removes the second node for frequent accounts. CPU microseconds per lookup over all
nodes, alternating, 5 s from a cold cache, load average 450 to 740, drawn from all 1.67M accounts:

| Traffic | Without | With |
|---|---|---|
| Zipf, exponent 1 | 421, 452, 426 | 299, 307, 342 |
| Uniform | 404, 412, 431 | 454, 428, 449 |

It is kept: it saves 27% on skewed traffic and cost 7% on uniform traffic.

## An account's cycles

The expectation was that a first page within 1 s on `powerlaw-300m` needs a filter per block. It does not yet: each node
scans the account lists of its own segments (2.9 GiB in all, in memory here) and returns only the matching blocks'
locations. Nine accounts took 0.19 to 0.45 s, and 2.4 CPU seconds each. The time grows with the bytes per node, so cold
disks would need the filter.

## Export

A path that exists on every machine need not be shared, and a path on the client need not exist on any. Comparing host
names or mounts cannot tell. The client therefore writes a marker with a random name, and only nodes that see it write;
if the node that it asks does not, the client downloads and writes itself. The files are listed and their sizes checked
before `_SUCCESS`. At first the marker was checked once; but a paused node could then resume and put a stale part into a
later export, so every part checks it.

| Export to Parquet | Seconds | CPU seconds |
|---|---|---|
| `powerlaw-300m`, on the nodes | 12.9 | 354 |
| `powerlaw-30m`, on the nodes | 4.6, 4.3, 4.2 | |
| `powerlaw-30m`, through the client, 16 threads | 4.1, 4.1, 6.7 | 46 to 49 |

The small job should take 1.5 s on 32 cores. Starting the heaviest parts first did not help (4.3, 4.4, 5.2 s before;
4.5, 5.1, 4.5 s after): three files have over 10M cycles each, from single segments, and a part never divides a segment.
Dividing at block boundaries would remove that tail.

### A deleted S3 object came back

The S3 test failed twice: after `--overwrite`, a CSV part of the first export lay beside the Parquet files. The server's log
showed the delete, a freshly started server that had held writes for 12 s, and its store changing once more after the
second export. The AWS SDK abandons a request after 3 s and repeats it, so the likely cause is an abandoned write that was
applied late. Listing again cannot close that window. The request timeout is now 120 s, which makes abandoned writes rare
but not impossible; the manifest's file list is the authority.

## The memory of streams

A review by a model found that eight HTTP streams of cycles took a node of 256 MiB to 348 MiB beside a job: each held a
decoded block outside the plan. Streams now take the same memory shares as export parts (`ReaderMemory`).

The first idea, a share per block, does not isolate a slow client. The text of a block is sent while the block is
decoded, and can be far too large to buffer, so a stalled client would keep the share for the write timeout of 10 minutes.
Aborting that stream would break loaders that pause. Instead the formatter is preempted: an exception unwinds it, and it
later formats the same block again and discards the bytes already sent. Only the pending chunk outlives the share, which
takes a second thread per stream.

Peak resident MiB of the serving node, of three with 256 MiB and one thread each. The job is `powerlaw-30m`; the eight
streams and a `verify` read the results of a hub graph.

| Version | Streams on an idle cluster | Streams, `verify` and the job |
|---|---|---|
| Before | 137 | 341 |
| Shares and preemption | 95, 94 | 266, 264 |
| And `malloc_trim` after each preemption | 83, 85, 85 | 255, 258, 256 |
| The job with no reader | | 246, 247 |

Readers now add about 10 MiB, within the 16 that the plan gives them. The job alone is 7 MiB above the 240 that remain, so
the sum can still pass the limit by 2 MiB. A larger reserve would close that, but takes memory from every job; it was not tried.

One client reading the 76.7M cycles of `powerlaw-10m` from three nodes, in seconds, alternately, on a busy machine:

| | Before | After |
|---|---|---|
| `roundtrip cycles`, which downloads blobs and takes no share | 2.6, 2.2, 5.8 | 2.2, 1.9, 2.3 |
| Text from the server (`--limit`), where formatting and sending now overlap | 23.9, 19.9, 33.3 | 14.2, 15.7, 15.8 |
