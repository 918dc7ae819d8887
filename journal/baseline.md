# Baseline

The baseline is commit `83f67ec7c95d29d997f761724154e76b547d88d7`, the first on which the whole job runs.
Its parent has the node, but no etcd store or election behind the metadata interfaces.

It is not a naive version: it already has both strategies, and splits heavy start vertices across tasks. The
ratio to it therefore shows only the tuning that followed the first complete run.

`powerlaw-300m`, 32 nodes, `--threads 1 --node-memory 512MiB`, 8 partitions, on an idle virtual machine with 32
vCPUs (AMD EPYC). R was 423 s there. Times are in seconds, and every answer was exact.

| Strategy | Job | Ingest | SCC | Partition | Search | Node CPU | Wire | Peak RSS |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `join` | 55.2 | 4.3 | 0.9 | 3.3 | 46.7 | 1,272 | 92.4 GB | 424 MiB |
| `join` | 55.6 | 4.0 | 0.9 | 3.3 | 47.2 | 1,189 | 92.4 GB | 423 MiB |
| `join` | 48.1 | 3.9 | 0.9 | 3.2 | 40.0 | 1,100 | 92.4 GB | 427 MiB |
| `join` | 48.1 | 3.9 | 0.9 | 3.3 | 39.9 | 1,100 | 93.0 GB | 428 MiB |
| `dfs` | 92.2 | 3.7 | 0.8 | 3.4 | 84.2 | 1,997 | 170 GB | 420 MiB |

Both 55 s runs were the first job on a fresh machine, which was the slowest for other builds too. The later runs are
the fair comparison.

```sh
git worktree add ../baseline 83f67ec && (cd ../baseline && ./dev build)
./dev bench nightly --workloads DIR --program ../baseline/build/release/bin/roundtrip
```
