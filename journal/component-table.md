# The component table

**Problem.** Any node must answer 50,000 lookups a second from immutable blobs, for up to 2.1e9 accounts, so
nothing proportional to the accounts may stay in memory. The table is written inside the SCC phase, on the
critical path.

**Design.** Each shard is a hash table with 128 accounts per bucket, built by one counting sort. A bucket groups
its rows by component and names each component once, so the giant component costs one label per bucket and a
singleton costs none. A table sorted by account was rejected without being built: it needs a comparison sort of
text IDs, and a resident index or more reads.

**Measured** on 16.7M integer accounts in 32 shards, 90% of them in one component:

| | |
|---|---|
| Size | 4.07 bytes per account |
| Writing one shard of 521,000 accounts, replication included | 30 ms |
| Scan | 197M rows per CPU-second; as CSV 23M; as Parquet 11.6M |
| Lookup in a local copy, two reads | p50 14 us, p99 23 us |

**Wrong guess:** that two small remote reads were cheap enough. Each is an RPC with four thread wake-ups, and
50,000 lookups a second would have taken 7 to 10 cores. The directory is only 1 byte per 16 accounts, so a reader now
caches it when it fits 2 MiB. CPU microseconds per remote lookup, client and server together, in alternating runs on
a machine with a load average up to 85:

| | Two reads | Cached directory |
|---|---|---|
| One thread | 298, 301, 439 | 127, 88, 218 |
| 16 threads | 195, 146, 182 | 95, 77, 88 |
| Batches, with their reads overlapped | 87, 70, 57 | 50, 44, 33 |

The full job's directories (131 MB) do not fit, so its lookups take two reads.

**Open.** Listing the members of a small component scans the table until the last one is found: under 0.1 s of CPU
for 16.7M accounts, but about 10 GB of reads for the full job. A second hash table, keyed by label, would fix that.
