# A search with a small answer does not end on small nodes

**Found by** a model that tested the core. **Fixed** for the graphs found; a higher limit of the same kind is **open**.

**How it showed.** With `join` on 3 nodes of 128 MiB, k = 16 was still running after 100 CPU seconds on two chains of four banks. `dfs`,
or nodes of 512 MiB, took about 3 or less. No answer was wrong.

1. The first two banks share 2,000 customers: 4.3 million cycles.
2. Each bank has 200,000 customers who pay into 600 branches, which the previous bank also pays: 801,803 cycles.

**Cause.** The [path search](search-with-small-answer-does-not-end.md) gave each of its 16 frames an equal, fixed share of its memory. In the
first graph the second bank had more neighbors on cycles than that held, and got no reduced row. In the second, the 333 customers that the path's
branch blocks exceeded the rare failures of a frame, at 40 bytes each, so the reduced row was valid only for that branch. Either way the hub was
read once per path, the limit of steps abandoned the search, and the kernel's slices multiplied.

**Fix.** Few vertices of a path are hubs, so the frames now share the memory for these lists. A rare failure takes 8 bytes, because the outcomes
of equal weight are summed at once. The path search's total memory and the conditions of a reduced row are unchanged.

**Measured.** CPU seconds of whole jobs at k = 16 on 3 nodes of 128 MiB with one thread, after the fix; single runs on a loaded machine.

| Graph | `join` | `dfs` |
|---|---|---|
| 2,000 shared customers | 1.8 | 1.5 |
| 4,000 shared customers | 3.7 | not run |
| 600 branches | 5.9 | 2.9 |
| 12, 25, 40, 100 or 3,000 branches | 3.5 to 5.0 | not run |

**Open.** A reduced row must still fit the memory. In these graphs the second bank has about 400,000 customers, many routes lead to it from the
first, and it pays accounts that pay the first bank.

| Routes | Accounts | `join` | `dfs` | `join` on 512 MiB |
|---|---|---|---|---|
| 200 | 15,000 | 5.0 | not run | not run |
| 200 | 30,000 | 51 | 6.0 | 5.9 |
| 500 | 30,000 | stopped at 200 | 8.1 | not run |
| 350 | 45,000 | stopped at 107 | 13.1 | 10.5 |

`dfs` has the same limit at about three times the size, by the planner's shares. Rare failures are bounded by the same memory.

**Considered, not built.** Ignoring the limit of steps after a row did not fit. The rereads of consecutive hubs multiply, and searches that the
kernel finishes quickly would then stay in the path search.

**Tests.** `DoesNotSliceAHubWithManyKeptNeighbors` and `DoesNotSliceAHubWithManyRareFailures` in `tests/unit/search/path_search_test.cc` fail
without the fix, and `MatchesBruteForceAtTheMemoryLimitOfReducedRows` checks the cycles where the lists overflow.
`tests/cluster/test_search_work.py` has both graphs, and `test_known_issues.py` the open case.
