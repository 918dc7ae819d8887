# Questions about accounts, and the account index

## Problem

An account's cycles came in no order, with no total, and every question read every segment: 3.3 s on `regional-4b`. A watch list
of 5,000 accounts was 5,000 such scans. The targets, on `powerlaw-300m` and 32 local nodes, are a total and a first page in 20 ms at
p99, also for busy accounts; the largest hub in 1 s; 5,000 ordinary accounts in 2 s; and an index that takes at most half of the job's time
and no more bytes than the segments.

That job has 1.18e9 cycles in 2.04 GB. Its blocks have 2.9e8 accounts in all, so an average account is in about 20 blocks. The largest hub is on
640,008,815 cycles.

## What the index holds

| Option | Estimate | Verdict |
|---|---|---|
| Each cycle under each of its accounts | 7e9 entries of several bytes | Over ten times the segments |
| Each account's first page | 1.6e7 accounts of up to 100 cycles of 25 bytes, and a shuffle of candidates | Too large, and no help for the second page |
| The edges that are on a cycle, searched again for each question | Three hops from an account reach the hubs' rows | Far over 20 ms |
| The blocks of each account | 2 bytes for each of 2.9e8 | A hub is in thousands of blocks |
| The same for each length | 1.3 times that | Each length has 33 times the cycles of the previous one, so a page of 100 can still need 3,000 blocks |
| **The same, with one byte for the smallest first account of each posting** | 3 bytes for each | A first page of N cycles needs at most about N blocks |

The byte is a position on a scale of 254 sampled IDs. A first page needs the smallest few of many, so the sample is spaced geometrically,
from the quantile 2^-15. An even spacing would give every posting of a hub the same value. An account that is itself the smallest on most of its cycles
has equal values throughout, and its page reads all blocks of one length. Lists of up to 16 postings have no such bytes.

The index has 0.41 of the segments' bytes. A watch list does not use it: 5,000 accounts are in nearly every block, and one scan is faster than 15,000 lookups.

## Sorting in bounded memory

An account's cycles must come in order, and the hub has 640 million.

| Option | Verdict |
|---|---|
| An external sort on the node that answers | 8 GB of spill and minutes of one core before the first long cycle, on a node that may be running a job |
| Passes over intervals of keys, with splitters from a sample | Needs the sample, and a second mechanism for an interval that is too large |
| **A merge in which each part is a sorted source that is refilled by reading its blocks again** | No sample and no disk, and a page is just its first round |

The price was that a whole listing read the matching blocks once for each buffer of output, which is quadratic. An external sort has since replaced it; see
"A whole listing in linear time". A list of accounts has no promised order, so it is streamed in one pass.

`accounts` without the index has the same problem with sums. It takes intervals of the accounts' hashes, which any node may shorten when its table is full. The index is in
the same order, so a scan that starts just after the job has completed moves to the index as soon as that exists.

## Where the index lives

Committing its blobs under the job would have involved the job's record, its manifest, repair, the garbage collector, the audit of archived jobs and a new phase.
All of those protect data that cannot be replaced, and an index can. Its blobs therefore have a prefix of their own, one for each build, and are never committed. The last blob of a build lists the
others. A new coordinator finds the prefixes in the nodes' inventories, adopts those with such a descriptor, and deletes the rest. The root has a digest of the
job's segments, which every reader checks, so a stale index costs time but no answer. Nothing is repaired: an index with an unreachable part is built again.

One existing rule did notice the new prefixes. Blobs of an unknown job keep a node from being decommissioned while others are down, since they may be a lost result. It now skips them.

A build is cancelled when a job starts, and keeps nothing. Keeping its chunks would take the memory and the disk that the job needs.

## The cost of the build

`powerlaw-30m` on 4 nodes of one thread, in CPU seconds of all nodes. The machine was shared, so the job's own time is given beside each run. All
runs listed the same accounts and counts.

| Version | Build | Job | Ratio |
|---|--:|--:|--:|
| List every cycle in canonical rotation, and update the cells of its six accounts; a flat hash map in the shard | 19.5, 18.5 | 41.9, 34.5 | 0.47, 0.54 |
| Count by half paths, and prefetch the shard's table in batches of 64 | 12.2 | 34.3 | 0.36 |
| Score integer IDs without a branch | 8.3 | 28.3 | 0.29 |

The changes of the second row were not timed apart. By the profile, listing and counting fell from 1,667 samples to 722, and the shard's table from 1,330 to 515.
Counting by half paths needs the score of every account instead of only the first ones, which is why the third row mattered.

## The cost of a page

A block costs a page about 2 ms, nearly all of it in decoding and pruning the whole block for a few dozen cycles: 35% in `decode_column`, and 17% in
marking and keeping pairings. Rewriting `decode_column` as a prefix sum of steps, to shorten its chain of dependencies, left its share at 34%, and was not kept.

## Results

`powerlaw-300m` on 32 nodes of an idle 32-core machine, three alternating runs of each commit. Every job's answer, and every page's total, lengths and order were checked.

| | 1ce307a: the first row of the table above | 8bad455: the last row |
|---|---|---|
| The job, seconds | 20.0, 18.2, 18.7 | 17.6, 18.2, 18.7 |
| The build, seconds | 5.17, 5.40, 5.49 | 3.55, 3.15, 3.39 |
| The largest hub's page, seconds | 0.11, 0.14, 0.11 | 0.13, 0.11, 0.06 |
| Zipf-distributed pages, p50 and p99 in ms | 20 and 77, 21 and 76, 21 and 79 | 20 and 85, 21 and 81, 21 and 89 |
| Uniformly distributed pages, p50 and p99 in ms | 6 and 24, 6 and 28, 7 and 27 | 6 and 26, 7 and 28, 7 and 29 |
| 5,000 accounts, seconds | 1.02, 1.05, 1.25 | 1.08, 1.12, 1.09 |

**The target of 20 ms at p99 is missed by four times.** The Zipf ranks are those of the accounts' cycle counts, so over a quarter of the requests are for the hundred largest hubs. The later commit
does not change how a page is read, apart from the audit log; its higher p99 is not explained.

**Wrong guess:** that 100 blocks of 2 ms would spread over 32 nodes and take about 12 ms. Two causes are likely, and neither has been measured. The cycles of a hub are mostly in the
segments of its own start, which have three holders each, and a block is only given to a holder. And where a hub with a small ID leads many cycles, many postings have equal scores, so a page reads more than 100 blocks.

## Excerpts of short cycles

Counting the blocks of 600 Zipf-distributed pages showed that both guesses were right, and that the larger cause was a third. A block has 760 KB, 107,000 accounts and 440,000 cycles,
and takes 3 ms. A page read 65 blocks at the median and 294 at p99, which is 229 MB, with up to 15 on one node. The busy accounts' pages have only cycles of lengths 2 to 5, which are 3% of a block.

| Option | Estimate | Verdict |
|---|---|---|
| Store the first page of each account that needs over 48 blocks | 8% of the accounts, 3.6 GB, and a second pass | Larger than the segments |
| Store each cycle up to length 4 under each of its accounts | 53 MB, but it serves only the 5,000 busiest accounts | Length 5 would take 2.7 GB |
| Skip the long cycles while decoding | The block is still read and checked, and length 5 needs its largest layers | Twice as fast at best |
| **Store each block again with only its short cycles, once for each length that is much rarer than the next** | 0.08 of the segments' bytes | The same format and reader, and the postings do not change |

The excerpts travel to the shard tasks and become the start of the shards. That adds no blob to the catalog, and it spreads the blocks of a hub, which are in a few segments, over all nodes.
A task's output is deterministic, so the reader computes the offsets from the sizes in the root.

The machine was shared, so these are the CPU times of all 32 nodes for one page, over the same 600 pages.

| Change | Bytes read | CPU ms |
|---|--:|--:|
| Before | 55.7 MB | 216 |
| Excerpts, and a block goes to an idle node if its holders are busy (not timed apart) | 10.5 MB | 60 |
| `decode_column` with Highway's `LoadExpand` | 10.5 MB | 67 |
| `decode_column` with scalar stores of the explicit steps, and then a vector prefix sum | 10.5 MB | 54 |

`LoadExpand` for AVX2 copies its table of 1 KB to the stack in every call. Reading a part's small blocks in one call took the page of the second largest hub, with 294 excerpts, from 48 to 40 ms of CPU time.

On the idle machine, in three runs, the Zipf-distributed pages then took 5.5 to 6.0 ms at the median and 23.1, 24.1 and 25.5 ms at p99. Uniformly distributed ones took 21.7 to 22.8 ms at p99. The build took 3.6 to 3.8 s, after jobs of 17.6 to 20.7 s.
The earlier commit was not run again. The slow pages are now those of accounts with a few hundred cycles, nearly all of length 6, which need about 100 whole blocks.

Reading fewer blocks in two rounds would gain little: by calculation, the first 101 of an account's 637 cycles are in 75 of its 160 blocks, and one round reads about 100.
So the next step made a block cheaper for one account. The pruning now skips each group of 64 elements that has nothing to keep and each layer without a mark, and the graph's start vertices are checked after the pruning.
Selecting one account from each of the 318 blocks of `powerlaw-30m` fell from 1.86 to 1.32 ms for each MB.

**A bug that only the large job showed:** a restart of the cluster discarded the index. The digest covered the segments in the order of their commits, and a coordinator that loads the job has another order
inside a range. The small jobs of the tests have one commit in each range. The index now lists the segments by blob ID.

## A whole listing in linear time

The merge that refilled its sources was quadratic twice. It read all blocks again for each 4 to 32 MiB of output, and a continuation inside a block enumerated that block from its start. The second also applied to unordered listings.

| Option | Verdict |
|---|---|
| Mark only the accounts between a page's bounds | It still decodes every block for each buffer, and does nothing if the hub itself is the smallest account |
| Each node sorts its matches into a cached file, and serves slices | It needs an external sort on the nodes, and state that must expire and survive the move of a part |
| The answering node reads the blocks and sorts alone | It sends 30 times fewer bytes, but one core enumerates and sorts everything |
| **The parts return sorted runs, and the answering node merges them on its disk** | The nodes keep no state, and a page is the same code with a small count |

The earlier verdict against an external sort was its delay before the first row. A first pass of 65,536 rows removes that, so `| head` stays fast, and the second pass ends when the client has gone. A continuation now names
an outer half path of the block, from which the lister resumes.

An account's 1,992,368 cycles take 3.0 to 4.0 s, and another's 18,533,492 take 19.3 to 20.1 s. One core of the answering node is the limit, and its profile is flat: the merges take a quarter.

The cached list of a job's segments expired after a minute, so a lone investigator paid for loading it with most pages. It is now loaded again in the background while the old one serves.

## On 131 machines

`regional-4b` at 1ce307a, read from the logs of a run that timed the jobs. The two builds that ran to their end took 6.15 and 6.49 s, after jobs of 70 s and more, with about
1,000 tasks in each large stage. A job that was submitted 0.17 s into a build cancelled it 25 ms later. No question was asked. The scheduler ran 73 of 1,042 tasks of `index.postings`
twice, and 28 of 992 in the second build. The heaviest tasks start first, and probably look slow beside the light ones that set the stage's median.
