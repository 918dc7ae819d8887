# The estimate comes from a sample of the search itself

## Problem

A user decides from the estimate whether to let a job run, and the disk projection stalls a job because of it. The
model of a random graph with the same degrees was 20 times too high on `powerlaw-300m` and 7,000 times too low on
`chains-20m`. Extrapolating from the count of finished ranges failed too: 95% of the cycles of `powerlaw-300m` were
committed when 3 of its 512 ranges had finished, and a search of 90 s showed "29 min to go".

## Options

| Option | Outcome |
|---|---|
| Estimate cycles by sampling paths before the search | Not built: a further phase, which would measure neither bytes nor time |
| Start one task of about a dozen ranges first; extrapolate within a range, interpolate between ranges | Chosen. The tasks are part of the search, so no work is added |
| Extrapolate the tasks' elapsed time | Dropped: 3.9 times too long on `powerlaw-30m`. The sample runs beside the hubs' slices and waits for them |
| Extrapolate the workers' CPU time, times the overall ratio of elapsed to CPU time | Chosen: 1.4 times |
| Let the model set the time slice during the sample | Dropped: at k = 12 a job needed 67 s to stall. With the shortest regular slice the whole test takes 20 s |

A slice is an interval of hashed vertex IDs, so its width is the expected share of its start vertex's work. That lets
one slice stand for a whole hub.

## Result

Estimated total divided by actual total, on 8 nodes with one thread each. The machine was overloaded (load average 130
on 32 cores), so the times are rough.

| Graph | Search | Model: cycles | First measured estimate after | Cycles | Bytes | Time |
|---|--:|--:|--:|--:|--:|--:|
| `powerlaw-30m` | 12.3 s | 2.8 | 3.6 s | 0.95 | 1.07 | 1.42 |
| `chains-20m` | 2.2 s | 0.00014 | 1.5 s | 0.98 | 0.98 | 1.24 |
| `hub-50m` | 18.6 s | 0.91 | 6.1 s | 1.03 | 1.01 | 1.44 |
| `powerlaw-1m`, k = 9, `--count-only` | 7.8 s | 3.5 | 1.8 s | 0.87 | | 0.70 |

Bytes can be further off when a search has only a few ranges: 0.20 on the Bitcoin OTC graph, which takes one second.

## Disk projection

The model never stalls a job. The measured estimate does when it exceeds the free space by the factor
max(2, free bytes / written bytes). A fixed factor would have to be large to be safe early, and would then stop a
job only when the disks are almost full.
