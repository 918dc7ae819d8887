# Reciprocal hubs

## The problem

If a hub's neighbors pay it back, most closed walks through it visit it twice. c945caa paired every head with every tail
and tested afterwards. Two hubs with n shared reciprocal neighbors have about n^2 cycles, but n^3 closed walks of six
edges. A two-way tree has only 2-cycles, and exponentially many closed walks. One meeting vertex was also paired without
interruption, so `cancel` had no effect, and its half paths were expanded in memory without a limit.

## Options

| Option | Result |
|---|---|
| Split the graph into biconnected blocks | Not built: one edge between two customers joins the blocks |
| Carry the set of visited vertices with every walk | Not built: it gives up the sharing of predecessors, which ordinary graphs need |
| Sample closed walks, track only the vertices that they repeat, and divide entries by their tracked set | Kept. A graph with fewer than 128 pairs per edge is not even sampled |
| First a pass that only propagates what all walks of an entry have in common | Later replaced; see below. It cannot grow the graph, and it removes every walk that passes a cut vertex twice |
| Skip an edge that returns to its source's only predecessor, while the join links it | Kept. Together with drawing no large sample before the first pass: 51.8 to 10.3 CPU seconds on `reciprocal_tree 100000` at k = 10, in one process on a loaded machine. The sample had been 30% of the profile, the rewrite 31% |

The sample affects only speed: a rewrite removes only walks that repeat a vertex, and the final test of each pair stays.

## On columns

The rewrite now works on a block's columns, and a subset is a 64-bit mask, so a pass tracks up to 64 vertices. The pass that
propagated common vertices is gone: a cut vertex is in every sampled walk, so the first tracked pass removes the same walks.

A rewrite needs its graph in memory. A slice with w wide layers of useless walks is first divided at each of them, so its parts
grow with the w-th power of the size. The edges that return to a sole predecessor are therefore removed from the whole slice
first, if a sample of eight edges of some layer has two. **Wrong guess:** that half of the sample should be required. Edges into
and out of the hubs share a layer, so just under half return; a unit test took 22 s instead of 1.6.

CPU seconds of whole jobs on 6 nodes with `--count-only`, single runs on a loaded machine, with equal digests:

| Shape | k | Growth of edges plus cycles | a57970d | Now |
|---|--:|--:|---|---|
| `shared_hubs` 20,000 and 40,000 | 6 | 4 | 0.7, 2.9 | 0.5, 1.8 |
| `linked_stars` 200,000 and 800,000 | 8 | 4 | 1.1, 26.7 | 0.7, 2.3 |
| `reciprocal_tree` 100,000 and 400,000 | 10 | 4 | 10.0, 81 | 0.9, 3.0 |
| `twin_hubs` 2,000 and 8,000 | 10 | 16 | 0.7, 10.0 | 0.4, 3.0 |
| `bank_hubs` 50,000 | 6 | | 3.3 | 2.2 |

Of eight random graphs of 3 to 200 linked hubs, seven took about as long as before. One with 100,000 vertices at k = 16 took
0.8 s, where a57970d was cancelled after 64.

The tree still took 7 and 70 s after these changes, because each inner vertex expanded all of it. Its gain comes from step 1,
which now stops if one neighbor is the start vertex's only link to the rest of the graph.

## What remains

Otherwise steps 1 to 3 do not know of repeats. Many hubs near each other still cost the edges times the number of hubs, and wide
layers whose vertices each have two hubs as predecessors still multiply the parts once they exceed a block.
