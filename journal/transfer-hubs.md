# Spreading a hub's transfers, and the cost of a transfer in ingest

**Problem.** On an idle machine of 32 cores, with 32 nodes of one thread, 100 million payments under `rings` took 4.2 to 4.4 s, of which ingest took 3.3 to 3.5. DuckDB took
12.5 to 16.3 s, so the job was 3 times as fast where the target is 10. With a merchant that receives 10 million transfers among 10 million other payments, the busiest
node had 2.78 times the mean CPU time, because one `build` task received all the merchant's rows. That task grows with the hub and not with the cluster: the generator's largest firm
receives about 0.4% of all rows, which at 800 compute slots is three times a slot's share (calculated).

The local figures below are from a machine at a load of 100 to 350. On it the CPU time of one program varies by half from minute to minute, so only
runs at the same moment can be compared.

## The hub

| Option | Verdict |
|---|---|
| Make the hub's rows cheaper in `build` | The profile was flat: a third page faults, a quarter edges, a quarter transfers. At best a factor of two |
| `read` sends a target that is frequent in its own rows to the sources | The shards' bytes would depend on the splits, because a hub prunes nothing. A recomputation needs the same bytes |
| Find the hubs in the listing's sample | It reads the first lines of four files, and a merchant may have a file of its own |
| **Stages between `translate` and `build`, beside the `read` tasks** | Chosen. They read the chunks that are already there, so `read`, `number` and `translate` are unchanged, and a job without such a hub has no further stage |

The stages spread only accounts that are certainly hubs, by a lower bound of their rows, and the first round of pruning gets the same records as from `build`. One detail had to change for that:
a hub was defined by its transfers after the removal of self-transfers, which a task that has no vertex numbers cannot count. It is now defined by its rows.

Removing the duplicate edges within each task would have left three quarters of them (calculated for 32 tasks and 500,000 customers), so a further stage does that at the sources.

| Merchant under `rings`, 8 nodes of 256 MiB, single runs | Busiest over mean | CPU seconds |
|---|--:|--:|
| Before | 1.87 | 21.6 |
| After, with the changes below | 1.32 | 15.7 |

## The cost of a transfer

The sorter now appends to groups of accounts that fit the cache, sorts each by radix, and returns pointers to its entries. Short copies are inline, and `build` looks up its targets in batches.
On 30 million payments and 4 nodes, in three pairs of simultaneous runs, the CPU seconds fell from 29.9, 26.4 and 30.5 to 26.2, 22.7 and 24.6. The changes were not measured singly:
consecutive profiles had suggested a gain of 35%, which was mostly the machine's noise.

| Further change | Result |
|---|---|
| A UUID as 17 bytes instead of 37 | Kept. With 10 million payments in Parquet, with IBANs and UUIDs, the peak memory of 4 nodes fell from 521 and 544 MiB to 423 and 467. The CPU time did not change measurably |
| Inlining the parsers of plain times and amounts, whose returned `optional`s stalled on store forwarding | Kept. Relative to the sorting and pruning in the same profile, the row filter fell from 0.49 to 0.31, which is about 5% of the job |
| Parsing times and amounts eight characters at once | Removed. The samples only moved from the callers to the new function |

Two redesigns were rejected by calculation.

- **Prune on summaries.** Send 4 bytes of time and amount to both accounts, return two bits, and send only the survivors whole. It would cut the bytes from 34 to about 20, but it tests both
  directions on all transfers, and cannot exclude refunds. The estimate was 165 ns per transfer against 220 for the present steps once tuned, out of about 700.
- **Leave the details with `read`.** It saves 8 bytes with integer IDs, but needs a row number with each transfer and two more stages. Packing a UUID gets half of that gain where it is large.

Ten times DuckDB would be 1.3 s, or 400 ns of CPU time per payment on all 32 cores without any idle time. The plain job's ingest alone takes 335 ns on rows of half the size, and the job also
finds the components and syncs its copies, which the query does not. So this design cannot reach that target.

## On 131 machines

One run of 3,900 million payments under `rings` on 131 machines of two cores and 8 GiB took 53.3 s: ingest 33.5, SCC 9.8, partition 5.4 and search 4.3. It found 9,205 cycles.
127 of the machines reported their check of the planted rings and the witnesses, all without a failure; the others exceeded the time allowed for it.

| Stage of ingest | Seconds |
|---|--:|
| `read` | 7.4 |
| `verify`, `number`, `translate` | 1.6 |
| The four hub stages | 0.5 |
| `build` | 11.1 |
| Four rounds of `prune` | 6.1, 1.1, 0.5 and 0.3 |
| `store_transfers` | 2.3 |

Ingest sent 188 GB, or 48 bytes per payment, the job spilled 0.2 GB, and the peak memory was 2.8 GiB. The records account for about 40 bytes (calculated). The rest is probably the input of tasks that left their
node, because only 113 to 116 nodes ran the later stages. Leaving the details with `read` would save about 2 s here, and prefetching the moved transfers about 1 s; neither was built, because the target is 90 s.
