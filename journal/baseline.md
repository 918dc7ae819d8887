# Baseline

The tag `baseline` is commit `83f67ec7c95d29d997f761724154e76b547d88d7`, the first on which the whole job runs.
Its parent has the node, but no etcd store or election behind the metadata interfaces.

It is not a naive version: it already has both strategies, and splits heavy start vertices across tasks. The
ratio to it therefore shows only the tuning that followed the first complete run.

`powerlaw-300m`, 32 nodes, `--threads 1 --node-memory 512MiB`, 8 partitions, on an idle virtual machine with 32
vCPUs (AMD EPYC). R was 423 s there. Times are in seconds, and every answer was exact.

| Strategy | Job | Ingest | SCC | Partition | Search | Node CPU | Wire | Peak RSS |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `join` | 55.2 | 4.3 | 0.9 | 3.3 | 46.7 | 1,272 | 92.4 GB | 424 MiB |

```sh
git worktree add ../baseline baseline && (cd ../baseline && ./dev build)
./dev bench nightly --workloads DIR --program ../baseline/build/release/bin/roundtrip
```
