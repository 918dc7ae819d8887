# Design review of the search

The reviewer is a model. It had not written `src/search`, except for the fingerprints and the reserve that it added just
before (`search-data-flow.md`); for those, this review is not independent. It looked for logic that exists twice, files with
two jobs, dead code, nonstandard names, and statements in `docs/architecture.md` that the code contradicts.

## Documentation

`docs/architecture.md` lacked the fingerprints, and said that a directory depends only on rows below it, although
`partition` uses `scc`. Both are corrected.

## Code

All remedies below are applied. None changes behavior.

| Finding | Remedy |
|---|---|
| About 70 files in one directory | `query/`, `light/`, `heavy/` and `paths/` |
| `BatchSearch` runs rounds, and also predicts, encodes and sizes them | `RoundPlanner` and `LightSearch` |
| `partition_server.cc` dispatches all queries and serves two kinds, under the name of a file in `src/cluster` | `partition_query.cc` and `key_server.cc` |
| `partition_access.h` has a worker's function and a server's class | `owner_query.h` and `row_locator.h` |
| `vertex_key.h` repeats `graph/packed_key.h`, and also defines the last edges | It calls the former; `last_edges.h` |
| `LayeredGraph::add_edge` repeats `add_child`, returns an unused result, and takes values that it can look up | One implementation, fewer parameters |
| The path router has stops, steps and homes; `NodeRewriter` calls parts of a node pieces, which are blobs elsewhere | Route nodes, route edges and origins; parts |
| `split`, `split_meeting`, `get_elapsed` and `start_bytes_max` are vague | `split_class`, `split_meeting_walks`, `get_elapsed_time`, `completion_bytes_max` |

A search for functions that are declared in a header and never named again found none.

## Left as it is

- There are two Bloom filters. `VertexFilter` is vectorized and part of the wire format. `MeetingFilter` works on keys in
  place and becomes an exact bitmap when that is no larger. Merging them needs a measurement of the top-down slices.
- One meeting vertex is split in two places: from its walks if it has too many cycles, and from its edges if its nodes
  could not even be built. The inputs differ, and little code is shared.
- `KeyReader` and `RowLocator` both find a vertex's piece, from a local index and from a rank.
