# Peak RSS against `--node-memory`

A model that wrote none of the code measured fdd1f862. **Every job stayed within the limit, also beside three readers.** Many concurrent large reads
on one node [did not](bugs/top-accounts-kept-memory-and-slots.md).

Each row is one run without faults on a new cluster of local processes, with data on tmpfs, on 32 shared cores at a load average of 50 to 300. The figure is the
highest `VmHWM` of any node in MiB, without etcd. "With readers" repeats the job while three clients read the first result through random nodes: one exports
and verifies, one asks questions, and one streams the tables. k is 6, and time-ordered jobs have `--max-span 86400`. "Once" is `fits_memory_once`.
The digests equal the references, except in the last row, which has none. In the time-ordered rows it is ingest that fills the memory.

| Limit, MiB | Nodes x threads | Workload | Strategy | Once | Job alone | With readers |
|--:|---|---|---|---|--:|--:|
| 128 | 3 x 1 | regional-13m | join | yes | 101 | 111 |
| 128 | 6 x 1 | regional-13m | join | | 102 | 112 |
| 128 | 6 x 8 | powerlaw-30m | join | yes | 110 | |
| 128 | 6 x 1 | regional-13m | dfs | | 101 | |
| 128 | 4 x 1 | powerlaw-10m | dfs | | 104 | |
| 128 | 7 x 1 | powerlaw-30m | dfs | yes | 105 | |
| 128 | 6 x 1 | bank-13m-iban | auto (join) | | 109 | 119 |
| 128 | 3 x 4 | bank-13m-iban, refused as too large | dfs | | 109 | |
| 128 | 3 x 2 | 10M payments | time-ordered | | 104 | 106 |
| 128 | 6 x 1 | 10M payments | time-ordered | | 100 | 105 |
| 256 | 4 x 1 | powerlaw-30m | join | | 203 | |
| 256 | 5 x 4 | hub-50m | join | | 235 | |
| 256 | 6 x 1 | chains-20m | join | | 210 | |
| 256 | 3 x 2 | powerlaw-30m | dfs | | 223 | |
| 256 | 3 x 2 | bank-13m-iban | dfs | | 218 | 219 |
| 256 | 3 x 2 | 10M payments | time-ordered | | 204 | 207 |
| 2,048 | 3 x 2 | regional-330m | join | yes | 1,978 | 1,978 |
| 2,048 | 3 x 2 | regional-330m | dfs | yes | 1,725 | |
| 2,048 | 3 x 2 | 100M payments | time-ordered | | 1,565 | 1,629 |
| 2,048 | 3 x 2 | Every eighth file of bank-330m-iban (158M edges, 18M accounts) | auto | | 1,727 | 1,730 |
