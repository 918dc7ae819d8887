# A search with a small answer practically never ends

**Found by** models that tested the search and the core. **Fixed**, apart from the cases at the end.

**How it showed.** Four banks in a chain, each with 200,000 customers and a fee account, have no cycle above length 3, but the search at
k = 16 was stuck after 135 CPU seconds. So was a two-way tree of a million accounts. At k = 6, hubs that each have two links to the rest
took 96 CPU seconds against 2.5 with one link. No answer was wrong.

**Cause.** Layers hold walks, not paths, so a hub's customers form a wide layer at every second depth. A search that exceeds a block or a
worker's memory is divided at each wide layer, and the parts multiply. Every start vertex also expands the customers of all later hubs anew.

**Fix.** A depth-first search over simple paths, `src/search/paths`, takes over a start vertex before it is divided, or the slices that an
earlier version stored. It remembers for each hub which neighbors failed, and under which conditions, across paths and start vertices. It
gives up, without having written anything, where the graph is ordinary. A task's new `path_search_hint` affects only speed.

**Considered, not built.**

- Removing every edge whose target lies on all walks to its source. That covers the fee account, but not a hub that is reached by several
  routes, nor the work per start vertex, and each strategy would need its own form.
- Searching each biconnected block by itself. One edge between two customers joins the blocks.
- Loading the reachable graph into the worker. The bug appears just when that does not fit.

**Failed tries.**

- Slices that the join deferred for lack of time each tried the path search again. Two hubs with 60,000 shared customers took 122 CPU
  seconds instead of 4. It is now tried before that deferral, and the children record that it was abandoned.
- `dfs` learned of the waste only after it had expanded dozens of start vertices, in every range. It now probes first.
- With 512 repeats as the sign to stay in the path search, an ordinary graph with reciprocal edges stayed there: 17 CPU seconds instead of 10.
- Rows are padded with vertex 0, so the edges that close its cycles need a query of their own.

**Measured.** CPU seconds of whole jobs on 3 nodes of 512 MiB with one thread, and 3 partitions; single runs on a loaded machine. The digests
before and after are equal.

| Graph | k | `join` before | after | `dfs` before | after |
|---|---|---|---|---|---|
| Four banks with 200,000 customers each, and 4 edges between customers | 16 | not run to its end | 5.5 | not run | 4.6 |
| Five banks with 20,000 customers each, and 8 such edges | 8 | 0.5 | 0.5 | 1.6 | 0.6 |
| Two-way tree of 200,000 accounts, fan-out 100 | 8 | 1.2 | 0.8 | 9.7 | 1.2 |
| `generate`, 200,000 accounts and 1.5 million edges | 6 | 1.4 | 1.0 | 1.3 | 1.2 |
| 120,000 random reciprocal pairs of 50,000 accounts | 6 | 1.1 | 0.9 | 2.5 | 1.6 |

**Cost.** The path search stores each cycle by itself, and runs a start vertex on one worker, also under `dfs`, whose rows then do leave
their partitions. There is one new kind of partition query. Each slice that an earlier version has stored repeats the path search of its
start vertex: the first job above, upgraded after 20 seconds, took over 300 CPU seconds more. A new job is faster.

**Open.** The kernel's behavior remains where the path search is abandoned: if such hubs also have tens of millions of cycles from one
start vertex, or if many paths end at length k. A tree of small hubs that is deeper than k / 2 is of the second kind. `dfs` then still takes
several times as long as `join`, since its batches share walks through each other's start vertices. It is also abandoned if
[a hub's reduced row exceeds its memory](reduced-rows-exceed-the-memory-of-a-frame.md).

**Tests.** `tests/unit/search/path_search_test.cc` compares with brute force and counts slices and bytes. `tests/cluster/test_search_work.py`
compares CPU times. `SlowJoinTest` guards the first failed try. The test that was meant to do so passed without that fix, as a model that
tested the core showed: other code had tried the path search before the join, and whether the join deferred anything depended on timing.
`SlowJoinTest` calls the join directly, and delays its first block by five times the time before it. `test_known_issues.py` has the open case.
