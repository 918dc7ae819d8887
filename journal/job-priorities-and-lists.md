# Series, priorities and jobs through listed accounts

**Problem.** An investigator's work shares a cluster with the nightly job. A small experiment became `latest`, which then reported no cycles for an account that
had some. An urgent job waited for the night's to end. And a question about a few accounts cost a search from all.

The options that were not chosen were rejected by the reasoning given, not by measurement.

## Series

The series is a field of the specification, so manifests and archives keep it, and it survives the loss of the metadata. The witnesses' log has only names.
If it shows a completion that the metadata lacks, every `latest:SERIES` with an older job is therefore unavailable, although the missing job may be of another series.
Adding the series to the log would make that exact, at the price of a new log format for a case that needs a restore.

An answer through `latest` must name its job. Resolving the name first and passing it to the handler would have been simplest, but it would put a call to the coordinator
before each cached lookup, or make streams as stale as the lookups' lease. The handler still resolves the name, and one function adds the name and the options to any
response that has a job ID. It asks the coordinator once per job and node.

## Priorities

| Option | Verdict |
|---|---|
| Two jobs at once | Every memory plan assumes the whole node |
| Suspend at the next commit | A phase before the search commits only at its end, which can be minutes away |
| **Stop the job as a deferral does, at once** | Chosen. It adds no stored state: a suspended job is an open job that does not run, which every failover already produces |

The price is the interrupted phase, or in the search the running attempts and the loading of the partitions. Keeping a pipeline run's chunks would take the memory that the urgent job needs.
A job that only waits for its manifest is not suspended. A job with a positive priority also interrupts the recomputation of another job's lost results, which can take as long as that job.

## Through listed accounts

| Option | Verdict |
|---|---|
| Filter the whole job's output | It saves nothing |
| Search from each listed account over all ranks, and drop the cycles with an earlier listed one | Both kernels and all slices assume that a search visits only higher ranks |
| **Give the listed accounts the lowest ranks, and end the ranges after them** | Chosen. No search code changes, and partial results keep their meaning |

Placement by community interleaves the partitions' ranks, so the listed accounts would not be a prefix. Such a job skips it, which also saves its time.
A listed account now reaches the hubs, which in a whole job it never enters, so one start costs far more than an average one there.

On `regional-13m` and 8 nodes of one thread, in single runs at a load of 80, the counts equalled a filter of the whole job's output:

| Listed accounts | Cycles | Search phase, with the loading of its partitions |
|---|--:|--:|
| 10 | 1,233 | 0.26 s |
| 1,000, drawn by their number of transfers | 423,070 | 0.34 s |
| No list | 6,941,896 | 1.13 s |
