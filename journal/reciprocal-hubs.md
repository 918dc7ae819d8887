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
| First a pass that only propagates what all walks of an entry have in common | Kept. It cannot grow the graph, and it removes every walk that passes a cut vertex twice |
| Skip an edge that returns to its source's only predecessor, while the join links it | Kept. Together with drawing no large sample before the first pass: 51.8 to 10.3 CPU seconds on `reciprocal_tree 100000` at k = 10, in one process on a loaded machine. The sample had been 30% of the profile, the rewrite 31% |

The sample affects only speed: a rewrite removes only walks that repeat a vertex, and the final test of each pair stays.

## What remains

Steps 1 to 3 do not know of repeats. In the two-way tree, each of the 300 inner vertices that ranks below the root
expands the whole tree, so the cost is the edges times the number of hubs, not the edges alone. Dropping the returning
edges during the expansion would end those searches two layers earlier.

`docs/performance.md` has the figures of each shape.
