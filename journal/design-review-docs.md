# Review of the manual, the cluster tests and the scripts

A model that wrote none of them reviewed `README.md`, `docs/{cli,operations,development}.md`, `docs/openapi.yaml`,
`tests/{harness,cluster,package,model}` and `scripts` at `8ad0550`. It ran the examples of the README and of `cli.md`,
and the retention and archive examples of `operations.md`. It compared the options with `--help`, the limits and
timeouts with the constants in the code, the metric names with `/metrics`, and the routes with the server's table.

## Findings

| Subject | Finding | Change |
|---|---|---|
| Five seeds | Only the supervisor's unit tests had five members | A cluster test kills two seeds, replaces them with empty disks, makes them part of the only quorum, and checks that the loss of three refuses a submission |
| External etcd | No node had ever run with `--etcd-endpoints` | A cluster test, over HTTP and mutual TLS, kills the coordinator, etcd and all nodes in turn. Neither test found a defect in these features |
| External etcd | The manual did not say that it must use the cluster's certificate authority, or that the key prefix is fixed | A section in `operations.md` |
| Limits | The manual omitted that a job name starts with a letter or a digit, that a seed cannot be decommissioned, and that `run` ignores `ROUNDTRIP_DATA_DIR`. The README gave an upper bound on accounts as the limit | Corrected |
| Omissions | Two of the four fuzzers, the package's `deploy/`, one of the two models, `--scrub-period`, `--single-copy` | Added |
| Files with two subjects | `test_launcher.py` also tested client failover. Tests imported functions from other tests. The harness kept port allocation and log checks in its cluster modules | `test_client_failover.py`, `files.py`, `ports.py`, `logs.py` |
| Repeated logic | Two Parquet writers; three copies of the start of a search in `test_recovery.py` | One of each |
| Weak assertions | Two tests accepted several exit codes where the manual states one. No test was without an assertion | Exact codes |
| Names | `check_figures`, `summarize`, `own_cluster`, `lane`, `doomed_blobs`, `owed_cycles` and about ten test names | Standard terms |
| Public data | Its default directory was outside the checkout | `data/public` |

The first version of the five-seed test lost a component table. It waited until `under_replicated_blob_count` was 0 and
then killed two nodes. All nodes had the same `--machine`, so two copies were the full number. The harness now gives each
node its own failure domain. Reading that code also showed that the count is up to one second old, so the test counts
the files instead.

## 1,000 node processes on one machine

`powerlaw-30m`, `--threads 1 --node-memory 512MiB`, one run at `8ad0550` on 32 cores. Other work kept the load average
above 160, so the wall times are upper bounds. The counts and digests were exact, `verify` passed, no node was declared
down, and there was no election.

| Measurement | Result |
|---|---|
| `cluster start`; `cluster stop` | 13.6 s; 2.6 s |
| Job, with 22 partitions and 952 ranges | 14.1 s: ingest 1.1, SCC 1.0, partition 0.9, search 10.8 |
| In the search | Coordinator's node 0.16 cores; the three etcd members together 0.28; 15.8 GB on the wire |
| Idle CPU | Worker 0.0003 cores (median); coordinator 0.07; each etcd member 0.05 to 0.08 |
| Idle worker | 8 threads, 5 sockets, 5.4 MiB of private memory |
| Worker after the job | 9 threads and 71 sockets at the median; at most 17 and 256 |
| Coordinator | 12 threads; 1,009 sockets before the job and 2,006 after it; peak RSS 75 MiB |

## Not changed

- The systemd unit, the Prometheus configuration and the download of micromamba were read but not run. The sizing table
  is arithmetic, and the README's figures were not measured again.
- `LocalCluster` and `NodeCluster` have similar `__enter__` methods, and the fuzzers similar entry points. Sharing six
  lines would need a base class or a macro.
- `oracle.py` both computes and compares answers, and `graphs.py` both builds and stores graphs. Each is about 130 lines,
  and nearly every test needs both halves.
- The supervised etcd members of a `NodeCluster` are found through their log events, because no command reports
  whether a seed has rejoined.
